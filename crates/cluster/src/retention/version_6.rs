//! Cluster version 6 stores no ages, so nothing expires until the upgrade. Nodes of release 0.6.0 expire data by its
//! dates, which must therefore be those of most clocks.

use std::sync::Arc;

use crate::{NodeContext, Result};

impl NodeContext {
    /// Returns whether this node may date a change.
    pub(crate) fn may_date_changes(&self) -> bool {
        self.uses_running_time() || self.has_cluster_time()
    }

    /// Waits until [`Self::may_date_changes`] holds.
    pub(crate) async fn require_change_date(self: &Arc<Self>) -> Result<()> {
        if !self.uses_running_time() {
            self.require_cluster_time().await?;
        }
        Ok(())
    }
}
