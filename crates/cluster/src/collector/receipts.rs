//! Prunes the archive of receipts.

use std::io;
use std::sync::Arc;

use refquorum_types::RepositoryId;

use super::Collector;
use super::expiry::PruningScope;
use crate::encoding::decode_value;
use crate::tables::Row;
use crate::tables::receipt_archive::{ArchiveEntry, ReceiptTable};
use crate::tables::registers::receipts::RECEIPT_RETENTION;

impl Collector {
    /// Deletes the expired entries, or with `is_deleted` all.
    pub(crate) async fn prune_receipt_archive(
        self: &Arc<Self>,
        repository: &RepositoryId,
        is_deleted: bool,
    ) -> io::Result<()> {
        if !is_deleted && self.context.uses_running_time() {
            return self
                .prune_table(repository, &ReceiptTable, RECEIPT_RETENTION, PruningScope::OverdueRows)
                .await
                .map(drop);
        }
        let now = self.context.get_expiry_date();
        let is_selected = move |(_, value): &Row| {
            Ok(is_deleted || decode_value::<ArchiveEntry>(value)?.receipt.is_expired(now))
        };
        self.delete_selected_rows(repository, &ReceiptTable, is_selected).await
    }
}
