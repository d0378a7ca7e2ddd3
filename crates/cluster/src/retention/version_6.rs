//! Cluster version 6 expires data by its dates, which must therefore be those of most clocks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_types::ClusterVersion;

use crate::{Error, NodeContext, Result};

impl NodeContext {
    /// Returns whether this node may date a change.
    pub(crate) fn may_date_changes(&self) -> bool {
        self.uses_running_time() || self.has_cluster_time()
    }

    /// Returns false once version 7 is prepared, because a peer on which it is active relies on the retained data.
    pub(crate) fn deletes_by_date(&self) -> bool {
        !self.has_prepared_version(ClusterVersion::V7) && !self.uses_running_time()
    }

    /// Rejects a truncation by dates unless [`Self::deletes_by_date`] holds.
    pub(crate) fn check_truncation_by_date(&self) -> Result<()> {
        if self.deletes_by_date() {
            return Ok(());
        }
        self.require_version(ClusterVersion::V7, "during an upgrade, a collection with a retention above 0")?;
        Err(Error::NoQuorum("the cluster version has changed during the collection".into()))
    }

    /// Returns the time of day by which dates expire. Once version 7 is prepared, it precedes all dates.
    pub(crate) fn get_expiry_date(&self) -> SystemTime {
        if self.deletes_by_date() { self.get_confirmed_time() } else { SystemTime::UNIX_EPOCH }
    }

    /// Like [`Self::get_expiry_date`], but in version 6 it first waits for the cluster time.
    pub(crate) async fn require_expiry_date(self: &Arc<Self>) -> Result<SystemTime> {
        if !self.uses_running_time() {
            self.require_cluster_time().await?;
        }
        Ok(self.get_expiry_date())
    }

    /// Converts the end of the retention that began at the cluster time `start_date` to the local clock.
    pub(crate) fn compute_due_time_from_date(&self, start_date: SystemTime) -> SystemTime {
        let delay = (start_date + self.config.retention).duration_since(self.estimate_cluster_time());
        self.get_system_time() + delay.unwrap_or(Duration::ZERO)
    }
}
