//! The undo log of a replica that merges refs without their objects: the replaced register of every ref that such a
//! merge changes. A recovery undoes the merge if no source has those objects. The replica does not know the
//! transactions of a merge, so these values are neither listed nor copied.

use std::io;

use refquorum_replication::{Record, Register, ReplacementCause};
use refquorum_storage::{ObjectStore, StateBatch, Storage};
use refquorum_types::{ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::entries::{HistoryEntry, build_key, decode_entry, encode_entry};
use super::has_history;
use crate::encoding::{decode_value, encode_value};
use crate::tables::Step;
use crate::tables::keys::FALLBACK_VALUE_PREFIX as KEY_PREFIX;

pub(crate) const PAGE_SIZE: usize = 1024;

pub(crate) struct FallbackValue {
    pub history_key: Vec<u8>,
    /// Its `time` identifies the merge.
    pub entry: HistoryEntry,
    /// `None` if the name was absent.
    pub register: Option<Register>,
    /// The objects were absent or are erased. The value then only shows that its merge has changed the ref.
    pub is_released: bool,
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
    pub fn put_value(&self, batch: &mut StateBatch) {
        let (entry, register) = (encode_entry(&self.entry, self.entry.observed_at), self.register.clone());
        let stored = StoredValue { entry, register, is_released: self.is_released };
        batch.put_key(&[KEY_PREFIX, &self.history_key].concat(), &encode_value(&stored));
    }

    pub fn get_root(&self) -> Option<ObjectId> {
        self.entry.oid.filter(|_| !self.is_released)
    }
}

pub(crate) fn delete_fallback_value(batch: &mut StateBatch, history_key: &[u8]) {
    batch.delete_key(&[KEY_PREFIX, history_key].concat());
}

/// Adds the fallback values for the records of `step` to their `batch`.
pub(crate) fn record_fallback_values(batch: &mut StateBatch, step: &Step<'_>, objects: &ObjectStore) {
    let Step { context, records, truncation_count, .. } = *step;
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
            truncation_count,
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
