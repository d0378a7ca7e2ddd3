//! The undo log of a replica that merges refs without their objects: the replaced register of every ref that such a
//! merge changes. A recovery undoes the merge if no source has those objects. The replica does not know the
//! transactions of a merge, so these values are neither listed nor copied.

use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use refquorum_replication::{Record, Register, ReplacementCause};
use refquorum_storage::{ObjectStore, StateBatch, Storage};
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::entries::{
    EarliestStart, HistoryEntry, build_key, decode_entry, decode_name, encode_entry, find_retained_entry,
};
use super::version_horizon::VersionHorizon;
use super::{Horizon, Purges, has_history};
use crate::encoding::{decode_value, encode_value};
use crate::repository::Collector;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::Step;
use crate::tables::keys::FALLBACK_VALUE_PREFIX as KEY_PREFIX;

const PAGE_SIZE: usize = 1024;

pub(crate) struct FallbackValue {
    pub history_key: Vec<u8>,
    /// Its `time` identifies the merge.
    pub entry: HistoryEntry,
    /// `None` if the name was absent.
    pub register: Option<Register>,
    /// The objects were absent or are erased. The value then only shows that its merge has changed the ref.
    is_released: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredValue {
    entry: Vec<u8>,
    register: Option<Register>,
    #[serde(with = "refquorum_types::added_field")]
    is_released: bool,
}

#[cfg(test)]
refquorum_golden::register_type!("fallback-value", StoredValue);

impl FallbackValue {
    fn put_value(&self, batch: &mut StateBatch) {
        let (entry, register) = (encode_entry(&self.entry, self.entry.observed_at), self.register.clone());
        let stored = StoredValue { entry, register, is_released: self.is_released };
        batch.put_key(&[KEY_PREFIX, &self.history_key].concat(), &encode_value(&stored));
    }

    fn get_root(&self) -> Option<ObjectId> {
        self.entry.oid.filter(|_| !self.is_released)
    }
}

pub(crate) fn delete_fallback_value(batch: &mut StateBatch, history_key: &[u8]) {
    batch.delete_key(&[KEY_PREFIX, history_key].concat());
}

/// Adds the fallback values for the records of `step` to their `batch`.
pub(crate) fn record_fallback_values(batch: &mut StateBatch, step: &Step<'_>, objects: &ObjectStore) {
    let Step { context, records, purge_count, .. } = *step;
    let is_absent =
        |oid: Option<ObjectId>| oid.is_some_and(|oid| !objects.touch_objects(&[oid]).unwrap_or(false));
    let mut changes = Vec::new();
    for record in records {
        let Record::Register { name, old, new } = record else { continue };
        let [old, new] = [old, new].map(|stored| stored.as_ref().map(|stored| &stored.register));
        let [oid, new_oid] = [old, new].map(|register| register?.get_oid());
        // A write of a directory keeps the `transaction` of its descendants, and a reversion raises no version.
        let is_write = old
            .zip(new)
            .is_none_or(|(old, new)| old.version < new.version && old.transaction != new.transaction);
        if has_history(name) && is_write && oid.or(new_oid).is_some() {
            let version = old.map(|old| old.version).or_else(|| Some(new?.version - 1)).unwrap_or(0);
            changes.push((name, version, old, new_oid));
        }
    }
    if !changes.iter().any(|(.., new_oid)| is_absent(*new_oid)) {
        return;
    }
    let (time, observed_at) = (step.get_date(), context.get_running_time());
    for (name, version, register, new_oid) in changes {
        let oid = register.and_then(Register::get_oid);
        let entry = HistoryEntry {
            purge_count,
            observed_at,
            new_oid: Some(new_oid),
            ..HistoryEntry::new(version, oid, ReplacementCause::Missed, time).apply_context(context)
        };
        let (history_key, register) = (build_key(name, version), register.cloned());
        FallbackValue { history_key, entry, register, is_released: is_absent(oid) }.put_value(batch);
    }
}

/// Passes each indexed value to `visit_value`, and stores the changes that it adds to the batch. Blocks.
pub(crate) fn visit_fallback_values(
    storage: &Storage,
    repository: &RepositoryId,
    mut visit_value: impl FnMut(FallbackValue, &mut StateBatch),
) -> io::Result<()> {
    let mut start_after = None::<Vec<u8>>;
    loop {
        let mut page = storage.scan_state(repository, KEY_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
        let mut batch = StateBatch::new();
        for (key, value) in &page {
            let StoredValue { entry, register, is_released } = decode_value(value)?;
            let history_key = key[KEY_PREFIX.len()..].to_vec();
            let entry = decode_entry(&history_key, &entry)?;
            visit_value(FallbackValue { history_key, entry, register, is_released }, &mut batch);
        }
        if !batch.is_empty() {
            storage.block_until_indexed(storage.append_batch(repository, batch))?;
        }
        let Some((last_key, _)) = page.pop() else { return Ok(()) };
        start_after = Some(last_key);
    }
}

/// Asks for each entry whether the receiver's history has its value after the purges of the horizon.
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
            let purges = Purges { horizon, versions };
            // A write of its directory may have raised the version of the value before its replacement.
            let is_retained = |(name, entry): (RefName, HistoryEntry)| {
                Ok(find_retained_entry(&storage, &repository, &purges, &name, &entry, u64::MAX)?.is_some())
            };
            entries.into_iter().map(is_retained).collect::<io::Result<_>>()
        };
        Ok(collector.context.run_blocking(find_values).await?)
    }
}

impl Collector {
    /// Deletes the values whose merge has expired, or all once the replica is complete. Returns the objects of the
    /// unpurged ones, and adds those values to `earliest_start`. Blocks.
    pub(crate) fn prune_fallback_values(
        &self,
        repository: &RepositoryId,
        is_expired: impl Fn(&HistoryEntry) -> bool,
        earliest_start: &mut EarliestStart,
    ) -> io::Result<Vec<ObjectId>> {
        let (storage, mut roots) = (&self.context.storage, Vec::new());
        let purges = Purges::read_stored(storage, repository)?;
        visit_fallback_values(storage, repository, |value, batch| {
            if is_expired(&value.entry) || !self.context.incomplete_replicas.contains_replica(repository) {
                delete_fallback_value(batch, &value.history_key);
            } else if let Some(oid) = value.get_root()
                && !decode_name(&value.history_key).is_ok_and(|name| purges.is_purged(&name, &value.entry))
            {
                roots.push(oid);
                earliest_start.add_entry(&value.entry);
            }
        })?;
        Ok(roots)
    }

    /// Releases the objects of the values that no voter has in its history. A merge can follow the replacement of a
    /// value by any time, so its own time does not show whether an erasure covers the value.
    pub(crate) async fn release_purged_fallback_values(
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
        let Purges { horizon, versions } = Purges::read_stored(storage, repository)?;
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
