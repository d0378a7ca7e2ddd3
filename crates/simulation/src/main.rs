//! The command line of the protocol simulation.

use std::process::ExitCode;

use refquorum_simulation::{SCRIPTS, Simulator, mutation, run_schedule};

fn main() -> anyhow::Result<ExitCode> {
    let simulator = Simulator {
        package_name: env!("CARGO_PKG_NAME"),
        run_schedule,
        scripts: &SCRIPTS,
        mutations: mutation::PROTOCOL_MUTATIONS,
        mutation_schedule_count: 300_000,
    };
    simulator.run_command_line()
}
