//! Tests of the storage through its public interface, on real files.

mod collector;
mod damage;
mod fixture;
mod objects;
mod recovery;
mod state;
mod sync_failures;
