//! Packs, collects, erases and audits the objects of the local replicas.

pub(crate) mod audit;
pub(crate) mod collection;
pub(crate) mod damaged_garbage;
pub(crate) mod erasure;
pub(crate) mod packing;
