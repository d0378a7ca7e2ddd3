//! One module per subcommand, each with its options and `run_scenario`.

pub mod api;
pub mod churn;
pub mod cleanup;
mod faults;
pub mod fetch;
pub mod fleet;
pub mod isolation;
pub mod landing;
pub mod large_pushes;
pub mod main_job;
pub mod race;
mod timing;

/// The name of the phase without a fault or an added load.
const HEALTHY_PHASE: &str = "healthy";
