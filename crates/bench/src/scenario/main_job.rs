//! The main job: the standard load, healthy or with a schedule of faults.

use std::time::Duration;

use anyhow::Result;

use super::HEALTHY_PHASE;
use super::faults::FaultOptions;
use super::timing::TimingOptions;
use crate::load::{LoadOptions, Shard, Workload, WorkloadPlan};
use crate::run::Run;

#[derive(clap::Args, Debug)]
#[command(mut_arg("report_interval", |argument| argument.conflicts_with_all(["faults", "fault_kinds"])))]
pub struct MainOptions {
    /// Measured time. It is extended to cover the faults
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Share the monorepo with other processes that have the same --seed. Rates are per process
    #[arg(long, value_name = "INDEX/COUNT", requires = "seed")]
    shard: Option<Shard>,
    #[command(flatten)]
    timing: TimingOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

pub fn run_scenario(run: &Run, options: &MainOptions) -> Result<()> {
    let faults = options.faults.build_schedule(run)?;
    let plan = WorkloadPlan {
        shard: options.shard.unwrap_or(Shard::WHOLE),
        ..WorkloadPlan::from_load(&options.load)
    };
    let workload = Workload::set_up(run, plan)?;
    options.timing.wait_for_start(run)?;
    workload.run_load(&options.load, 0, || {
        if options.timing.has_report_interval() {
            options.timing.wait_in_phases(run, HEALTHY_PHASE, options.duration)
        } else {
            faults.run_faults(&workload, options.duration)
        }
    })?;
    run.report_value("disk_bytes", run.target.measure_disk_bytes());
    Ok(())
}
