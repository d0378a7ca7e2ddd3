//! An open-loop load generator that checks every answer.

use std::process::ExitCode;

/// The arguments of `refquorum bench`.
#[derive(clap::Args, Debug)]
pub struct BenchArguments {}

/// Runs one scenario on threads of its own. The exit code is non-zero if any answer was wrong.
pub fn run_bench(_arguments: BenchArguments) -> anyhow::Result<ExitCode> {
    anyhow::bail!("no scenario was selected")
}
