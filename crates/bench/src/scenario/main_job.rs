//! The main job: the standard load, healthy or with a schedule of faults.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};

use super::HEALTHY_PHASE;
use super::faults::FaultOptions;
use crate::load::{LoadOptions, Shard, Workload, WorkloadPlan};
use crate::run::{PhaseKind, Run};

#[derive(clap::Args, Debug)]
pub struct MainOptions {
    /// Measured time. It is extended to cover the faults
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Report each interval of this length separately
    #[arg(long, value_parser = humantime::parse_duration, value_name = "DURATION", conflicts_with_all = ["faults", "fault_kinds"])]
    report_interval: Option<Duration>,
    /// Share the monorepo with other processes that have the same --seed. Rates are per process
    #[arg(long, value_name = "INDEX/COUNT", requires = "seed")]
    shard: Option<Shard>,
    /// Start the warm-up at this Unix time, in seconds
    #[arg(long, value_name = "TIME")]
    start_at: Option<u32>,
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
    if let Some(unix_seconds) = options.start_at {
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.into());
        let delay = start.duration_since(SystemTime::now());
        run.wait_until(
            Instant::now()
                + delay.with_context(|| format!("the setup ended after --start-at {unix_seconds}"))?,
        )?;
    }
    workload.run_load(&options.load, 0, || {
        match options.report_interval.filter(|interval| !interval.is_zero()) {
            Some(interval) => {
                (0..options.duration.div_duration_f64(interval).ceil() as u32).try_for_each(|index| {
                    let name =
                        format!("{HEALTHY_PHASE} from {}", humantime::format_duration(interval * index));
                    run.wait_in_phase(
                        PhaseKind::Baseline,
                        &name,
                        interval.min(options.duration - interval * index),
                    )
                })
            }
            None => faults.run_faults(&workload, options.duration),
        }
    })?;
    run.report_value("disk_bytes", run.target.measure_disk_bytes());
    Ok(())
}
