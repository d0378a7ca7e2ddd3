//! Copies the ref history with a seat, so that a forced update can still be undone after all five seats have moved.

use std::sync::Arc;
use std::time::Duration;

use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::seat_copy::{SeatCopier, list_haves};
use crate::history::HISTORY_PREFIX;
use crate::rpc::{Rpc, RpcResult, decode_value};
use crate::{Cluster, HistoryEntry};

const MAX_ENTRY_COUNT: usize = 4096;

/// The keys and values of entries of one repository, in the order of the keys.
type Entries = Vec<(Vec<u8>, Vec<u8>)>;

/// Asks for the entries of `repositories`, those of the first after the key `start_after`. The response covers a
/// prefix of the repositories. Its last one may have more entries if it has `MAX_ENTRY_COUNT` in all.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportHistory {
    repositories: Vec<RepositoryId>,
    start_after: Option<Vec<u8>>,
}

impl Rpc for ExportHistory {
    const PATH: &'static str = "/export-history";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Response = Vec<Entries>;

    async fn execute(mut self, cluster: &Arc<Cluster>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = cluster.shared.storage.clone();
        let export = move || {
            let (mut pages, mut limit) = (Vec::new(), MAX_ENTRY_COUNT);
            for repository in &self.repositories {
                let start_after = self.start_after.take();
                let entries =
                    storage.scan_state(repository, HISTORY_PREFIX, start_after.as_deref(), limit)?;
                limit -= entries.len();
                pages.push(entries);
                if limit == 0 {
                    break;
                }
            }
            Ok(pages)
        };
        cluster.run_blocking(export).await
    }
}

impl SeatCopier {
    /// Copies the entries that `source` has of the imported `repositories`, with the objects that they retain.
    pub(super) fn copy_histories(&self, source: NodeId, mut repositories: &[RepositoryId]) -> RpcResult<()> {
        let mut start_after = None;
        while !repositories.is_empty() {
            let request = ExportHistory { repositories: repositories.to_vec(), start_after };
            let pages = self.cluster.runtime.block_on(self.cluster.call_node(source, request))?;
            let is_full = pages.iter().map(Vec::len).sum::<usize>() == MAX_ENTRY_COUNT;
            start_after = pages.iter().flatten().last().filter(|_| is_full).map(|(key, _)| key.clone());
            let (covered, remaining) = (repositories, &repositories[pages.len() - usize::from(is_full)..]);
            for (repository, entries) in covered.iter().zip(pages) {
                self.store_entries(source, repository, &entries)?;
            }
            repositories = remaining;
        }
        Ok(())
    }

    fn store_entries(&self, source: NodeId, repository: &RepositoryId, entries: &Entries) -> RpcResult<()> {
        let (shared, mut batch) = (&self.cluster.shared, StateBatch::new());
        let (mut old_oids, mut times) = (Vec::<ObjectId>::new(), Vec::new());
        for (key, value) in entries {
            let entry: HistoryEntry = decode_value(value)?;
            old_oids.extend(entry.old_oid);
            times.push(entry.time);
            batch.put(key, value);
        }
        let Some(oldest_time) = times.into_iter().min() else { return Ok(()) };
        self.wait_for_capacity(entries.iter().map(|(key, value)| key.len() + value.len()).sum());
        let handle = self.cluster.runtime.block_on(self.cluster.open_replica(repository))?;
        let pin = handle.objects.pin(&old_oids)?;
        batch.schedule_collection(oldest_time + shared.config.retention);
        if pin.is_complete() {
            shared.storage.append(repository, batch);
            return Ok(());
        }
        let _pin = self.fetch_pack(&handle, source, pin.get_missing().to_vec(), list_haves(&handle, &[]))?;
        // Only the entries keep the fetched objects, and a collection reads them from the index.
        Ok(shared.storage.block_until_indexed(shared.storage.append(repository, batch))?)
    }
}
