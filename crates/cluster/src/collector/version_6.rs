//! Cluster version 6 finds the entries that only a failed vote keeps beyond a truncation.
//!
//! A lagging replica can vote after the replacement of a value, and its entry then has the time of that vote. Any three
//! voters include a holder of each retained value, so an entry that three voters lack is truncated.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Collector;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{
    HistoryEntry, build_key, decode_entry, decode_name, find_retained_entry,
};
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::horizon::Horizon;
use crate::tables::registers::version_horizon::Truncations;

const PAGE_SIZE: usize = 1024;

/// Asks for each entry whether the receiver is beyond its version, and has no untruncated entry of that replacement.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindAbsentEntries(RepositoryId, Vec<(RefName, HistoryEntry)>);

impl Rpc for FindAbsentEntries {
    const PATH: &'static str = "/find-absent-entries";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = Collector;
    type Response = Vec<bool>;

    async fn execute(self, collector: &Arc<Collector>, _caller: NodeId) -> RpcResult<Vec<bool>> {
        let (Collector { context, replicas, .. }, Self(repository, entries)) = (&**collector, self);
        let handle = replicas.open_voting_replica(&repository).await?;
        let (registers, position) = replicas
            .call_replica(&handle, 0, |replica| {
                (replica.get_registers().clone(), replica.get_last_position())
            })
            .await;
        context.storage.wait_until_indexed(position).await;
        let (storage, truncations) = (context.storage.clone(), Truncations::from_registers(&registers)?);
        let is_absent = move |(name, entry): (RefName, HistoryEntry)| {
            // A replica that applies the creation of a ref records the version before that of the transaction.
            let end_version = if entry.oid.is_some() { entry.version + 1 } else { u64::MAX };
            Ok(registers.get_version(name.as_str()) > entry.version
                && find_retained_entry(&storage, &handle.id, &truncations, &name, &entry, end_version)?
                    .is_none())
        };
        let results =
            context.run_blocking(|| entries.into_iter().map(is_absent).collect::<io::Result<_>>()).await?;
        // A node that has lost its seat meanwhile may have removed entries.
        replicas.open_voting_replica(&repository).await?;
        Ok(results)
    }
}

impl Horizon {
    /// Returns whether the horizon has a time, which can lie between a replacement and a failed vote.
    pub(crate) fn has_truncation_time(self) -> bool {
        !self.get_unix_time().is_zero()
    }
}

impl Collector {
    /// Returns those of `entries` that are from a vote, and that three voters lack.
    pub(crate) async fn select_failed_votes(
        self: &Arc<Self>,
        repository: &RepositoryId,
        mut entries: Vec<(RefName, HistoryEntry)>,
    ) -> Vec<(RefName, HistoryEntry)> {
        entries.retain(|(_, entry)| entry.is_dated_by_vote());
        if entries.is_empty() {
            return entries;
        }
        let request = FindAbsentEntries(repository.clone(), entries.clone());
        let voters = self.context.list_coordinators(repository.group);
        let calls: Vec<_> = voters.map(|node| self.call_node(node, request.clone())).collect();
        let responses: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
        let is_absent = |index: usize| responses.iter().filter(|flags| flags[index]).count() >= QUORUM_SIZE;
        entries
            .into_iter()
            .enumerate()
            .filter_map(|(index, entry)| is_absent(index).then_some(entry))
            .collect()
    }

    /// Deletes the local entries that [`Self::select_failed_votes`] returns.
    pub(super) async fn prune_failed_votes(self: &Arc<Self>, repository: &RepositoryId) -> io::Result<()> {
        let (storage, mut start_after) = (&self.context.storage, None::<Vec<u8>>);
        storage.wait_until_indexed(storage.get_last_position()).await;
        let horizon = Horizon::read_stored(storage, repository)?;
        while horizon.has_truncation_time() {
            let (task_storage, id, cursor) = (storage.clone(), repository.clone(), start_after.take());
            let scan_page =
                move || task_storage.scan_state(&id, HISTORY_PREFIX, cursor.as_deref(), PAGE_SIZE);
            let (mut page, mut entries) = (self.context.run_blocking(scan_page).await?, Vec::new());
            for (key, value) in &page {
                let entry = decode_entry(key, value)?;
                if !horizon.is_truncated(&entry) {
                    entries.push((decode_name(key)?, entry));
                }
            }
            let mut batch = StateBatch::new();
            for (name, entry) in self.select_failed_votes(repository, entries).await {
                batch.delete_key(&build_key(&name, entry.version));
            }
            if !batch.is_empty() {
                storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
            }
            let Some((last_key, _)) = page.pop() else { break };
            start_after = Some(last_key);
        }
        Ok(())
    }
}
