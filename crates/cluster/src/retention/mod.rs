//! Measures the ages after which replaced values, deleted repositories and receipts expire. See `docs/history.md`.

pub(crate) mod name_checks;
pub(crate) mod rules;
#[cfg(test)]
pub(crate) mod tests;
mod version_6;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use refquorum_storage::Storage;
use refquorum_types::ClusterVersion;
use tokio::time::Instant;

pub(crate) use self::rules::{Observation, Observations, RunningTime};
use crate::NodeContext;
use crate::context::read_metadata;
use crate::encoding::encode_value;
use crate::job::{Job, JobResult, JobSpec, NextStep};

/// The metadata key of the latest logged [`RunningTime`].
const RUNNING_TIME_KEY: &[u8] = b"running_time";
/// A crash sets the running time back to at most this long before the newest row.
const MIN_LOG_INTERVAL: Duration = Duration::from_millis(500);
/// A crash of an idle node loses at most this much running time, or half of its run.
const MAX_LOG_INTERVAL: Duration = Duration::from_secs(10);
const RUNNING_TIME_LOG_JOB: JobSpec = JobSpec::new("running_time_log");

pub(crate) struct RunningClock {
    /// The running time at an instant of this process. Empty until the node knows of cluster version 7.
    origin: OnceLock<(RunningTime, Instant)>,
    /// The number of [`MIN_LOG_INTERVAL`]s from the origin before which nothing more is logged.
    next_interval_index: AtomicU64,
}

impl RunningClock {
    pub fn load_stored(storage: &Storage, now: Instant) -> io::Result<Self> {
        let origin = read_metadata(storage, RUNNING_TIME_KEY)?.map(|time| (time, now));
        Ok(Self { origin: origin.map(OnceLock::from).unwrap_or_default(), next_interval_index: 0.into() })
    }
}

impl NodeContext {
    /// Returns whether the rules of cluster version 7 apply. They still do if a recovery restores an earlier map.
    pub(crate) fn uses_running_time(&self) -> bool {
        self.running_clock.origin.get().is_some() || self.has_version(ClusterVersion::V7)
    }

    /// Returns the running time, and logs it unless that has happened recently. It stays 0 in cluster version 6.
    pub(crate) fn get_running_time(&self) -> RunningTime {
        if !self.uses_running_time() {
            return RunningTime::default();
        }
        let RunningClock { origin, next_interval_index } = &self.running_clock;
        let instant = self.environment.get_monotonic_time();
        let (start_time, started_at) = origin.get_or_init(|| (RunningTime::default(), instant));
        let elapsed = instant - *started_at;
        let (now, index) =
            (start_time.add_duration(elapsed), (elapsed.as_millis() / MIN_LOG_INTERVAL.as_millis()) as u64);
        if next_interval_index.load(Ordering::Relaxed) <= index
            && next_interval_index.fetch_max(index + 1, Ordering::Relaxed) <= index
        {
            self.storage.put_metadata(RUNNING_TIME_KEY, Some(&encode_value(&now)));
        }
        now
    }

    /// Returns the due time of the collection that next attempts to delete a row. The queue of collections follows the
    /// time of day, so a jump can start a collection early, which then deletes nothing.
    pub(crate) fn compute_due_time(&self, observed_at: RunningTime) -> SystemTime {
        let age = observed_at.compute_age(self.get_running_time());
        self.get_system_time() + rules::compute_attempt_delay(age, self.config.retention)
    }

    /// Returns the time of day at which a row reaches, or has reached, the configured retention on this replica.
    pub(crate) fn compute_expiry_time(&self, observed_at: RunningTime) -> SystemTime {
        self.get_system_time() + self.config.retention - observed_at.compute_age(self.get_running_time())
    }

    pub(crate) fn log_running_time(&self) {
        self.running_clock.next_interval_index.store(0, Ordering::Relaxed);
        self.get_running_time();
    }

    /// Logs the running time of an idle node.
    async fn log_idle_running_time(self: &Arc<Self>, _: &mut Job) -> JobResult {
        self.log_running_time();
        let elapsed = self
            .running_clock
            .origin
            .get()
            .map(|(_, started_at)| self.environment.get_monotonic_time() - *started_at);
        Ok(NextStep::After(elapsed.unwrap_or_default().clamp(MIN_LOG_INTERVAL, MAX_LOG_INTERVAL)))
    }
}

pub(crate) fn start_jobs(context: &Arc<NodeContext>) {
    context.spawn_job(RUNNING_TIME_LOG_JOB, context, NodeContext::log_idle_running_time);
}
