//! Tests of the public API, many of them against the `git` binary.

mod base_pack;
mod clonability;
mod fetch;
mod full_clone;
mod fuzz;
mod ingest;
mod landing;
mod peer;
mod push;
mod reader;
mod server;
mod support;
