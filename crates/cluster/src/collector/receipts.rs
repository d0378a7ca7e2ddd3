//! Prunes the archive of receipts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::RepositoryId;

use super::Collector;
use super::expiry::PruningScope;
use crate::tables::DerivedTable;
use crate::tables::receipt_archive::{ReceiptTable, keeps_purged_receipts};
use crate::tables::registers::receipts::RECEIPT_RETENTION;

/// The interval between the collections of a permanently deleted repository while its archive has entries.
const PRUNING_INTERVAL: Duration = Duration::from_hours(1);

impl Collector {
    /// Deletes the expired entries. No write schedules a collection of a repository with `is_deleted`, so this does.
    pub(crate) async fn prune_receipt_archive(
        self: &Arc<Self>,
        repository: &RepositoryId,
        is_deleted: bool,
    ) -> io::Result<()> {
        if is_deleted && !keeps_purged_receipts(&self.context) {
            return self.delete_selected_rows(repository, &ReceiptTable, |_| Ok(true)).await;
        } else if self.context.uses_running_time() {
            self.prune_table(repository, &ReceiptTable, RECEIPT_RETENTION, PruningScope::OverdueRows).await?;
        }
        if is_deleted
            && !self.context.storage.scan_state(repository, ReceiptTable.get_prefix(), None, 1)?.is_empty()
        {
            self.schedule_collection(repository, self.context.get_system_time() + PRUNING_INTERVAL);
        }
        Ok(())
    }
}
