//! The command line of `refquorum bench`. Each scenario defines its own options.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};

use crate::scenario::{api, churn, cleanup, fetch, fleet, isolation, landing, main_job, race};
use crate::target::TargetOptions;

/// Older values must stay in a ref's history for as long as a request can be in flight.
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
const _: () = assert!(MAX_TIMEOUT.as_secs() < crate::history::HISTORY_RETENTION.as_secs());

/// The arguments of `refquorum bench`.
#[derive(Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    pub(crate) scenario: Option<Scenario>,
    #[command(flatten)]
    pub(crate) main: main_job::MainOptions,
    #[command(flatten)]
    pub(crate) common: CommonOptions,
}

#[derive(Debug, Subcommand)]
pub enum Scenario {
    /// Agents push to their own branches of a monorepo while the fleet reads it (the default)
    Main(main_job::MainOptions),
    /// Agents race to update main, beside the standard load
    Race(race::RaceOptions),
    /// Agents land changes on main through refs/land/main
    Land(landing::LandingOptions),
    /// Collect garbage with retention 0 while pushes are mid-flight, beside the standard load
    Cleanup(cleanup::CleanupOptions),
    /// Create and delete many branches
    Churn(churn::ChurnOptions),
    /// Measure fetch and clone throughput per server core
    Fetch(fetch::FetchOptions),
    /// Create many repositories, then read and push across them
    Fleet(fleet::FleetOptions),
    /// Run the standard load beside large pushes, clones and overloads of other repositories
    Isolation(isolation::IsolationOptions),
    /// Time the POST of pushes from 100 KB to 100 MB through each node
    LargePushes(crate::scenario::large_pushes::LargePushOptions),
    /// Time each JSON route, long polls, and scoped pushes beside many refs
    Api(api::ApiOptions),
}

#[derive(Args, Debug)]
#[command(next_help_heading = "Options of every scenario")]
pub struct CommonOptions {
    #[command(flatten)]
    pub target: TargetOptions,
    /// Seed of all data and repository names [default: random]
    #[arg(long, global = true)]
    pub seed: Option<u64>,
    /// A request without an answer after this long is a miss. Clones get 120s
    #[arg(long, global = true, default_value = "5s", value_parser = parse_timeout)]
    pub timeout: Duration,
    /// Print the report as JSON instead of as tables
    #[arg(long, global = true)]
    pub json: bool,
    /// Also write the JSON report to this file
    #[arg(long, global = true, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// Write an SVG plot of push latency over time to this file
    #[arg(long, global = true, value_name = "FILE")]
    pub plot: Option<PathBuf>,
}

/// The timeout of clones, collections and other requests whose cost follows the repository's size.
pub const BULK_TIMEOUT: Duration = MAX_TIMEOUT;

fn parse_timeout(text: &str) -> anyhow::Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    anyhow::ensure!(
        !timeout.is_zero() && timeout <= MAX_TIMEOUT,
        "expected more than 0s and at most {MAX_TIMEOUT:?}"
    );
    Ok(timeout)
}

pub fn parse_rate(text: &str) -> anyhow::Result<f64> {
    let rate: f64 = text.parse()?;
    anyhow::ensure!(
        rate == 0.0 || (1e-3..=1e7).contains(&rate),
        "expected 0, or 0.001 to 10000000 per second"
    );
    Ok(rate)
}

pub fn parse_count(text: &str) -> anyhow::Result<usize> {
    Ok(text.parse::<std::num::NonZeroU32>()?.get() as usize)
}
