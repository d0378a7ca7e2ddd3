//! The jobs that pack, collect and audit the objects of the local replicas.

pub(crate) mod audit;
pub(crate) mod damaged_garbage;
pub(crate) mod packing;
pub(crate) mod scheduler;
