//! What validation has learned about a pack: its entries, and the objects that it needs from outside.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use refquorum_types::ObjectId;

use crate::error::{check_kind, check_limit};
use crate::{ObjectKind, OidMap, OidSet, PackEntry, Result};

/// Further implied objects are not recorded, which only costs lookups.
pub(super) const MAX_IMPLIED_OBJECT_COUNT: usize = 1 << 18;
/// The depth check ignores further links, because their number is not bounded by the object count.
const MAX_TREE_EDGE_COUNT: usize = 1 << 17;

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
    /// Objects that an external base or the target of an open link reaches.
    pub(super) implied_objects: OidMap<ObjectKind>,
    pub(super) gitmodules_blobs: OidSet,
    /// Links from a tree to a subtree, by the first 8 bytes of their oids.
    tree_edges: Vec<(u64, u64)>,
}

impl PackTable {
    /// Adds a resolved delta. An object that has served as an external base stays external, because
    /// its entry in the pack can depend on a delta against itself.
    pub(super) fn insert_resolved(&mut self, entry: PackEntry) -> Result<()> {
        if !self.external_bases.contains_key(&entry.oid) {
            if let Some(expected_kind) = self.open_links.remove(&entry.oid) {
                check_kind(&entry.oid, expected_kind, entry.header.kind)?;
            }
            self.entries.insert_entry(entry);
        }
        Ok(())
    }

    pub(super) fn add_link(
        &mut self,
        source: &ObjectId,
        source_kind: ObjectKind,
        target: ObjectId,
        kind: ObjectKind,
    ) -> Result<()> {
        if (source_kind, kind) == (ObjectKind::Tree, ObjectKind::Tree)
            && self.tree_edges.len() < MAX_TREE_EDGE_COUNT
        {
            let get_prefix = |oid: &ObjectId| {
                u64::from_le_bytes(*oid.as_slice().first_chunk().expect("an oid has 20 or 32 bytes"))
            };
            self.tree_edges.push((get_prefix(source), get_prefix(&target)));
        }
        let known_kind = match self.entries.find_entry(&target) {
            Some(entry) => entry.header.kind,
            None => *self.open_links.entry(target).or_insert(kind),
        };
        check_kind(&target, kind, known_kind)
    }

    /// Checks the longest path of tree links by removing one level of links at a time.
    pub(super) fn check_tree_depth(&mut self, max_tree_depth: usize) -> Result<()> {
        let mut edges = std::mem::take(&mut self.tree_edges);
        let mut depth = 0;
        while !edges.is_empty() && depth + edges.len() > max_tree_depth {
            depth += 1;
            check_limit("max_tree_depth", max_tree_depth as u64, depth as u64)?;
            let subtrees: foldhash::HashSet<u64> = edges.iter().map(|(_, subtree)| *subtree).collect();
            edges.retain(|(tree, _)| subtrees.contains(tree));
        }
        Ok(())
    }
}
