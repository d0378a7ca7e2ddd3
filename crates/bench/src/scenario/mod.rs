//! One module per subcommand, each with its options and `run_scenario`.

pub mod api;
pub mod churn;
pub mod cleanup;
pub mod clones;
mod faults;
pub mod fetch;
pub mod fleet;
pub mod isolation;
pub mod landing;
pub mod large;
pub mod main_job;
mod old_clone;
pub mod race;
pub mod replay;
mod timing;

/// The name of the phase without a fault or an added load.
const HEALTHY_PHASE: &str = "healthy";
