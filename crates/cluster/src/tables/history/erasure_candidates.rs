//! The replaced values that a replica had before an erasure. They outlast the truncation of the history, so that the
//! repetition of a failed erasure can record those whose objects are removed.

use std::collections::BTreeSet;
use std::io;
use std::time::SystemTime;

use refquorum_storage::{SpaceUse, StateBatch, Storage};
use refquorum_types::{Epoch, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::entries::{build_key, decode_name, visit_entries};
use crate::encoding::{decode_value, encode_value};
use crate::tables::keys::ERASURE_CANDIDATE_PREFIX;

/// The number of removed values that a repository records. It keeps their register below the size of a large transaction.
pub(crate) const MAX_VALUE_COUNT: usize = 512;
/// The number of candidates that a coordinator without disk space keeps in memory.
const MAX_UNSTORED_COUNT: usize = 65_536;
/// A row, its tombstone and a compaction's copies of both can exist at once.
const SPACE_AMPLIFICATION: u64 = 4;
const PAGE_SIZE: usize = 1024;

/// The state of a repository before an erasure.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ErasureStart {
    pub erasure_count: u64,
    /// That of the latest recovery.
    pub recovery_epoch: Option<Epoch>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ErasureCandidate {
    change_time: SystemTime,
    pub name: RefName,
    pub version: u64,
    pub oid: ObjectId,
    pub start: ErasureStart,
}

#[cfg(test)]
refquorum_golden::register_type!("erasure-candidate", ErasureCandidate);

impl ErasureCandidate {
    fn build_key(&self) -> Vec<u8> {
        [ERASURE_CANDIDATE_PREFIX, &build_key(&self.name, self.version)].concat()
    }

    fn compute_row_size(&self) -> u64 {
        (self.build_key().len() + encode_value(self).len()) as u64
    }
}

/// Passes a candidate for each history entry with an object to `visit_page`. Blocks.
fn visit_candidates(
    storage: &Storage,
    repository: &RepositoryId,
    start: ErasureStart,
    mut visit_page: impl FnMut(Vec<ErasureCandidate>) -> io::Result<()>,
) -> io::Result<()> {
    visit_entries(storage, repository, |entries| {
        let mut page = Vec::new();
        for (key, entry) in entries {
            let Some(oid) = entry.oid else { continue };
            let (change_time, name, version) = (entry.get_change_time(), decode_name(key)?, entry.version);
            page.push(ErasureCandidate { change_time, name, version, oid, start });
        }
        if page.is_empty() { Ok(()) } else { visit_page(page) }
    })
}

/// Stores all candidates if they fit above the watermark. The erasure itself needs the space below it. Blocks.
pub(crate) fn store_candidates(
    storage: &Storage,
    repository: &RepositoryId,
    start: ErasureStart,
) -> io::Result<()> {
    let compute_size =
        |page: &[ErasureCandidate]| page.iter().map(ErasureCandidate::compute_row_size).sum::<u64>();
    let mut total_size = 0;
    visit_candidates(storage, repository, start, |page| {
        total_size += compute_size(&page);
        storage.get_disk_space().check_room(SPACE_AMPLIFICATION * total_size, SpaceUse::Cache)
    })?;
    visit_candidates(storage, repository, start, |page| {
        storage.check_write(compute_size(&page), SpaceUse::Cache)?;
        let mut batch = StateBatch::new();
        page.iter().for_each(|candidate| batch.put_key(&candidate.build_key(), &encode_value(candidate)));
        storage.block_until_indexed(storage.append_batch(repository, batch))
    })
}

/// Returns the newest [`MAX_UNSTORED_COUNT`] candidates without storing them. Blocks.
pub(crate) fn list_newest_candidates(
    storage: &Storage,
    repository: &RepositoryId,
    start: ErasureStart,
) -> io::Result<BTreeSet<ErasureCandidate>> {
    let mut candidates = BTreeSet::new();
    visit_candidates(storage, repository, start, |page| {
        candidates.extend(page);
        while candidates.len() > MAX_UNSTORED_COUNT {
            candidates.pop_first();
        }
        Ok(())
    })?;
    Ok(candidates)
}

/// Deletes the rows of `candidates`, except those that a later erasure has overwritten. Blocks.
pub(crate) fn delete_candidates(
    storage: &Storage,
    repository: &RepositoryId,
    candidates: &[ErasureCandidate],
) -> io::Result<()> {
    let mut batch = StateBatch::new();
    for candidate in candidates {
        let key = candidate.build_key();
        if storage.get_state(repository, &key)?.is_some_and(|value| value[..] == encode_value(candidate)[..])
        {
            batch.delete_key(&key);
        }
    }
    if batch.is_empty() {
        Ok(())
    } else {
        storage.block_until_indexed(storage.append_batch(repository, batch))
    }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use refquorum_replication::ReplacementCause;
    use refquorum_storage::StorageOptions;

    use super::*;
    use crate::data_directory::open_storage;
    use crate::retention::RunningTime;
    use crate::tables::history::entries::{HistoryEntry, encode_entry};

    #[test]
    fn stores_no_candidate_unless_all_fit_above_the_watermark() {
        let (reserve, entry_count) = (32 << 20, 3 * PAGE_SIZE);
        let (name, repository) = (RefName::from_trusted("refs/heads/main"), &RepositoryId::SYSTEM);
        for (available_bytes, expected_count) in
            [(reserve, 0), (3 * reserve + 500_000, 0), (4 * reserve, entry_count)]
        {
            let (directory, time) = (tempfile::tempdir().unwrap(), SystemTime::UNIX_EPOCH);
            let mut options = StorageOptions::new(directory.path());
            options.measure_space = Arc::new(move |_| Ok((available_bytes, 8 * reserve)));
            let (storage, mut batch) = (open_storage(options, time).unwrap(), StateBatch::new());
            for version in 0..entry_count as u64 {
                let entry =
                    HistoryEntry::new(version, Some([1; 20].into()), ReplacementCause::Resolved, time);
                batch.put_key(&build_key(&name, version), &encode_entry(&entry, RunningTime::default()));
            }
            storage.block_until_indexed(storage.append_batch(repository, batch)).unwrap();

            let start = ErasureStart { erasure_count: 0, recovery_epoch: None };
            let error_kind = store_candidates(&storage, repository, start).err().map(|error| error.kind());
            let rows = storage.scan_state(repository, ERASURE_CANDIDATE_PREFIX, None, usize::MAX).unwrap();
            let expected_kind = (expected_count == 0).then_some(io::ErrorKind::StorageFull);
            assert_eq!(
                (rows.len(), error_kind),
                (expected_count, expected_kind),
                "available_bytes={available_bytes}"
            );
            assert_eq!(list_newest_candidates(&storage, repository, start).unwrap().len(), entry_count);
        }
    }
}
