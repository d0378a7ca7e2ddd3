//! The objects that one tree's closure adds to and removes from a base pack, found by reference counting.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use refquorum_types::ObjectId;

use super::file::{BasePack, Row};
use crate::cache::HeapSize;
use crate::memory::PeakSize;
use crate::object::TreeIterator;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidMap, Result};

/// The kinds of a base pack, in the order of its ranges.
pub(super) const KINDS: [ObjectKind; 2] = [ObjectKind::Tree, ObjectKind::Blob];

#[derive(Default)]
pub(crate) struct Difference {
    /// The new link count of each object whose count differs from that of its row, in the order of the oids.
    pub(super) link_counts: Vec<(ObjectId, u32)>,
    /// Indexes into `link_counts`, breadth first, of the trees and of the blobs that the base pack lacks.
    pub(super) added: [Vec<u32>; 2],
    /// The ascending entries of the trees and of the blobs that the closure lacks.
    pub(super) removed: [Vec<Range<u64>>; 2],
}

impl HeapSize for Option<Arc<Difference>> {
    fn get_heap_size(&self) -> usize {
        self.as_ref().map_or(0, |difference| difference.get_size())
    }
}

/// An object whose links have changed.
struct Counter {
    oid: ObjectId,
    kind: ObjectKind,
    /// It can be negative between two levels only if the base pack is inconsistent.
    link_count: i64,
    row: Option<Row>,
}

/// The changes of link counts from one level of trees, in the order of their discovery.
#[derive(Default)]
struct Level {
    changes: Vec<LinkChange>,
    indexes: OidMap<usize>,
}

struct LinkChange {
    oid: ObjectId,
    kind: ObjectKind,
    added_count: i64,
    removed_count: i64,
}

impl Level {
    fn count_link(&mut self, oid: ObjectId, kind: ObjectKind, is_added: bool) {
        let index = *self.indexes.entry(oid).or_insert_with(|| {
            self.changes.push(LinkChange { oid, kind, added_count: 0, removed_count: 0 });
            self.changes.len() - 1
        });
        let change = &mut self.changes[index];
        *(if is_added { &mut change.added_count } else { &mut change.removed_count }) += 1;
    }
}

impl Difference {
    /// Reads only the trees that are added or removed. Most of their links cancel out, and need no lookup. A tree that
    /// moves to a deeper level is removed and added again, once.
    ///
    /// Returns `None` if `tree` shares no object with `base`.
    pub(super) fn compute_difference(
        reader: &ObjectReader<'_>,
        base: Option<&BasePack>,
        tree: ObjectId,
        keep_alive: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Option<Self>> {
        let (mut counters, mut indexes, mut level) =
            (Vec::<Counter>::new(), OidMap::default(), Level::default());
        level.count_link(tree, ObjectKind::Tree, true);
        base.iter().for_each(|base| level.count_link(base.get_contents().tree, ObjectKind::Tree, false));
        let (mut is_unrelated, peak_size) = (base.is_some(), PeakSize::default());
        while !level.changes.is_empty() {
            if is_unrelated && level.changes.iter().all(|change| change.added_count == 0) {
                return Ok(None);
            }
            let changes = std::mem::take(&mut level).changes;
            for &LinkChange { oid, kind, added_count, removed_count } in &changes {
                if added_count == removed_count {
                    is_unrelated = false;
                    continue;
                }
                let index = match indexes.entry(oid) {
                    Entry::Occupied(slot) => *slot.get(),
                    Entry::Vacant(slot) => {
                        let row = base.map_or(Ok(None), |base| base.find_row(&oid))?;
                        let link_count = row.as_ref().map_or(0, |row| row.link_count.into());
                        counters.push(Counter { oid, kind, link_count, row });
                        *slot.insert(counters.len() - 1)
                    }
                };
                let counter = &mut counters[index];
                let was_live = counter.link_count > 0;
                counter.link_count += added_count - removed_count;
                is_unrelated &= added_count == 0 || counter.row.is_none();
                if kind == ObjectKind::Tree && was_live != (counter.link_count > 0) {
                    let data = match base.zip(counter.row.as_ref()) {
                        Some((base, row)) => base.read_object(row, kind)?.into(),
                        None => reader.load_data(&oid, kind)?,
                    };
                    for entry in TreeIterator::new(reader.get_object_format(), &data) {
                        let link = entry.map_err(|error| error.attach_object(&oid, kind))?.get_link();
                        link.into_iter().for_each(|(oid, kind)| level.count_link(oid, kind, !was_live));
                    }
                }
                let size = (size_of::<Counter>() + BYTES_PER_OID) * counters.len()
                    + size_of::<LinkChange>() * changes.len()
                    + (size_of::<LinkChange>() + BYTES_PER_OID) * level.changes.len();
                reader.charge_bytes(peak_size.record_size(size))?;
                keep_alive()?;
            }
        }
        drop(indexes);
        Ok(Some(Self::from_counters(counters)))
    }

    fn from_counters(mut counters: Vec<Counter>) -> Self {
        counters.retain(|counter| {
            counter.link_count != counter.row.as_ref().map_or(0, |row| row.link_count.into())
        });
        let link_counts = counters.iter().map(|counter| (counter.oid, counter.link_count as u32));
        let mut difference = Self { link_counts: link_counts.collect(), ..Self::default() };
        difference.link_counts.sort_unstable();
        for Counter { oid, kind, link_count, row } in counters {
            let range_index = usize::from(kind == ObjectKind::Blob);
            match row {
                None => {
                    let index = difference.find_index(&oid);
                    difference.added[range_index].extend(index.map(|index| index as u32));
                }
                Some(row) => difference.removed[range_index].extend((link_count == 0).then_some(row.bytes)),
            }
        }
        difference.removed.iter_mut().for_each(|ranges| ranges.sort_unstable_by_key(|range| range.start));
        difference
    }

    fn find_index(&self, oid: &ObjectId) -> Option<usize> {
        self.link_counts.binary_search_by_key(oid, |(oid, _)| *oid).ok()
    }

    pub(super) fn find_link_count(&self, oid: &ObjectId) -> Option<u32> {
        self.find_index(oid).map(|index| self.link_counts[index].1)
    }

    pub(super) fn count_added_objects(&self) -> usize {
        self.added.iter().map(Vec::len).sum()
    }

    /// Returns the number of trees and of blobs in the closure.
    pub(super) fn count_objects(&self, base: Option<&BasePack>) -> [usize; 2] {
        let base_counts = base.map_or([0; 2], |base| base.get_contents().object_counts);
        [0, 1].map(|index| base_counts[index] + self.added[index].len() - self.removed[index].len())
    }

    /// Returns the entries of one range of `base` that the closure has.
    pub(super) fn iterate_retained_ranges(
        &self,
        base: &BasePack,
        range_index: usize,
    ) -> impl Iterator<Item = Range<u64>> {
        let (range, removed) = (base.get_contents().ranges[range_index].clone(), &self.removed[range_index]);
        let starts = [range.start].into_iter().chain(removed.iter().map(|removed| removed.end));
        let ends = removed.iter().map(|removed| removed.start).chain([range.end]);
        starts.zip(ends).map(|(start, end)| start..end)
    }

    pub(super) fn get_size(&self) -> usize {
        let removed_size: usize = self.removed.iter().map(|ranges| size_of_val(&ranges[..])).sum();
        size_of_val(&self.link_counts[..]) + size_of::<u32>() * self.count_added_objects() + removed_size
    }
}
