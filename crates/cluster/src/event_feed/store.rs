//! The stored event log of a group: state keys that are sorted by stamp, and are removed with the group.

use std::io;

use bytes::Bytes;
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{GroupId, LogPosition, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};

use super::Stamp;
use crate::encoding::{decode_value, encode_value};

const ENTRY_PREFIX: &[u8] = b"e";
const MAX_BATCH_LENGTH: usize = 4096;

/// An event as one replica has logged it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(super) stamp: Stamp,
    /// A hash of `event`, equal on all replicas.
    pub(super) id: u128,
    /// A hash of the event's repository.
    pub(super) repository_hash: u64,
    /// Set if the entry came with a seat, so that readers may have passed its stamp without seeing it.
    pub(super) is_copy: bool,
    /// The encoded [`Event`](super::Event).
    pub(super) event: Bytes,
}

#[derive(Clone, Copy)]
pub(super) enum Bound {
    /// Entries up to this stamp may have been deleted.
    Horizon,
    /// A further copy of the seat needs only the entries after this stamp.
    CompleteUntil,
}

fn get_log_id(group: GroupId) -> RepositoryId {
    RepositoryId { group, key: RepositoryKey::System }
}

fn build_key(stamp: Stamp, id: u128) -> Vec<u8> {
    [ENTRY_PREFIX, &stamp.to_be_bytes(), &id.to_be_bytes()].concat()
}

fn build_bound_key(bound: Bound) -> [u8; 2] {
    [b'f', bound as u8]
}

pub(super) fn append_entries(storage: &Storage, group: GroupId, entries: &[Entry]) -> LogPosition {
    let mut position = LogPosition::default();
    for entries in entries.chunks(MAX_BATCH_LENGTH) {
        let mut batch = StateBatch::new();
        for Entry { stamp, id, repository_hash, is_copy, event } in entries {
            batch.put_key(&build_key(*stamp, *id), &encode_value(&(repository_hash, is_copy, event)));
        }
        position = storage.append_batch(&get_log_id(group), batch);
    }
    position
}

/// Returns up to `limit` indexed entries that follow `start`, a stamp and an id.
pub(super) fn scan_entries(
    storage: &Storage,
    group: GroupId,
    start: (Stamp, u128),
    limit: usize,
) -> io::Result<Vec<Entry>> {
    let page =
        storage.scan_state(&get_log_id(group), ENTRY_PREFIX, Some(&build_key(start.0, start.1)), limit)?;
    let decode_entry = |(key, value): (Vec<u8>, Vec<u8>)| {
        let split_key = || {
            let (stamp, id) = key.strip_prefix(ENTRY_PREFIX)?.split_first_chunk()?;
            Some((Stamp::from_be_bytes(*stamp), u128::from_be_bytes(id.try_into().ok()?)))
        };
        let (stamp, id) = split_key().ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("invalid event key \"{}\"", key.escape_ascii()),
            )
        })?;
        let (repository_hash, is_copy, event) = decode_value(&value)?;
        Ok(Entry { stamp, id, repository_hash, is_copy, event })
    };
    page.into_iter().map(decode_entry).collect()
}

/// Deletes `entries`, which are the oldest, and raises the horizon in the same record.
pub(super) fn delete_entries(storage: &Storage, group: GroupId, entries: &[Entry]) -> io::Result<()> {
    let Some(last) = entries.last() else { return Ok(()) };
    let mut batch = StateBatch::new();
    entries.iter().for_each(|entry| batch.delete_key(&build_key(entry.stamp, entry.id)));
    let horizon = last.stamp.max(read_bound(storage, group, Bound::Horizon)?);
    batch.put_key(&build_bound_key(Bound::Horizon), &encode_value(&horizon));
    storage.block_until_indexed(storage.append_batch(&get_log_id(group), batch))
}

pub(super) fn read_bound(storage: &Storage, group: GroupId, bound: Bound) -> io::Result<Stamp> {
    storage
        .get_state(&get_log_id(group), &build_bound_key(bound))?
        .map_or(Ok(0), |bytes| decode_value(&bytes))
}

pub(super) fn write_bound(storage: &Storage, group: GroupId, bound: Bound, stamp: Stamp) {
    let mut batch = StateBatch::new();
    batch.put_key(&build_bound_key(bound), &encode_value(&stamp));
    storage.append_batch(&get_log_id(group), batch);
}

/// Iterates over the indexed entries of several groups in the order of their stamps.
pub(super) struct MergedScan<'a> {
    storage: &'a Storage,
    /// The next entry of each group, with the rest of its page in reverse order and the length of that page.
    heads: std::collections::BTreeMap<(Stamp, u128, GroupId), (Vec<Entry>, usize)>,
}

impl<'a> MergedScan<'a> {
    /// A page of a group is twice as long as its previous one, so a group with few entries costs one short scan.
    const MIN_PAGE_LENGTH: usize = 4;

    pub fn new(storage: &'a Storage, groups: &[GroupId], after: Stamp) -> io::Result<Self> {
        let mut scan = Self { storage, heads: Default::default() };
        groups
            .iter()
            .try_for_each(|group| scan.read_page(*group, (after, u128::MAX), Self::MIN_PAGE_LENGTH))?;
        Ok(scan)
    }

    fn read_page(&mut self, group: GroupId, start: (Stamp, u128), length: usize) -> io::Result<()> {
        let mut entries = scan_entries(self.storage, group, start, length)?;
        entries.reverse();
        self.insert_head(group, entries, length);
        Ok(())
    }

    fn insert_head(&mut self, group: GroupId, entries: Vec<Entry>, length: usize) {
        if let Some(&Entry { stamp, id, .. }) = entries.last() {
            self.heads.insert((stamp, id, group), (entries, length));
        }
    }
}

impl Iterator for MergedScan<'_> {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        let ((stamp, id, group), (mut entries, length)) = self.heads.pop_first()?;
        let entry = entries.pop().expect("a head has an entry");
        if entries.is_empty() {
            return Some(
                self.read_page(group, (stamp, id), MAX_BATCH_LENGTH.min(2 * length)).map(|()| entry),
            );
        }
        self.insert_head(group, entries, length);
        Some(Ok(entry))
    }
}
