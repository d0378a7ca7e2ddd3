//! The history of a ref across replicas. A replica that has caught up or was copied lacks the values that it
//! missed, and their objects, so it asks its peers for them.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::ready;
use futures_util::stream::FuturesUnordered;
use refquorum_replication::Selector;
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use super::history::scan_history;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{HistoryEntry, Repository, Result};

/// An update with more missing objects is not an undo, and is rejected without asking the peers.
const MAX_RESTORED_OBJECT_COUNT: usize = 256;

/// Lists the receiver's changes of a ref with their versions, newest first.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListRefChanges {
    repository: RepositoryId,
    name: RefName,
    limit: usize,
}

impl Rpc for ListRefChanges {
    const PATH: &'static str = "/ref-changes";
    type Service = Repositories;
    type Response = Vec<(u64, HistoryEntry)>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let handle = repositories.replicas.open_voting_replica(&self.repository).await?;
        Ok(scan_history(&repositories.context.storage, &handle, &self.name, self.limit).await?)
    }
}

/// Returns the finest sequence of changes that the replicas' `entries` give, newest first.
fn merge_histories(mut entries: Vec<(u64, HistoryEntry)>) -> Vec<HistoryEntry> {
    entries.sort_by_key(|(version, entry)| (*version, entry.time));
    let mut changes: Vec<HistoryEntry> = Vec::new();
    for (_, mut entry) in entries {
        match changes.last() {
            Some(previous) if previous.new_oid == entry.new_oid => continue,
            Some(previous) => entry.old_oid = previous.new_oid,
            None => {}
        }
        changes.push(entry);
    }
    changes.reverse();
    changes
}

impl Repository {
    /// Returns up to `limit` changes of a ref, newest first, up to its current value.
    pub async fn list_history(&self, name: &RefName, limit: usize) -> Result<Vec<HistoryEntry>> {
        self.read_refs([Selector::Name(name.clone())]).await?;
        // One more entry gives the old value of the last one.
        let request =
            ListRefChanges { repository: self.handle.id.clone(), name: name.clone(), limit: limit + 1 };
        let mut entries =
            scan_history(&self.repositories.context.storage, &self.handle, name, request.limit).await?;
        let is_complete = entries.windows(2).all(|pair| pair[0].0 == pair[1].0 + 1)
            && entries.last().is_some_and(|(version, _)| *version == 1 || entries.len() == request.limit);
        if !is_complete {
            let peers = self.repositories.context.list_responsive_replicas(self.handle.id.group).into_iter();
            let calls: FuturesUnordered<_> =
                peers.map(|peer| self.repositories.call_node(peer, request.clone())).collect();
            entries.extend(calls.filter_map(|result| ready(result.ok())).take(QUORUM_SIZE).concat().await);
        }
        let mut changes = merge_histories(entries);
        changes.truncate(limit);
        Ok(changes)
    }

    /// Fetches the absent `oids` from the peers that retain them as earlier values of refs. The pins keep them.
    pub async fn restore_objects(&self, oids: &[ObjectId]) -> Vec<Pin> {
        let (mut pins, mut missing_oids) = (Vec::new(), oids.to_vec());
        if self.repositories.context.config.retention.is_zero() || oids.len() > MAX_RESTORED_OBJECT_COUNT {
            return pins;
        }
        for peer in self
            .repositories
            .context
            .list_responsive_replicas(self.handle.id.group)
            .into_iter()
            .take(QUORUM_SIZE)
        {
            let fetch = self.repositories.replicas.fetch_objects(
                &self.handle,
                peer,
                missing_oids.clone(),
                Vec::new(),
                false,
            );
            let Some(pin) = fetch.await else { continue };
            missing_oids = pin.get_missing().to_vec();
            pins.push(pin);
            if missing_oids.is_empty() {
                break;
            }
        }
        pins
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn splits_a_merged_change_and_drops_repeated_values() {
        let build_entry = |old: u8, new: u8| {
            let [old_oid, new_oid] =
                [old, new].map(|number| (number > 0).then(|| ObjectId::from([number; 20])));
            HistoryEntry { old_oid, new_oid, time: SystemTime::UNIX_EPOCH }
        };
        // The first replica merged value 3 after a purge had raised its version to 9.
        let entries = [(9, 0, 3), (3, 2, 3), (2, 1, 2), (1, 0, 1), (2, 1, 2)];
        let actual =
            merge_histories(entries.map(|(version, old, new)| (version, build_entry(old, new))).into());
        assert_eq!(actual, [build_entry(2, 3), build_entry(1, 2), build_entry(0, 1)]);
    }
}
