//! The recent changes to the objects of one repository, which shadow the entry cache and the index.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use refquorum_git::{PackEntry, StoredEntry};
use refquorum_types::{LogPosition, ObjectId};

use super::OidSet;

#[derive(Default)]
pub struct Overlay {
    /// The latest entry of each oid. Slots are small, because every push changes them under the lock.
    slots: HashTable<Slot>,
    hasher: RandomState,
    /// Sets of deleted objects, oldest first. Adding a whole set takes constant time.
    pub deletions: VecDeque<(LogPosition, Arc<OidSet>)>,
    /// The last record that has left the overlay. An index lookup that began before this record was
    /// indexed may have missed it and must be repeated.
    pub evicted_position: LogPosition,
    /// The last record that deleted or replaced an entry, other than a `MoveObjects`.
    pub superseding_position: LogPosition,
    /// Whether the repository is being removed, during which it has no objects.
    pub is_removing: bool,
    /// While this is `Some`, each object that enters the young tier is appended.
    pub inserted_oids: Option<Vec<ObjectId>>,
}

/// The entries of one log record.
pub struct StoredBatch {
    pub file: u64,
    /// The offsets of `entries` are relative to this offset.
    pub data_offset: u64,
    pub entries: Vec<PackEntry>,
    /// The pack, if the record holds it. It may not be in its data file yet.
    pub data: Option<Bytes>,
}

struct Slot {
    hash: u64,
    position: LogPosition,
    batch: Arc<StoredBatch>,
    entry_index: usize,
}

impl StoredBatch {
    pub fn locate_entry(&self, entry: &PackEntry) -> StoredEntry {
        let PackEntry { oid, header, offset } = *entry;
        StoredEntry { oid, header, file: self.file, offset: self.data_offset + offset }
    }
}

impl Slot {
    fn has_oid(&self, hash: u64, oid: &ObjectId) -> bool {
        self.hash == hash && self.batch.entries[self.entry_index].oid == *oid
    }

    fn get_entry(&self) -> StoredEntry {
        self.batch.locate_entry(&self.batch.entries[self.entry_index])
    }
}

impl Overlay {
    fn find_slot(&self, oid: &ObjectId) -> Option<&Slot> {
        let hash = self.hasher.hash_one(oid);
        self.slots.find(hash, |slot| slot.has_oid(hash, oid))
    }

    /// Returns `None` if the overlay says nothing about `oid`, and `Some(None)` if `oid` is deleted.
    pub fn find_change(&self, oid: &ObjectId) -> Option<Option<StoredEntry>> {
        if self.is_removing {
            return Some(None);
        }
        let deletion = self.deletions.iter().rev().find(|(_, oids)| oids.contains(oid));
        match (self.find_slot(oid), deletion) {
            (Some(slot), Some((position, _))) => Some((slot.position > *position).then(|| slot.get_entry())),
            (Some(slot), None) => Some(Some(slot.get_entry())),
            (None, Some(_)) => Some(None),
            (None, None) => None,
        }
    }

    /// Returns the zlib stream of `entry`, if its record is here and holds it.
    pub fn find_stream(&self, entry: &StoredEntry) -> Option<Bytes> {
        let batch = &self.find_slot(&entry.oid).filter(|slot| slot.get_entry() == *entry)?.batch;
        let start = (entry.offset - batch.data_offset) as usize;
        Some(batch.data.as_ref()?.slice(start..start + entry.header.compressed_size as usize))
    }

    pub fn add_batch(&mut self, position: LogPosition, batch: &Arc<StoredBatch>) {
        for (entry_index, PackEntry { oid, .. }) in batch.entries.iter().enumerate() {
            let hash = self.hasher.hash_one(oid);
            let slot = Slot { hash, position, batch: batch.clone(), entry_index };
            self.slots.entry(hash, |slot| slot.has_oid(hash, oid), |slot| slot.hash).insert(slot);
        }
    }

    /// Keeps the entries that a later batch has replaced.
    pub fn remove_batch(&mut self, position: LogPosition, batch: &StoredBatch) {
        for entry in &batch.entries {
            let hash = self.hasher.hash_one(entry.oid);
            if let Ok(slot) =
                self.slots.find_entry(hash, |slot| (slot.hash, slot.position) == (hash, position))
            {
                slot.remove();
            }
        }
        if self.slots.is_empty() {
            self.slots = HashTable::new();
        }
    }
}
