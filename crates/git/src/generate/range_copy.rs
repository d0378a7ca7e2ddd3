//! Copies the ranges of segments into one pack, in which every delta against an entry of that pack is an offset delta.
//!
//! A segment names a base in an earlier one by its oid. Some clients resolve such a ref delta only against objects
//! outside the pack. An offset is shorter than an oid, so the distances of the other deltas change too.

use std::io;

use foldhash::{HashMap, HashSet};
use refquorum_types::ObjectId;
use xxhash_rust::xxh3::xxh3_64;

use super::entries::load_whole_entry;
use super::omissions::Omissions;
use super::writer::PackOutput;
use crate::memory::PeakSize;
use crate::pack::{EntryType, read_entry_header};
use crate::packed::PackedHistory;
use crate::{Delta, ObjectKind, ObjectReader, Result, StoredEntry};

/// Longer than the header of any entry.
const MAX_HEADER_LENGTH: u64 = 48;
/// The [`EntryLocation::output_start`] of an entry that the pack omits.
const OMITTED: u64 = u64::MAX;
/// The memory of an item of each hash table, with its spare capacity.
const BYTES_PER_HASH: usize = 20;
const BYTES_PER_REENCODING: usize = 2 * size_of::<((usize, u64), Reencoding)>();

struct EntryLocation {
    /// The end of the entry in its segment.
    stored_end: u64,
    /// Its start in the output, or 0 until it is written.
    output_start: u64,
}

/// How to write a delta whose base is omitted.
enum Reencoding {
    RefDelta { base: ObjectId },
    Whole { oid: ObjectId },
}

#[derive(Default)]
pub(super) struct CopiedEntries {
    /// The entries in the copied ranges of each segment, in their stored order.
    locations: Vec<Vec<EntryLocation>>,
    /// By segment index and [`EntryLocation::stored_end`].
    reencodings: HashMap<(usize, u64), Reencoding>,
    /// Excludes the omitted entries.
    pub(super) entry_count: usize,
}

fn get_stored_end(entry: &StoredEntry) -> u64 {
    entry.offset + entry.header.compressed_size
}

impl CopiedEntries {
    /// Lists the entries of `kinds` in the first `segment_count` segments.
    pub(super) fn list_entries(
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        segment_count: usize,
        kinds: &[ObjectKind],
        omissions: &Omissions,
        output: &mut PackOutput<'_>,
    ) -> Result<Self> {
        let (mut copied, peak_size) = (Self::default(), PeakSize::default());
        // The omitted objects that the receiver lacks. A collision only makes one more entry whole.
        let mut absent_hashes = HashSet::default();
        for (segment_index, segment) in history.get_segments()[..segment_count].iter().enumerate() {
            let entry_count: usize =
                kinds.iter().map(|kind| segment.ranges.get_range(*kind).object_count as usize).sum();
            reader.charge_bytes(size_of::<EntryLocation>() * entry_count)?;
            let (mut locations, mut blob_deltas) = (Vec::with_capacity(entry_count), Vec::new());
            history.visit_entries(segment_index, &mut |entry| {
                if !kinds.contains(&entry.header.kind) {
                    return output.keep_alive();
                }
                let (stored_end, is_omitted) = (get_stored_end(entry), omissions.has_entry(entry));
                locations
                    .push(EntryLocation { stored_end, output_start: if is_omitted { OMITTED } else { 0 } });
                copied.entry_count += usize::from(!is_omitted);
                match (omissions, entry.header.delta) {
                    (Omissions::LargeBlobs(_), _) if is_omitted => {
                        absent_hashes.insert(xxh3_64(entry.oid.as_bytes()));
                    }
                    (Omissions::LargeBlobs(_), Some(delta)) if entry.header.kind == ObjectKind::Blob => {
                        blob_deltas.push((xxh3_64(delta.base.as_bytes()), stored_end, entry.oid));
                    }
                    (_, Some(Delta { base, .. })) if !is_omitted && omissions.is_at_receiver(&base) => {
                        reader.charge_bytes(BYTES_PER_REENCODING)?;
                        copied.reencodings.insert((segment_index, stored_end), Reencoding::RefDelta { base });
                    }
                    _ => return output.keep_alive(),
                }
                let size = BYTES_PER_HASH * absent_hashes.len() + 2 * size_of_val(&blob_deltas[..]);
                reader.charge_bytes(peak_size.record_size(size))?;
                output.keep_alive()
            })?;
            for (_, stored_end, oid) in
                blob_deltas.into_iter().filter(|(hash, ..)| absent_hashes.contains(hash))
            {
                reader.charge_bytes(BYTES_PER_REENCODING)?;
                copied.reencodings.insert((segment_index, stored_end), Reencoding::Whole { oid });
            }
            locations.sort_unstable_by_key(|location| location.stored_end);
            copied.locations.push(locations);
        }
        Ok(copied)
    }

    /// Returns the offset of `oid` in the output, if it has been written.
    pub(super) fn find_offset(&self, history: &dyn PackedHistory, oid: &ObjectId) -> Result<Option<u64>> {
        let Some((segment_index, entry)) = history.find_entry(oid)? else { return Ok(None) };
        let (locations, stored_end) = (self.locations.get(segment_index), get_stored_end(&entry));
        Ok(locations.and_then(|locations| {
            let index = locations.binary_search_by_key(&stored_end, |location| location.stored_end).ok()?;
            Some(locations[index].output_start).filter(|start| ![0, OMITTED].contains(start))
        }))
    }

    /// Returns the index of the entry that has the byte at `stored_offset`.
    fn find_index(&self, segment_index: usize, stored_offset: u64) -> usize {
        self.locations[segment_index].partition_point(|location| location.stored_end <= stored_offset)
    }

    /// Writes one range. Those of the same `kind` in the earlier segments must have been written.
    pub(super) fn copy_range(
        &mut self,
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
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
        let (mut head, mut copies_stream) = (Vec::new(), false);
        history.copy_range(segment_index, kind, &mut |mut chunk| {
            while !chunk.is_empty() {
                let entry_end = self.locations[segment_index].get(index).ok_or_else(build_error)?.stored_end;
                let head_end = entry_end.min(entry_start + MAX_HEADER_LENGTH);
                let part_end = if position < head_end { head_end } else { entry_end };
                let part;
                (part, chunk) = chunk.split_at((part_end - position).min(chunk.len() as u64) as usize);
                position += part.len() as u64;
                if position <= head_end {
                    head.extend_from_slice(part);
                } else if copies_stream {
                    output.write_bytes(part)?;
                }
                if position == head_end {
                    let location = (segment_index, index);
                    copies_stream =
                        self.start_entry(reader, history, location, entry_start, &head, output)?;
                    head.clear();
                }
                if position == entry_end {
                    (index, entry_start) = (index + 1, position);
                }
            }
            output.keep_alive()
        })
    }

    /// Writes the start of the entry at `stored_start`, whose first bytes are `head`. Returns whether the remainder of
    /// its stored stream must follow.
    fn start_entry(
        &mut self,
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        (segment_index, index): (usize, usize),
        stored_start: u64,
        mut head: &[u8],
        output: &mut PackOutput<'_>,
    ) -> Result<bool> {
        let location = &mut self.locations[segment_index][index];
        if location.output_start == OMITTED {
            return output.keep_alive().map(|()| false);
        }
        let output_start = output.get_offset();
        location.output_start = output_start;
        let create_delta = |base_start| EntryType::OffsetDelta { distance: output_start - base_start };
        let (stored_type, size) = read_entry_header(&mut head, reader.get_object_format())?;
        let entry_type = match (self.reencodings.get(&(segment_index, location.stored_end)), stored_type) {
            (Some(Reencoding::Whole { oid }), _) => {
                // A history has any number of these, and they would evict the entries of small fetches.
                let reader = ObjectReader { caches_entries: false, caches_delta_results: false, ..*reader };
                let entry = load_whole_entry(&reader, oid)?;
                output.write_entry_header(EntryType::Whole(entry.header.kind), entry.header.size);
                output.write_bytes(entry.stream.as_ref().expect("an encoded whole entry has a stream"))?;
                return Ok(false);
            }
            (Some(Reencoding::RefDelta { base }), _) => EntryType::RefDelta { base: *base },
            (None, EntryType::Whole(_)) => stored_type,
            (None, EntryType::RefDelta { base }) => {
                self.find_offset(history, &base)?.map_or(stored_type, create_delta)
            }
            (None, EntryType::OffsetDelta { distance }) => {
                let base_index = self.find_index(segment_index, stored_start.saturating_sub(distance));
                create_delta(self.locations[segment_index][base_index].output_start)
            }
        };
        output.write_entry_header(entry_type, size);
        output.write_bytes(head).map(|()| true)
    }
}
