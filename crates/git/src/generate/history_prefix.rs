//! Starts a full or partial clone, or an unshallow fetch, with copies of the ranges of the history packs.

use std::cell::RefCell;
use std::sync::Arc;

use refquorum_types::ObjectId;

use super::omissions::{Omissions, is_depth_one_unshallow};
use super::range_copy::CopiedEntries;
use super::writer::PackOutput;
use super::{PackPrefix, PackSpecification, TypedOid, peel_to_commits};
use crate::memory::PeakSize;
use crate::packed::PackedHistory;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidSet, Result};

/// The objects of `kinds` in the oldest segments, without `omissions`.
pub(super) struct HistoryPrefix<'a> {
    reader: ObjectReader<'a>,
    history: Arc<dyn PackedHistory>,
    segment_count: usize,
    kinds: Vec<ObjectKind>,
    omissions: Omissions,
    copied_entries: RefCell<CopiedEntries>,
}

impl<'a> HistoryPrefix<'a> {
    /// Returns the longest prefix whose tip the wants reach, and the rest of the request as a fetch on top of it.
    pub(super) fn select_prefix(
        reader: &ObjectReader<'a>,
        specification: &PackSpecification,
        output: &mut PackOutput<'_>,
    ) -> Result<Option<(Self, PackSpecification)>> {
        let PackSpecification { wants, haves, shallow_commits, options, .. } = specification;
        let is_clone = haves.is_empty() && shallow_commits.is_empty();
        let kinds = options.filter.list_range_kinds().filter(|_| options.use_offset_deltas);
        let Some(kinds) = kinds else { return Ok(None) };
        let size_limit = options.filter.blob_size_limit.filter(|_| kinds.contains(&ObjectKind::Blob));
        let accepts_thin_bases = options.use_thin_pack && size_limit.is_none();
        if !(is_clone || accepts_thin_bases && is_depth_one_unshallow(reader, specification)?) {
            return Ok(None);
        }
        let Some(history) = reader.source.get_packed_history()? else { return Ok(None) };
        let want_commits = peel_to_commits(reader, wants)?;
        let mut prefix = Self {
            segment_count: history.get_segments().len(),
            history,
            kinds,
            reader: *reader,
            omissions: Omissions::None,
            copied_entries: RefCell::default(),
        };
        while let Some(last) = prefix.history.get_segments()[..prefix.segment_count].last() {
            let haves = prefix.list_boundary(reader, want_commits.clone(), output)?;
            if haves.iter().any(|(oid, _)| *oid == last.tip) {
                prefix.omissions = match is_clone {
                    true => size_limit.map_or(Omissions::None, Omissions::LargeBlobs),
                    false => Omissions::from_shallow_commits(reader, shallow_commits, &prefix.kinds, output)?,
                };
                let Self { history, segment_count, kinds, omissions, .. } = &prefix;
                let entries = CopiedEntries::list_entries(
                    reader,
                    &**history,
                    *segment_count,
                    kinds,
                    omissions,
                    output,
                )?;
                prefix.copied_entries = entries.into();
                return Ok(Some((
                    prefix,
                    PackSpecification {
                        haves,
                        has_exact_boundary: true,
                        shallow_commits: Vec::new(),
                        ..specification.clone()
                    },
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

impl PackPrefix for HistoryPrefix<'_> {
    fn count_objects(&self) -> usize {
        self.copied_entries.borrow().entry_count
    }

    fn has_object(&self, oid: &ObjectId) -> Result<bool> {
        if self.is_at_receiver(oid) {
            return Ok(true);
        }
        let entry = self.history.find_entry(oid)?;
        Ok(entry.is_some_and(|(index, entry)| {
            index < self.segment_count
                && self.kinds.contains(&entry.header.kind)
                && !self.omissions.has_entry(&entry)
        }))
    }

    fn is_at_receiver(&self, oid: &ObjectId) -> bool {
        self.omissions.is_at_receiver(oid)
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        let mut entries = self.copied_entries.borrow_mut();
        self.iterate_ranges().try_for_each(|(index, kind)| {
            entries.copy_range(&self.reader, &*self.history, index, kind, output)
        })
    }

    fn find_offset(&self, oid: &ObjectId) -> Result<Option<u64>> {
        self.copied_entries.borrow().find_offset(&*self.history, oid)
    }
}
