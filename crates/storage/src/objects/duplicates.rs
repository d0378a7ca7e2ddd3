//! Verifies the retained entry of an object before an insertion, packing or a collection drops a duplicate of it.
//!
//! The duplicate may be the copy for which the replica has voted. See `journal/bugs/b250-damaged-duplicates.md`.

use std::cell::OnceCell;
use std::io;

use refquorum_git::{EntryHeader, EntrySource, ObjectCache, PackEntry, PackManifest, StoredEntry};
use refquorum_types::ObjectId;

use super::insert::list_delta_bases;
use super::repair::OBJECT_CACHE_BYTES;
use super::{Damage, ObjectStore};
use crate::InsertError;

/// The lookup and the read of an entry take about as long as hashing this many bytes.
pub(super) const READ_COST_BYTES: u64 = 4 << 10;
/// The most bytes that [`Verification::Bounded`] verifies.
const MAX_BOUNDED_COST_BYTES: u64 = 256 << 10;

/// How much time an insertion may spend on its duplicates and dependencies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verification {
    /// For a thread that other repositories share. Larger ones cause [`InsertError::WouldBlock`].
    Bounded,
    Unbounded,
}

fn estimate_cost(StoredEntry { header, .. }: &StoredEntry) -> u64 {
    (header.size + READ_COST_BYTES) * (1 + u64::from(header.get_depth()))
}

pub(super) struct DuplicateVerifier<'a> {
    store: &'a ObjectStore,
    /// Has only the delta bases that this verifier has read from the disk.
    cache: OnceCell<ObjectCache>,
}

impl<'a> DuplicateVerifier<'a> {
    pub fn new(store: &'a ObjectStore) -> Self {
        Self { store, cache: OnceCell::new() }
    }

    /// Returns whether `retained` and its delta bases are intact.
    fn verify_retained_entry(&self, retained: &StoredEntry, duplicate: &EntryHeader) -> io::Result<bool> {
        // Two equal streams have the same hash.
        if retained.header == *duplicate && duplicate.delta.is_none() {
            return self.store.verify_stream(retained, |_| Ok(()));
        }
        let cache = self.cache.get_or_init(|| ObjectCache::new(OBJECT_CACHE_BYTES));
        Ok(self.store.compute_stored_hash(retained, cache)? == Some(retained.oid))
    }

    /// Takes each new entry with the stored entry of its object. Records the damaged objects, so that the replica votes
    /// for nothing that reaches them, and returns their new entries.
    pub fn record_damaged_objects(
        &self,
        duplicates: &[(&PackEntry, StoredEntry)],
        verification: Verification,
    ) -> Result<Vec<PackEntry>, InsertError> {
        if verification == Verification::Bounded
            && duplicates.iter().map(|(_, stored)| estimate_cost(stored)).sum::<u64>()
                > MAX_BOUNDED_COST_BYTES
        {
            return Err(InsertError::WouldBlock);
        }
        let (store, mut replacements) = (self.store, Vec::new());
        for (new, stored) in duplicates {
            // The second check repeats the lookup, because a compaction may have moved `stored`.
            if store.is_object_damaged(&new.oid)
                || !(self.verify_retained_entry(stored, &new.header)?
                    || store.list_unreadable_entries(&new.oid)?.is_empty())
            {
                store.engine.record_damage(&store.repository, Damage::Object(new.oid));
                replacements.push(**new);
            }
        }
        Ok(replacements)
    }

    /// If `retained`, the oldest packed entry of its object, is damaged and `duplicate` is intact, leaves a whole copy
    /// in the young tier and returns true. That copy must stay until the pack is rewritten. The caller holds
    /// `maintenance_lock`.
    pub fn repair_packed_entry(&self, retained: &StoredEntry, duplicate: &StoredEntry) -> io::Result<bool> {
        Ok(!self.verify_retained_entry(retained, &duplicate.header)?
            && self.store.repair_from_duplicate(retained, duplicate)?)
    }
}

impl ObjectStore {
    /// Returns whether an insertion of the logged pack of `manifest` hashes at most about `max_cost_bytes` of duplicates.
    pub fn has_duplicates_within(&self, manifest: &PackManifest, max_cost_bytes: u64) -> io::Result<bool> {
        let (bases, mut cost_bytes) = (list_delta_bases(&manifest.entries), 0u64);
        for entry in &manifest.entries {
            let stored =
                self.find_young_entry(&entry.oid)?.or(self.find_packed_duplicate(entry, Some(&bases))?);
            cost_bytes = cost_bytes.saturating_add(stored.as_ref().map_or(0, estimate_cost));
        }
        Ok(cost_bytes <= max_cost_bytes)
    }

    /// Like [`Self::verify_duplicates`], for a replica that has only the `oids` of the pack. Blocks.
    pub fn verify_objects(&self, oids: &[ObjectId]) -> io::Result<()> {
        let (_pin, cache) = (self.register_pin(oids.into()), ObjectCache::new(OBJECT_CACHE_BYTES));
        for oid in oids {
            // The second check repeats the lookup, because a compaction may have moved `entry`.
            if let Some(entry) = self.find_entry(oid)?
                && self.compute_stored_hash(&entry, &cache)? != Some(*oid)
                && !self.list_unreadable_entries(oid)?.is_empty()
            {
                self.engine.record_damage(&self.repository, Damage::Object(*oid));
            }
        }
        Ok(())
    }
}
