//! Tests of the public API, many of them against the `git` binary.

mod fetch;
mod fuzz;
mod ingest;
mod push;
mod reader;
mod server;
mod support;
