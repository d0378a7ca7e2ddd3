//! Cluster version 6 expires data by its dates, which must therefore be those of most clocks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::{NodeContext, Result};

impl NodeContext {
    /// Returns whether this node may date a change.
    pub(crate) fn may_date_changes(&self) -> bool {
        self.uses_running_time() || self.has_cluster_time()
    }

    /// Returns the time of day by which dates expire. From version 7 on, it precedes all dates.
    pub(crate) fn get_expiry_date(&self) -> SystemTime {
        if self.uses_running_time() { SystemTime::UNIX_EPOCH } else { self.get_confirmed_time() }
    }

    /// Like [`Self::get_expiry_date`], but in version 6 it first waits for the cluster time.
    pub(crate) async fn require_expiry_date(self: &Arc<Self>) -> Result<SystemTime> {
        if self.uses_running_time() {
            Ok(SystemTime::UNIX_EPOCH)
        } else {
            self.require_confirmed_time().await
        }
    }

    /// Converts the end of the retention that began at the cluster time `start_date` to the local clock.
    pub(crate) fn compute_due_time_from_date(&self, start_date: SystemTime) -> SystemTime {
        let delay = (start_date + self.config.retention).duration_since(self.estimate_cluster_time());
        self.get_system_time() + delay.unwrap_or(Duration::ZERO)
    }
}
