//! Prunes the archive of receipts.

use std::io;
use std::sync::Arc;

use refquorum_types::RepositoryId;

use super::Collector;
use super::expiry::PruningScope;
use crate::tables::receipt_archive::ReceiptTable;
use crate::tables::registers::receipts::RECEIPT_RETENTION;

impl Collector {
    /// Deletes the expired entries, or with `is_deleted` all.
    pub(crate) async fn prune_receipt_archive(
        self: &Arc<Self>,
        repository: &RepositoryId,
        is_deleted: bool,
    ) -> io::Result<()> {
        if is_deleted {
            self.delete_selected_rows(repository, &ReceiptTable, |_| Ok(true)).await?;
        } else if self.context.uses_running_time() {
            self.prune_table(repository, &ReceiptTable, RECEIPT_RETENTION, PruningScope::OverdueRows).await?;
        }
        Ok(())
    }
}
