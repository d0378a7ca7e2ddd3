//! When the measured load starts, and how its report is divided.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};

use crate::run::{PhaseKind, Run};

#[derive(clap::Args, Debug)]
pub struct TimingOptions {
    /// Report each interval of this length separately
    #[arg(long, value_parser = humantime::parse_duration, value_name = "DURATION")]
    report_interval: Option<Duration>,
    /// Start the load at this Unix time, in seconds
    #[arg(long, value_name = "TIME")]
    start_at: Option<u32>,
}

impl TimingOptions {
    /// Blocks until `--start-at`, if given. Fails if that time has passed.
    pub fn wait_for_start(&self, run: &Run) -> Result<()> {
        let Some(unix_seconds) = self.start_at else { return Ok(()) };
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.into());
        let delay = start.duration_since(SystemTime::now());
        run.wait_until(
            Instant::now()
                + delay.with_context(|| format!("the setup ended after --start-at {unix_seconds}"))?,
        )
    }

    pub fn has_report_interval(&self) -> bool {
        self.report_interval.is_some()
    }

    /// Waits for `duration` in the baseline phase `name`, or in one phase per `--report-interval`.
    /// The disk use is reported after each interval.
    pub fn wait_in_phases(&self, run: &Run, name: &str, duration: Duration) -> Result<()> {
        let Some(interval) = self.report_interval.filter(|interval| !interval.is_zero()) else {
            return run.wait_in_phase(PhaseKind::Baseline, name, duration);
        };
        (0..duration.div_duration_f64(interval).ceil() as u32).try_for_each(|index| {
            let name = format!("{name} from {}", humantime::format_duration(interval * index));
            let length = interval.min(duration - interval * index);
            run.wait_in_phase(PhaseKind::Baseline, &name, length)?;
            let key = format!("disk_bytes after {}", humantime::format_duration(interval * index + length));
            run.report_value(&key, run.target.measure_disk_bytes());
            Ok(())
        })
    }
}
