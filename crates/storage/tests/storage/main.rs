//! Tests of the storage through its public interface, on real files.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

mod collector;
mod damage;
mod erasure;
mod fixture;
mod model;
mod objects;
mod packs;
mod recovery;
mod space;
mod state;
mod sync_failures;
