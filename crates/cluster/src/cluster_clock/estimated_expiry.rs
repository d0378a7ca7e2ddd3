//! Checks the expiry of a token by the cluster time, where no majority can be asked.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::SystemTime;

use super::MAX_IGNORED_JUMP;
use super::stored_time::STORE_INTERVAL;
use super::token_expiry::build_expiry_error;
use crate::{Error, NodeContext, Result};

fn build_unconfirmed_expiry_error() -> Error {
    let cause =
        "the token has expired by the clock of this node or of two peers, but too few clocks confirm that";
    Error::NoQuorum(cause.into())
}

impl NodeContext {
    pub(super) fn check_estimated_expiry(&self, expiry_time: SystemTime) -> Result<()> {
        let time_range = self.get_token_time_range();
        if expiry_time <= *time_range.start() {
            Err(build_expiry_error())
        } else if expiry_time <= *time_range.end() {
            Err(build_unconfirmed_expiry_error())
        } else if *time_range.start() == SystemTime::UNIX_EPOCH {
            self.check_stored_time(expiry_time)
        } else {
            Ok(())
        }
    }

    /// Like [`Self::check_estimated_expiry`], but first measures the clocks if the token may have expired during a
    /// suspension of this node.
    pub(super) async fn confirm_estimated_expiry(self: &Arc<Self>, expiry_time: SystemTime) -> Result<()> {
        let is_unconfirmed = self.may_have_skipped_time(expiry_time)
            && Box::pin(self.require_new_measurement()).await.is_err();
        self.check_estimated_expiry(expiry_time)?;
        if is_unconfirmed { Err(build_unconfirmed_expiry_error()) } else { Ok(()) }
    }

    /// Before the first measurement, the time that the previous run has stored replaces a local clock that is behind it.
    fn check_stored_time(&self, expiry_time: SystemTime) -> Result<()> {
        let Some(stored_time) = *self.cluster_clock.stored_time.read() else { return Ok(()) };
        let min_time = stored_time + self.started_at.elapsed();
        match min_time.duration_since(self.get_system_time()) {
            Ok(lag) if lag > MAX_IGNORED_JUMP && expiry_time <= min_time + STORE_INTERVAL => {
                Err(Error::NoQuorum(format!(
                    "the clock of this node is {} s behind the time before its start, so the token may have expired; \
                 until the node reads three clocks, a token must remain valid for {} s",
                    lag.as_secs(),
                    (lag + STORE_INTERVAL).as_secs() + 1
                )))
            }
            _ => Ok(()),
        }
    }

    /// A token has expired if the start of this range has reached its expiry, and is valid if the end has not.
    /// In between, the clocks disagree.
    pub fn get_token_time_range(&self) -> RangeInclusive<SystemTime> {
        // The end is read first, so that the time between both reads does not widen the range.
        let max_time = self.estimate_cluster_time();
        let measurement = *self.cluster_clock.measurement.read();
        let min_time = measurement.map_or(SystemTime::UNIX_EPOCH, |(bounds, measured_at)| {
            let elapsed = measured_at.elapsed();
            self.get_system_time().clamp(bounds.min_median + elapsed, bounds.max_lower_median + elapsed)
        });
        min_time..=max_time.max(min_time)
    }

    /// Returns whether `time` follows the latest measurement, but two peers or a jump of the local clock have passed it.
    /// Only another measurement tells a suspension of this node from wrong clocks.
    pub(super) fn may_have_skipped_time(&self, time: SystemTime) -> bool {
        let jump = self.get_clock_jump();
        let Some((bounds, measured_at)) = *self.cluster_clock.measurement.read() else { return false };
        let (local_time, measured_time) = (self.get_system_time(), bounds.max_median + measured_at.elapsed());
        measured_time < time && time <= local_time.min(measured_time + jump).max(self.estimate_cluster_time())
    }
}
