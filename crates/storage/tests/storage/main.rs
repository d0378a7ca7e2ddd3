//! Tests of the storage through its public interface, on real files.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is never simulated")]

mod collector;
mod damage;
mod damaged_objects;
mod duplicates;
mod erasure;
mod fixture;
mod full_disks;
mod io_errors;
mod links;
mod model;
mod objects;
mod packs;
mod pin_races;
mod recovery;
mod scrub;
mod space;
mod state;
mod sync_failures;
mod system_calls;
