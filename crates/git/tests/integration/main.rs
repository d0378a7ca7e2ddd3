//! Tests of the public API, many of them against the `git` binary.

mod archives;
mod cancellation;
mod clonability;
mod commit_graph;
mod fetch;
mod fuzz;
mod history_ranges;
mod ingest;
mod inventory;
mod memory_budget;
mod merge;
mod patches;
mod peer;
mod push;
mod reader;
mod server;
mod shallow;
mod snapshot;
mod stored_objects;
mod support;
mod temporary_files;
