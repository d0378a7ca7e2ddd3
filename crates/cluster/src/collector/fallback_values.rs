//! Deletes the expired fallback values, and releases the objects of those that an erasure covers.

use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Collector;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::entries::{EarliestStart, HistoryEntry, decode_name, find_retained_entry};
use crate::tables::history::fallback_values::{PAGE_SIZE, delete_fallback_value, visit_fallback_values};
use crate::tables::registers::horizon::Horizon;
use crate::tables::registers::version_horizon::{Truncations, VersionHorizon};

/// Asks for each entry whether the receiver's history has its value after the truncations of the horizon.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindRetainedValues {
    repository: RepositoryId,
    horizon: Horizon,
    entries: Vec<(RefName, HistoryEntry)>,
    #[serde(with = "refquorum_types::added_field")]
    versions: VersionHorizon,
}

impl Rpc for FindRetainedValues {
    const PATH: &'static str = "/find-retained-values";
    type Service = Collector;
    type Response = Vec<bool>;

    async fn execute(self, collector: &Arc<Collector>, _caller: NodeId) -> RpcResult<Vec<bool>> {
        let (storage, Self { repository, horizon, entries, versions }) =
            (collector.context.storage.clone(), self);
        storage.wait_until_indexed(storage.get_last_position()).await;
        let find_values = move || {
            let truncations = Truncations { horizon, versions };
            // A write of its directory may have raised the version of the value before its replacement.
            let is_retained = |(name, entry): (RefName, HistoryEntry)| {
                Ok(find_retained_entry(&storage, &repository, &truncations, &name, &entry, u64::MAX)?
                    .is_some())
            };
            entries.into_iter().map(is_retained).collect::<io::Result<_>>()
        };
        Ok(collector.context.run_blocking(find_values).await?)
    }
}

impl Collector {
    /// Deletes the values whose merge has expired, or all once the replica is complete. Returns the objects of the
    /// untruncated ones, and adds those values to `earliest_start`. Blocks.
    pub(crate) fn prune_fallback_values(
        &self,
        repository: &RepositoryId,
        is_expired: impl Fn(&HistoryEntry) -> bool,
        earliest_start: &mut EarliestStart,
    ) -> io::Result<Vec<ObjectId>> {
        let (storage, mut roots) = (&self.context.storage, Vec::new());
        let truncations = Truncations::read_stored(storage, repository)?;
        visit_fallback_values(storage, repository, |value, batch| {
            if is_expired(&value.entry) || !self.context.incomplete_replicas.contains_replica(repository) {
                delete_fallback_value(batch, &value.history_key);
            } else if let Some(oid) = value.get_root()
                && !decode_name(&value.history_key)
                    .is_ok_and(|name| truncations.is_truncated(&name, &value.entry))
            {
                roots.push(oid);
                earliest_start.add_entry(&value.entry);
            }
        })?;
        Ok(roots)
    }

    /// Releases the objects of the values that no voter has in its history. A merge can follow the replacement of a
    /// value by any time, so its own time does not show whether an erasure covers the value.
    pub(crate) async fn release_truncated_fallback_values(
        self: &Arc<Self>,
        repository: &RepositoryId,
    ) -> io::Result<()> {
        let storage = &self.context.storage;
        storage.wait_until_indexed(storage.get_last_position()).await;
        let (task_storage, id) = (storage.clone(), repository.clone());
        let list_values = move || {
            let mut values = Vec::new();
            visit_fallback_values(&task_storage, &id, |value, _| {
                values.extend(value.get_root().map(|_| value))
            })?;
            io::Result::Ok(values)
        };
        let mut values = self.context.run_blocking(list_values).await?;
        let Truncations { horizon, versions } = Truncations::read_stored(storage, repository)?;
        for page in values.chunks_mut(PAGE_SIZE) {
            let entries =
                page.iter().map(|value| Ok((decode_name(&value.history_key)?, value.entry.clone())));
            let request = FindRetainedValues {
                repository: repository.clone(),
                horizon,
                entries: entries.collect::<io::Result<_>>()?,
                versions: versions.clone(),
            };
            let voters = self.context.list_coordinators(repository.group);
            let calls: Vec<_> = voters.map(|node| self.call_node(node, request.clone())).collect();
            let responses: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
            let mut batch = StateBatch::new();
            for (index, value) in page.iter_mut().enumerate() {
                if !responses.iter().any(|flags| flags[index]) {
                    value.is_released = true;
                    value.put_value(&mut batch);
                }
            }
            storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
        }
        Ok(())
    }
}
