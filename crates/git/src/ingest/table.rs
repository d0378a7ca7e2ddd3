//! What validation has learned about a pack: its entries, and the objects that it needs from outside.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use refquorum_types::ObjectId;

use super::entry_name::SpecialFile;
use super::tree_depth::TreeGraph;
use crate::error::check_kind;
use crate::memory::PeakSize;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidMap, PackEntry, Result};

/// Further implied objects are not recorded, which only costs lookups.
pub(super) const MAX_IMPLIED_OBJECT_COUNT: usize = 1 << 18;

/// Entries in insertion order. The index holds positions instead of oids, to save memory.
#[derive(Default)]
pub(super) struct EntryList {
    entries: Vec<PackEntry>,
    positions: HashTable<u32>,
    hasher: RandomState,
}

impl EntryList {
    fn find_position(&self, oid: &ObjectId) -> Option<u32> {
        self.positions
            .find(self.hasher.hash_one(oid), |position| self.entries[*position as usize].oid == *oid)
            .copied()
    }

    pub(super) fn find_entry(&self, oid: &ObjectId) -> Option<&PackEntry> {
        self.find_position(oid).map(|position| &self.entries[position as usize])
    }

    /// Adds `entry` unless its oid is present, and returns the position of that oid.
    pub(super) fn insert_entry(&mut self, entry: PackEntry) -> u32 {
        self.find_position(&entry.oid).unwrap_or_else(|| {
            let position = self.entries.len() as u32;
            self.entries.push(entry);
            let hash_position = |position: &u32| self.hasher.hash_one(self.entries[*position as usize].oid);
            self.positions.insert_unique(hash_position(&position), position, hash_position);
            position
        })
    }

    pub(super) fn reserve_entries(&mut self, additional_count: usize) {
        self.entries.reserve_exact(additional_count);
        let hash_position = |position: &u32| self.hasher.hash_one(self.entries[*position as usize].oid);
        self.positions.reserve(additional_count, hash_position);
    }

    pub(super) fn as_slice(&self) -> &[PackEntry] {
        &self.entries
    }

    pub(super) fn into_entries(self) -> Vec<PackEntry> {
        self.entries
    }
}

#[derive(Default)]
pub(super) struct PackTable {
    pub(super) entries: EntryList,
    /// Links to objects that are not in `entries`, with the kind that each link declares.
    pub(super) open_links: OidMap<ObjectKind>,
    /// Delta bases outside the pack, and whether the store has confirmed each.
    pub(super) external_bases: OidMap<bool>,
    /// The external bases that also are the result of a delta in the pack.
    pub(super) duplicate_bases: Vec<ObjectId>,
    /// The bases of the deltas that could not be resolved, in pack order.
    pub(super) unresolved_bases: Vec<ObjectId>,
    /// Objects that an external base or the target of an open link reaches.
    pub(super) implied_objects: OidMap<ObjectKind>,
    pub(super) special_files: foldhash::HashSet<(ObjectId, SpecialFile)>,
    pub(super) tree_graph: TreeGraph,
    /// The trees of the commits and tags.
    pub(super) root_trees: Vec<ObjectId>,
    peak_size: PeakSize,
}

impl PackTable {
    /// Charges the growth of the tables other than `entries`.
    pub(super) fn charge_growth(&self, reader: &ObjectReader<'_>) -> Result<()> {
        let oid_count = self.open_links.len()
            + self.external_bases.len()
            + self.duplicate_bases.len()
            + self.implied_objects.len()
            + self.special_files.len()
            + self.root_trees.len();
        reader.charge_bytes(self.peak_size.record_size(BYTES_PER_OID * oid_count))?;
        self.tree_graph.charge_growth(reader, 0)
    }

    /// Adds a resolved delta. An object that has served as an external base stays external, because
    /// its entry in the pack can depend on a delta against itself. Returns the depth of the entry that is
    /// kept, which is the first of its oid.
    pub(super) fn insert_resolved(&mut self, mut entry: PackEntry) -> Result<u16> {
        if self.external_bases.contains_key(&entry.oid) {
            self.duplicate_bases.push(entry.oid);
        } else {
            if let Some(expected_kind) = self.open_links.remove(&entry.oid) {
                check_kind(&entry.oid, expected_kind, entry.header.kind)?;
            }
            let position = self.entries.insert_entry(entry);
            entry = self.entries.as_slice()[position as usize];
        }
        Ok(entry.header.get_depth())
    }

    pub(super) fn add_link(&mut self, target: ObjectId, kind: ObjectKind) -> Result<()> {
        let known_kind = match self.entries.find_entry(&target) {
            Some(entry) => entry.header.kind,
            None => *self.open_links.entry(target).or_insert(kind),
        };
        check_kind(&target, kind, known_kind)
    }
}
