//! Starts a full, blobless or treeless clone with copies of the ranges of the history packs.

use std::cell::OnceCell;
use std::sync::Arc;

use refquorum_types::{ObjectFormat, ObjectId};

use super::range_copy::{CopiedEntries, EntryLocation};
use super::writer::PackOutput;
use super::{PackPrefix, PackSpecification, TypedOid, peel_to_commits};
use crate::memory::PeakSize;
use crate::packed::PackedHistory;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidSet, Result};

/// The objects of `kinds` in the oldest segments.
pub(super) struct HistoryPrefix {
    history: Arc<dyn PackedHistory>,
    segment_count: usize,
    kinds: Vec<ObjectKind>,
    format: ObjectFormat,
    copied_entries: OnceCell<CopiedEntries>,
}

impl HistoryPrefix {
    /// Returns the longest prefix whose tip the wants reach, and the rest of the clone as a fetch on top of it.
    pub(super) fn select_prefix(
        reader: &ObjectReader<'_>,
        specification: &PackSpecification,
        output: &mut PackOutput<'_>,
    ) -> Result<Option<(Self, PackSpecification)>> {
        let PackSpecification { wants, haves, shallow_commits, options, .. } = specification;
        let is_clone = haves.is_empty() && shallow_commits.is_empty() && options.use_offset_deltas;
        let Some(kinds) = is_clone.then(|| options.filter.list_whole_kinds()).flatten() else {
            return Ok(None);
        };
        let Some(history) = reader.source.get_packed_history()? else { return Ok(None) };
        let want_commits = peel_to_commits(reader, wants)?;
        let mut prefix = Self {
            segment_count: history.get_segments().len(),
            history,
            kinds,
            format: reader.get_object_format(),
            copied_entries: OnceCell::new(),
        };
        while let Some(last) = prefix.history.get_segments()[..prefix.segment_count].last() {
            let haves = prefix.list_boundary(reader, want_commits.clone(), output)?;
            if haves.iter().any(|(oid, _)| *oid == last.tip) {
                reader.charge_bytes(size_of::<EntryLocation>() * prefix.count_objects())?;
                return Ok(Some((
                    prefix,
                    PackSpecification { haves, has_exact_boundary: true, ..specification.clone() },
                )));
            }
            prefix.segment_count -= 1;
        }
        Ok(None)
    }

    /// Returns the first commit of this prefix on each path from the `pending` commits.
    fn list_boundary(
        &self,
        reader: &ObjectReader<'_>,
        mut pending: Vec<ObjectId>,
        output: &mut PackOutput<'_>,
    ) -> Result<Vec<TypedOid>> {
        let (mut boundary, mut seen_oids, peak_size) = (Vec::new(), OidSet::default(), PeakSize::default());
        while let Some(oid) = pending.pop() {
            if !seen_oids.insert(oid) {
                continue;
            } else if self.has_object(&oid)? {
                boundary.push((oid, ObjectKind::Commit));
            } else {
                pending.extend(reader.load_commit(&oid, |commit| commit.parents)?);
            }
            reader.charge_bytes(BYTES_PER_OID + peak_size.record_size(2 * size_of_val(&pending[..])))?;
            output.keep_alive()?;
        }
        Ok(boundary)
    }

    fn iterate_ranges(&self) -> impl Iterator<Item = (usize, ObjectKind)> {
        self.kinds.iter().flat_map(|kind| (0..self.segment_count).map(move |index| (index, *kind)))
    }
}

impl PackPrefix for HistoryPrefix {
    fn count_objects(&self) -> usize {
        let segments = self.history.get_segments();
        self.iterate_ranges()
            .map(|(index, kind)| segments[index].ranges.get_range(kind).object_count as usize)
            .sum()
    }

    fn has_object(&self, oid: &ObjectId) -> Result<bool> {
        let entry = self.history.find_entry(oid)?;
        Ok(entry.is_some_and(|(index, entry)| {
            index < self.segment_count && self.kinds.contains(&entry.header.kind)
        }))
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        let entries =
            CopiedEntries::copy_ranges(&*self.history, self.format, self.segment_count, &self.kinds, output)?;
        self.copied_entries.get_or_init(|| entries);
        Ok(())
    }

    fn find_offset(&self, oid: &ObjectId) -> Result<Option<u64>> {
        self.copied_entries.get().map_or(Ok(None), |entries| entries.find_offset(&*self.history, oid))
    }
}
