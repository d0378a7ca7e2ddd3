//! Copies the ranges of segments into one pack, in which every delta is an offset delta.
//!
//! A segment names a base in an earlier one by its oid. Some clients resolve such a ref delta only against objects
//! outside the pack. An offset is shorter than an oid, so the distances of the other deltas change too.

use std::io;

use refquorum_types::{ObjectFormat, ObjectId};

use super::writer::PackOutput;
use crate::pack::{EntryType, read_entry_header};
use crate::packed::PackedHistory;
use crate::{ObjectKind, Result};

/// Longer than the header of any entry.
const MAX_HEADER_LENGTH: u64 = 48;

pub(super) struct EntryLocation {
    /// The end of the entry in its segment.
    stored_end: u64,
    /// Its start in the output, or 0 until it is written.
    output_start: u64,
}

/// The copied entries of each segment, in their stored order.
pub(super) struct CopiedEntries(Vec<Vec<EntryLocation>>);

impl CopiedEntries {
    /// Writes the entries of `kinds` in the first `segment_count` segments.
    pub(super) fn copy_ranges(
        history: &dyn PackedHistory,
        format: ObjectFormat,
        segment_count: usize,
        kinds: &[ObjectKind],
        output: &mut PackOutput<'_>,
    ) -> Result<Self> {
        let mut copied = Self(Vec::new());
        for (segment_index, segment) in history.get_segments()[..segment_count].iter().enumerate() {
            let entry_count: u64 =
                kinds.iter().map(|kind| segment.ranges.get_range(*kind).object_count).sum();
            let mut locations = Vec::with_capacity(entry_count as usize);
            history.visit_entries(segment_index, &mut |entry| {
                if kinds.contains(&entry.header.kind) {
                    let stored_end = entry.offset + entry.header.compressed_size;
                    locations.push(EntryLocation { stored_end, output_start: 0 });
                }
                output.keep_alive()
            })?;
            locations.sort_unstable_by_key(|location| location.stored_end);
            copied.0.push(locations);
        }
        for kind in kinds {
            (0..segment_count)
                .try_for_each(|index| copied.copy_range(history, format, index, *kind, output))?;
        }
        Ok(copied)
    }

    /// Returns the offset of `oid` in the output, if it has been written.
    pub(super) fn find_offset(&self, history: &dyn PackedHistory, oid: &ObjectId) -> Result<Option<u64>> {
        let Some((segment_index, entry)) = history.find_entry(oid)? else { return Ok(None) };
        let (locations, stored_end) =
            (self.0.get(segment_index), entry.offset + entry.header.compressed_size);
        Ok(locations.and_then(|locations| {
            let index = locations.binary_search_by_key(&stored_end, |location| location.stored_end).ok()?;
            Some(locations[index].output_start).filter(|start| *start != 0)
        }))
    }

    /// Returns the index of the entry that has the byte at `stored_offset`.
    fn find_index(&self, segment_index: usize, stored_offset: u64) -> usize {
        self.0[segment_index].partition_point(|location| location.stored_end <= stored_offset)
    }

    fn copy_range(
        &mut self,
        history: &dyn PackedHistory,
        format: ObjectFormat,
        segment_index: usize,
        kind: ObjectKind,
        output: &mut PackOutput<'_>,
    ) -> Result<()> {
        let segment = &history.get_segments()[segment_index];
        let build_error =
            || io::Error::other(format!("the index of segment {} does not match its pack", segment.id));
        let mut position = segment.ranges.get_range(kind).bytes.start;
        let (mut index, mut entry_start) = (self.find_index(segment_index, position), position);
        // The first bytes of the current entry, until they include its header.
        let mut head = Vec::new();
        history.copy_range(segment_index, kind, &mut |mut chunk| {
            while !chunk.is_empty() {
                let entry_end = self.0[segment_index].get(index).ok_or_else(build_error)?.stored_end;
                let head_end = entry_end.min(entry_start + MAX_HEADER_LENGTH);
                let part_end = if position < head_end { head_end } else { entry_end };
                let part;
                (part, chunk) = chunk.split_at((part_end - position).min(chunk.len() as u64) as usize);
                position += part.len() as u64;
                if position > head_end {
                    output.write_bytes(part)?;
                } else {
                    head.extend_from_slice(part);
                }
                if position == head_end {
                    let (mut remainder, output_start) = (&head[..], output.get_offset());
                    let (entry_type, size) = read_entry_header(&mut remainder, format)?;
                    let base_start = match entry_type {
                        EntryType::Whole(_) => None,
                        EntryType::RefDelta { base } => self.find_offset(history, &base)?,
                        EntryType::OffsetDelta { distance } => {
                            let base_index =
                                self.find_index(segment_index, entry_start.saturating_sub(distance));
                            Some(self.0[segment_index][base_index].output_start)
                        }
                    };
                    let offset_delta =
                        base_start.map(|start| EntryType::OffsetDelta { distance: output_start - start });
                    output.write_entry_header(offset_delta.unwrap_or(entry_type), size);
                    output.write_bytes(remainder)?;
                    self.0[segment_index][index].output_start = output_start;
                    head.clear();
                }
                if position == entry_end {
                    (index, entry_start) = (index + 1, position);
                }
            }
            Ok(())
        })
    }
}
