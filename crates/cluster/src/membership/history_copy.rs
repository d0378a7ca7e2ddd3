//! Copies the ref history with a seat, so that a forced update can still be undone after all five seats have moved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::SeatCopy;
use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, ObjectId, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use super::seat_copy::{SeatCopier, list_haves};
use crate::HistoryEntry;
use crate::encoding::decode_value;
use crate::repository::history::{HISTORY_PREFIX, build_key_prefix};
use crate::rpc::{Rpc, RpcResult, Service};

/// The objects of one response are fetched together, so a larger one has more parallel packs.
const MAX_ENTRY_COUNT: usize = 32_768;
const MAX_ENTRIES_PER_RECORD: usize = 4096;
const MAX_RANGE_COUNT: usize = 1024;

/// The keys and values of entries of one repository.
type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// The first `limit` entries of a repository whose keys start with `prefix` and follow `start_after`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct HistoryRange {
    repository: RepositoryId,
    prefix: Vec<u8>,
    start_after: Option<Vec<u8>>,
    limit: usize,
}

/// The response covers a prefix of the ranges. If it has `MAX_ENTRY_COUNT` entries, its last range may have more.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportHistory(Vec<HistoryRange>);

impl Rpc for ExportHistory {
    const PATH: &'static str = "/export-history";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Vec<Entries>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = driver.context.storage.clone();
        let export = move || {
            let (mut pages, mut remaining_count) = (Vec::new(), MAX_ENTRY_COUNT);
            for HistoryRange { repository, prefix, start_after, limit } in self.0 {
                let entries = storage.scan_state(
                    &repository,
                    &prefix,
                    start_after.as_deref(),
                    limit.min(remaining_count),
                )?;
                remaining_count -= entries.len();
                pages.push(entries);
                if remaining_count == 0 {
                    break;
                }
            }
            Ok(pages)
        };
        driver.context.run_blocking(export).await
    }
}

impl SeatCopier {
    /// Returns the parts of the history that the import of `copy` makes necessary. Call it before that import.
    pub(super) fn list_history_ranges(
        &self,
        repository: &RepositoryId,
        copy: &SeatCopy,
    ) -> RpcResult<Vec<HistoryRange>> {
        // A first write has no old value to retain.
        let mut registers = copy.registers.iter().filter(|(_, register)| register.version > 1).peekable();
        if !matches!(repository.key, RepositoryKey::Git { .. }) || registers.peek().is_none() {
            return Ok(Vec::new());
        }
        let build_range =
            |prefix, limit| HistoryRange { repository: repository.clone(), prefix, start_after: None, limit };
        if !self.is_prepared {
            return Ok(vec![build_range(HISTORY_PREFIX.to_vec(), usize::MAX)]);
        }
        // The entries of a ref are sorted newest first, and each has its own version.
        let local = tokio::runtime::Handle::current()
            .block_on(self.driver.replicas.open_replica(repository))?
            .get_registers();
        let ranges = registers.filter_map(|(name, register)| {
            let change_count = register.version.saturating_sub(local.get_version(name.as_str()));
            (change_count > 0).then(|| build_range(build_key_prefix(name), change_count as usize))
        });
        Ok(ranges.collect())
    }

    /// Copies the entries that `source` has in `ranges`, with the objects that they retain.
    pub(super) fn copy_history(&self, source: NodeId, mut ranges: VecDeque<HistoryRange>) -> RpcResult<()> {
        while !ranges.is_empty() {
            let request = ExportHistory(ranges.iter().take(MAX_RANGE_COUNT).cloned().collect());
            let pages = tokio::runtime::Handle::current().block_on(self.driver.call_node(source, request))?;
            let is_full = pages.iter().map(Vec::len).sum::<usize>() == MAX_ENTRY_COUNT;
            let pages: Vec<_> = ranges.drain(..pages.len()).zip(pages).collect();
            if let Some((range, entries)) = pages.last().filter(|_| is_full) {
                let start_after = entries.last().map(|(key, _)| key.clone());
                ranges.push_front(HistoryRange {
                    start_after,
                    limit: range.limit - entries.len(),
                    ..range.clone()
                });
            }
            for pages in pages.chunk_by(|(left, _), (right, _)| left.repository == right.repository) {
                let entries: Entries = pages.iter().flat_map(|(_, entries)| entries).cloned().collect();
                self.store_entries(source, &pages[0].0.repository, &entries)?;
            }
        }
        Ok(())
    }

    fn store_entries(&self, source: NodeId, repository: &RepositoryId, entries: &Entries) -> RpcResult<()> {
        let (storage, retention) = (&self.driver.context.storage, self.driver.context.config.retention);
        let decoded: Vec<HistoryEntry> =
            entries.iter().map(|(_, value)| decode_value(value)).collect::<Result<_, _>>()?;
        let Some(oldest_time) = decoded.iter().map(|entry| entry.time).min() else { return Ok(()) };
        let old_oids: Vec<ObjectId> = decoded.iter().filter_map(|entry| entry.old_oid).collect();
        let handle =
            tokio::runtime::Handle::current().block_on(self.driver.replicas.open_replica(repository))?;
        let pin = handle.objects.pin_objects(&old_oids)?;
        if !pin.is_complete() {
            self.fetch_objects(&handle, source, pin.get_missing(), list_haves(&handle, &[]), true)?;
        }
        for entries in entries.chunks(MAX_ENTRIES_PER_RECORD) {
            self.driver
                .transfer
                .wait_for_copy_capacity(entries.iter().map(|(key, value)| key.len() + value.len()).sum());
            let mut batch = StateBatch::new();
            entries.iter().for_each(|(key, value)| batch.put_key(key, value));
            batch.schedule_collection(oldest_time + retention);
            storage.append_batch(repository, batch);
        }
        if !pin.is_complete() {
            // Only the entries keep the fetched objects, and a collection reads them from the index.
            storage.block_until_indexed(storage.get_last_position())?;
        }
        Ok(())
    }
}
