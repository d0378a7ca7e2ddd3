//! The uses of the cluster time that end once cluster version 7 is active.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use super::MAX_IGNORED_JUMP;
use crate::{NodeContext, Result};

/// The API reports the expiry of a token in this unit.
const EXPIRY_RESOLUTION: Duration = Duration::from_secs(1);

impl NodeContext {
    /// Returns the start time of a new token. Must follow a barrier.
    pub(super) async fn estimate_token_time(self: &Arc<Self>) -> SystemTime {
        if self.get_clock_jump() > MAX_IGNORED_JUMP
            || self.may_have_skipped_time(self.estimate_cluster_time() - EXPIRY_RESOLUTION)
        {
            // A failure leaves the times of the barrier, which suffice if the clocks are correct.
            self.require_new_measurement().await.ok();
        }
        self.get_token_time()
    }

    /// Returns the cluster time, with the local clock as the default, or a later one that both the local clock and two
    /// peers have reached, as after a suspension. Two peers with wrong clocks therefore date no token.
    pub(super) fn get_token_time(&self) -> SystemTime {
        let local_time = self.get_system_time();
        match self.get_cluster_time() {
            Some(time) if time < local_time => self.estimate_cluster_time().min(local_time),
            time => time.unwrap_or(local_time),
        }
    }

    /// Like [`Self::get_confirmed_time`], but waits as [`Self::require_cluster_time`] does.
    pub(crate) async fn require_confirmed_time(self: &Arc<Self>) -> Result<SystemTime> {
        self.require_cluster_time().await.map(|_| self.get_confirmed_time())
    }

    /// Until this holds, the node must date nothing that is replicated.
    pub(crate) fn has_cluster_time(&self) -> bool {
        self.cluster_clock.measurement.read().is_some()
    }
}
