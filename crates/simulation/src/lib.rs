//! Deterministic simulation of the replication protocol.
//!
//! A [`Simulation`] runs the production [`Replica`](refquorum_replication::Replica) on six simulated nodes
//! (five seats and a spare) and compares everything that they do with a reference model.
//! [`run_schedule`] derives a scenario, a workload and faults from one seed.

/// Prints a line if the simulation is traced.
macro_rules! trace {
    ($simulation:expr, $($argument:tt)*) => {
        if $simulation.is_traced {
            println!("{:>12.6} {}", $simulation.now.as_secs_f64(), format_args!($($argument)*));
        }
    };
}

mod checker;
mod command_line;
mod disk;
mod divergence;
mod endorsements;
mod faults;
mod full_disks;
mod host;
mod liveness;
mod membership;
mod model;
pub mod mutation;
mod network;
mod node;
mod objects;
mod scenario;
mod schedule;
mod scripts;
mod simulation;
mod workload;

pub use checker::{Operation, OperationId, Outcome, Violation};
pub use command_line::Simulator;
pub use network::{Delivery, Envelope};
pub use scenario::Scenario;
pub use schedule::{FIRST_ENDORSEMENT_SEED, Statistics, run_schedule};
pub use scripts::{SCRIPTS, Script};
pub use simulation::Simulation;

/// Five seats and one spare node.
pub const NODE_COUNT: usize = refquorum_types::SEAT_COUNT + 1;

type Random = rand::rngs::Xoshiro256PlusPlus;
