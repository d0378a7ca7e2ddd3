//! Deterministic simulation of whole nodes.
//!
//! [`run_schedule`] runs five to seven production [`Cluster`](refquorum_cluster::Cluster) nodes with their real
//! storage on one thread in virtual time. One seed determines the requests, the faults, the operator's commands
//! and the order of all tasks. The checker of `refquorum check` judges what the clients saw.

mod clocks;
mod coroutine;
mod environment;
mod episodes;
mod events;
mod executor;
mod faults;
mod frontend;
mod landing;
mod machine;
mod mutations;
mod network;
mod operator;
mod random;
mod recorder;
mod retention_check;
mod scenario;
mod schedule;
#[cfg(test)]
mod sequences;
mod simulation;
mod statistics;
mod token_check;
mod workload;

pub use landing::FIRST_LANDING_SEED;
pub use mutations::MUTATIONS;
pub use schedule::{FIRST_CLOCK_SEED, run_schedule};
pub use statistics::Statistics;
