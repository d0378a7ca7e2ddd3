//! Deletes the entries of one replica that have expired or are orphaned, before a collection.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_storage::StateBatch;
use refquorum_types::RepositoryId;

use super::Collector;
use super::expiry::PruningScope;
use crate::encoding::encode_value;
use crate::tables::Row;
use crate::tables::history::horizon_archive::{HorizonArchiveTable, is_superseded};
use crate::tables::history::table::HistoryTable;
use crate::tables::keys::COMPLETED_TRUNCATION_KEY;
use crate::tables::registers::version_horizon::Truncations;

/// The delay until a replica asks again for the entries that may be orphaned.
const ORPHAN_RETRY_DELAY: Duration = Duration::from_mins(10);

impl Collector {
    /// A truncation cannot name the entries that only a lagging replica or a restored disk has. After one, a replica
    /// therefore asks for all its entries: once, and in each collection with `is_explicit`. Returns false if it has kept
    /// an entry that may be truncated, because a voter did not answer.
    pub(crate) async fn expire_history(
        self: &Arc<Self>,
        repository: &RepositoryId,
        retention: Duration,
        is_explicit: bool,
    ) -> io::Result<bool> {
        if !self.context.uses_running_time() {
            return self.prune_failed_votes(repository).await.map(|()| true);
        }
        let storage = &self.context.storage;
        storage.wait_until_indexed(storage.get_last_position()).await;
        let truncation_id = Truncations::read_stored(storage, repository)?
            .get_partial_truncation_id()
            .map(|id| encode_value(&id));
        let is_incomplete = storage.get_state(repository, COMPLETED_TRUNCATION_KEY)? != truncation_id;
        let Some(truncation_id) = truncation_id.filter(|_| is_explicit || is_incomplete) else {
            return self
                .prune_table(repository, &HistoryTable, retention, PruningScope::OverdueRows)
                .await
                .map(|_| true);
        };
        let undecided = self.prune_table(repository, &HistoryTable, retention, PruningScope::AllRows).await?;
        if undecided.row_count > 0 {
            self.schedule_collection(repository, self.context.get_system_time() + ORPHAN_RETRY_DELAY);
        } else if is_incomplete && self.context.membership.get_voting_seats(repository).is_some() {
            let mut batch = StateBatch::new();
            batch.put_key(COMPLETED_TRUNCATION_KEY, &truncation_id);
            storage.append_batch(repository, batch);
        }
        Ok(!undecided.lacks_answers)
    }

    /// Keeps only the highest archived horizon of each ref, and none of a purged repository.
    pub(crate) async fn prune_horizon_archive(&self, repository: &RepositoryId) -> io::Result<()> {
        let (storage, id) = (self.context.storage.clone(), repository.clone());
        let is_deleted = self.is_repository_deleted(repository);
        let is_selected = move |(key, _): &Row| Ok(is_deleted || is_superseded(&storage, &id, key)?);
        self.delete_selected_rows(repository, &HorizonArchiveTable, is_selected).await
    }
}
