//! The command line of the simulation of whole nodes.

use std::process::ExitCode;

use refquorum_cluster_simulation::{MUTATIONS, run_schedule};
use refquorum_simulation::Simulator;

fn main() -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        cfg!(panic = "unwind"),
        "this build cannot unwind; use --profile simulation, not --release"
    );
    let simulator = Simulator {
        package_name: env!("CARGO_PKG_NAME"),
        run_schedule,
        scripts: &[],
        mutations: &[MUTATIONS],
        mutation_schedule_count: 5000,
    };
    simulator.run_command_line()
}
