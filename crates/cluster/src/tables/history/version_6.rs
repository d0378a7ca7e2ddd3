//! Cluster version 6 expires entries by their dates.

use std::time::{Duration, SystemTime};

use super::entries::{HistoryEntry, is_expired};
use crate::NodeContext;

impl HistoryEntry {
    /// Returns false once cluster version 7 is prepared.
    pub fn is_expired_by_date(&self, context: &NodeContext, retention: Duration) -> bool {
        context.deletes_by_date()
            && is_expired(self.get_retention_start(), context.get_confirmed_time(), retention)
    }

    /// A transaction can stay undecided for longer than `retention`.
    pub(super) fn get_retention_start(&self) -> SystemTime {
        self.get_change_time().max(self.time)
    }
}
