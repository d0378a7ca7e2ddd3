//! The main job: the standard load, healthy or with a schedule of faults.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;

use super::HEALTHY_PHASE;
use super::faults::FaultOptions;
use super::timing::TimingOptions;
use crate::load::{LoadOptions, Shard, Workload, WorkloadPlan};
use crate::run::Run;
use crate::worker::run_on_worker;

#[derive(clap::Args, Debug)]
#[command(mut_arg("report_interval", |argument| argument.conflicts_with_all(["faults", "fault_kinds"])))]
pub struct MainOptions {
    /// Measured time. It is extended to cover the faults
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Share the monorepo with other processes that have the same --seed. Rates are per process
    #[arg(long, value_name = "INDEX/COUNT", requires = "seed")]
    shard: Option<Shard>,
    /// After the load, collect on every node with retention 0, and report the disk use that the live data needs
    #[arg(long)]
    collect_afterwards: bool,
    #[command(flatten)]
    timing: TimingOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    faults: FaultOptions,
}

pub fn run_scenario(run: &Run, options: &MainOptions) -> Result<()> {
    ensure!(
        !options.collect_afterwards || run.target.is_cluster(),
        "--collect-afterwards needs --dir or --cluster"
    );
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
    if options.collect_afterwards {
        collect_on_every_node(&workload)?;
        run.report_value("disk_bytes_of_live_data", run.target.measure_disk_bytes());
    }
    Ok(())
}

/// Has no timeout, because a collection takes time in proportion to the repository.
pub(super) fn collect_on_every_node(workload: &Workload<'_>) -> Result<()> {
    run_on_worker(workload.run, async |worker| {
        let remotes = (0..worker.pools.len()).map(|index| worker.get_remote(index, &workload.repository));
        try_join_all(remotes.map(async |remote| remote.collect_garbage().await)).await?;
        Ok(())
    })
}
