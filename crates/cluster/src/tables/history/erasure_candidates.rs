//! The replaced values that a replica had before an erasure. They outlast the truncation of the history, so that the
//! repetition of a failed erasure can record those whose objects are removed.

use std::collections::BTreeSet;
use std::io;
use std::time::SystemTime;

use refquorum_storage::{SpaceUse, StateBatch, Storage};
use refquorum_types::{Epoch, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::entries::{decode_name, visit_entries};
use crate::encoding::{decode_value, encode_value};
use crate::tables::keys::ERASURE_CANDIDATE_PREFIX;

/// The number of removed values that a repository records. It keeps their register below the size of a large transaction.
pub(crate) const MAX_VALUE_COUNT: usize = 512;
const PAGE_SIZE: usize = 1024;

/// The state of a repository before an erasure.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ErasureStart {
    pub erasure_count: u64,
    /// That of the latest recovery.
    pub recovery_epoch: Option<Epoch>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ErasureCandidate {
    change_time: SystemTime,
    pub name: RefName,
    pub version: u64,
    pub oid: ObjectId,
    pub start: ErasureStart,
}

#[cfg(test)]
refquorum_golden::register_type!("erasure-candidate", ErasureCandidate);

/// Stores a candidate for each history entry with an object. Blocks.
pub(crate) fn store_candidates(
    storage: &Storage,
    repository: &RepositoryId,
    start: ErasureStart,
) -> io::Result<()> {
    visit_entries(storage, repository, |entries| {
        let (mut batch, mut size) = (StateBatch::new(), 0);
        for (key, entry) in entries {
            let Some(oid) = entry.oid else { continue };
            let (change_time, name, version) = (entry.get_change_time(), decode_name(key)?, entry.version);
            let value = encode_value(&ErasureCandidate { change_time, name, version, oid, start });
            size += key.len() + value.len();
            batch.put_key(&[ERASURE_CANDIDATE_PREFIX, key].concat(), &value);
        }
        if batch.is_empty() {
            return Ok(());
        }
        storage.check_write(size as u64, SpaceUse::Maintenance)?;
        storage.block_until_indexed(storage.append_batch(repository, batch))
    })
}

/// Returns up to `max_count` candidates whose objects are absent, newest first. Deletes those of the others that precede
/// the erasure `collected_count`, for which the replica has collected its objects. Blocks.
pub(crate) fn select_removed_candidates(
    storage: &Storage,
    repository: &RepositoryId,
    max_count: usize,
    collected_count: u64,
) -> io::Result<Vec<ErasureCandidate>> {
    let (objects, mut removed, mut start_after) =
        (storage.open_objects(repository), BTreeSet::new(), None::<Vec<u8>>);
    loop {
        let page =
            storage.scan_state(repository, ERASURE_CANDIDATE_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
        start_after = page.get(PAGE_SIZE - 1).map(|(key, _)| key.clone());
        let rows = page.into_iter().map(|(key, value)| Ok((decode_value(&value)?, key)));
        let rows: Vec<(ErasureCandidate, _)> = rows.collect::<io::Result<_>>()?;
        let pin = objects.pin_objects(&Vec::from_iter(rows.iter().map(|(candidate, _)| candidate.oid)))?;
        let (absent_oids, mut batch) = (BTreeSet::from_iter(pin.get_missing()), StateBatch::new());
        for row in rows {
            let unselected_row = if absent_oids.contains(&row.0.oid) {
                removed.insert(row);
                if removed.len() > max_count { removed.pop_first() } else { None }
            } else {
                Some(row)
            };
            if let Some((candidate, key)) = unselected_row
                && candidate.start.erasure_count < collected_count
            {
                batch.delete_key(&key);
            }
        }
        if !batch.is_empty() {
            storage.block_until_indexed(storage.append_batch(repository, batch))?;
        }
        if start_after.is_none() {
            return Ok(removed.into_iter().rev().map(|(candidate, _)| candidate).collect());
        }
    }
}
