//! The location and the links of each object of a snapshot.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::num::NonZeroU32;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use super::similarity::MinHash;

/// A compaction retains this many of the most recently cloned trees.
const MAX_ROOT_COUNT: usize = 16;
/// The memory of a row and of a link, with the hash table and the spare capacity of [`push_item`].
const BYTES_PER_ROW: usize = size_of::<Row>() * 9 / 8 + BYTES_PER_TABLE_ITEM;
const BYTES_PER_LINK: usize = 5;
const BYTES_PER_TABLE_ITEM: usize = 12;
/// A deeper delta is not the base of a new one, because stored deltas may extend the chain.
pub(super) const MAX_NEW_BASE_DEPTH: u8 = 9;

/// The bytes of one entry in the file.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub(super) offset: u64,
    /// 0 for a large object, which is streamed from the object store.
    pub(super) length: u32,
    pub(super) checksum: u32,
}

impl Extent {
    pub(super) fn get_end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Row {
    pub(super) oid: ObjectId,
    pub(super) extent: Extent,
    /// The index of the delta base plus 1.
    base_number: Option<NonZeroU32>,
    links_start: u32,
    link_count: u32,
    pub(super) min_hash: Option<MinHash>,
    /// The length of its delta chain.
    pub(super) depth: u8,
}

impl Row {
    pub(super) fn get_base(&self) -> Option<u32> {
        self.base_number.map(|number| number.get() - 1)
    }
}

/// A row as the file has it. `base` and `links` are the indexes of earlier rows.
#[derive(Serialize, Deserialize)]
pub(super) struct RowRecord {
    pub(super) oid: ObjectId,
    pub(super) length: u32,
    pub(super) checksum: u32,
    pub(super) base: Option<u32>,
    pub(super) links: Vec<u32>,
    pub(super) min_hash: Option<MinHash>,
}

impl RowRecord {
    pub(super) fn compute_index_size(&self) -> usize {
        BYTES_PER_ROW + BYTES_PER_LINK * self.links.len() + self.min_hash.map_or(0, |_| BYTES_PER_TABLE_ITEM)
    }
}

/// Rows are in the order of the file, and never change. The links and the delta base of a row precede it.
#[derive(Default)]
pub(super) struct Index {
    rows: Vec<Row>,
    links: Vec<u32>,
    rows_by_oid: HashTable<u32>,
    /// The newest row with each value that is not deeper than [`MAX_NEW_BASE_DEPTH`].
    rows_by_min_hash: HashTable<u32>,
    hasher: RandomState,
    /// The rows of the most recently cloned trees, oldest first.
    pub(super) roots: VecDeque<u32>,
}

/// Grows `items` by an eighth instead of doubling it.
fn push_item<T>(items: &mut Vec<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 8 + 64);
    }
    items.push(item);
}

impl Index {
    pub(super) fn find_row(&self, oid: &ObjectId) -> Option<u32> {
        self.rows_by_oid.find(self.hasher.hash_one(oid), |index| self.get_row(*index).oid == *oid).copied()
    }

    pub(super) fn find_similar_blob(&self, min_hash: MinHash) -> Option<ObjectId> {
        let key = Some(min_hash);
        let index = self
            .rows_by_min_hash
            .find(self.hasher.hash_one(key), |index| self.get_row(*index).min_hash == key)?;
        Some(self.get_row(*index).oid)
    }

    pub(super) fn get_row(&self, index: u32) -> &Row {
        &self.rows[index as usize]
    }

    pub(super) fn get_links(&self, row: &Row) -> &[u32] {
        &self.links[row.links_start as usize..][..row.link_count as usize]
    }

    pub(super) fn count_rows(&self) -> u32 {
        self.rows.len() as u32
    }

    /// The oid of `record` must have no row. Its entry starts at `offset`.
    pub(super) fn add_row(&mut self, record: &RowRecord, offset: u64) {
        let RowRecord { oid, length, checksum, base: base_index, ref links, min_hash } = *record;
        let (links_start, link_count) = (self.links.len() as u32, links.len() as u32);
        links.iter().for_each(|link| push_item(&mut self.links, *link));
        let extent = Extent { offset, length, checksum };
        let base_number = base_index.and_then(|index| NonZeroU32::new(index + 1));
        let depth = base_index.map_or(0, |index| self.get_row(index).depth.saturating_add(1));
        push_item(&mut self.rows, Row { oid, extent, base_number, links_start, link_count, min_hash, depth });
        if min_hash.is_some() && depth <= MAX_NEW_BASE_DEPTH {
            let get_key = |index: &u32| self.rows[*index as usize].min_hash;
            let hash_row = |index: &u32| self.hasher.hash_one(get_key(index));
            let slot = self.rows_by_min_hash.entry(
                self.hasher.hash_one(min_hash),
                |index| get_key(index) == min_hash,
                hash_row,
            );
            slot.insert(self.rows.len() as u32 - 1);
        }
        let hash_row = |index: &u32| self.hasher.hash_one(self.rows[*index as usize].oid);
        self.rows_by_oid.insert_unique(self.hasher.hash_one(oid), self.rows.len() as u32 - 1, hash_row);
    }

    pub(super) fn record_root(&mut self, root: u32) {
        self.roots.retain(|other| *other != root);
        if self.roots.len() == MAX_ROOT_COUNT {
            self.roots.pop_front();
        }
        self.roots.push_back(root);
    }

    pub(super) fn create_row_set(&self) -> RowSet {
        RowSet(vec![0; self.rows.len().div_ceil(64)])
    }

    /// Returns the rows that `roots` reach by links, and also by delta bases if `follows_bases`.
    pub(super) fn mark_reachable(&self, roots: &[u32], follows_bases: bool) -> RowSet {
        let mut marked = self.create_row_set();
        let mut pending: Vec<_> = roots.iter().copied().filter(|root| marked.insert_row(*root)).collect();
        while let Some(index) = pending.pop() {
            let row = self.get_row(index);
            let targets = self.get_links(row).iter().copied().chain(row.get_base().filter(|_| follows_bases));
            pending.extend(targets.filter(|target| marked.insert_row(*target)));
        }
        marked
    }
}

/// A bitmap of row indexes.
pub(super) struct RowSet(Vec<u64>);

impl RowSet {
    /// Returns whether `index` is new.
    pub(super) fn insert_row(&mut self, index: u32) -> bool {
        let is_new = !self.has_row(index);
        self.0[index as usize / 64] |= 1 << (index % 64);
        is_new
    }

    pub(super) fn has_row(&self, index: u32) -> bool {
        self.0.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Iterates in ascending order.
    pub(super) fn iterate_rows(&self) -> impl Iterator<Item = u32> {
        (0..self.0.len() as u32 * 64).filter(|index| self.has_row(*index))
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}
