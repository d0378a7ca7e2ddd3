//! Starts a clone or a fetch with copies from the segments. See `journal/commit-graph.md`.
//!
//! Within a range, the objects that each commit adds are adjacent, and follow their delta bases. So the objects of a
//! run of commits are one span of bytes per kind, and each base is in an earlier span or at the receiver.

use std::ops::Range;
use std::sync::Arc;

use refquorum_types::{ObjectFormat, ObjectId};

use super::writer::PackOutput;
use super::{Holder, PackPrefix, PackSpecification};
use crate::graph::{CommitGraph, PackedCommits};
use crate::pack::{EntryType, read_entry_header};
use crate::packed::{Boundary, GraphReader, PackedHistory};
use crate::{Error, ObjectKind, ObjectReader, Result};

/// Generating an object costs as much as scanning this many entries of a segment's index.
const SCANNED_ENTRIES_PER_OBJECT: u64 = 2048;

/// The selected part of one segment.
struct SegmentPart {
    index: usize,
    /// Ascending.
    spans: Vec<Range<Boundary>>,
    /// Whether the part is a prefix of each range, so that its offset deltas stay valid.
    is_verbatim: bool,
    /// Otherwise its entries, by ascending offset.
    entries: Vec<SpanEntry>,
}

struct SpanEntry {
    stream: Range<u64>,
    base: Option<ObjectId>,
}

impl SegmentPart {
    fn iterate_bytes(&self, kind: ObjectKind) -> impl Iterator<Item = Range<u64>> {
        self.spans.iter().map(move |span| span.start.offsets[kind as usize]..span.end.offsets[kind as usize])
    }

    fn count_objects(&self, kinds: &[ObjectKind]) -> u64 {
        let count_span = |span: &Range<Boundary>| -> u64 {
            kinds.iter().map(|kind| span.end.counts[*kind as usize] - span.start.counts[*kind as usize]).sum()
        };
        self.spans.iter().map(count_span).sum()
    }

    fn has_offset(&self, kind: ObjectKind, offset: u64) -> bool {
        let index = self.spans.partition_point(|span| span.end.offsets[kind as usize] <= offset);
        self.spans.get(index).is_some_and(|span| span.start.offsets[kind as usize] <= offset)
    }
}

/// The objects of `kinds` that some runs of commits add to the segments.
pub(super) struct HistoryPrefix {
    history: Arc<dyn PackedHistory>,
    format: ObjectFormat,
    kinds: Vec<ObjectKind>,
    runs: PackedCommits,
    /// Not empty.
    parts: Vec<SegmentPart>,
}

impl HistoryPrefix {
    /// Takes `runs`, unless the receiver cannot use the stored entries or generating its few objects costs less.
    pub(super) fn from_runs(
        reader: &ObjectReader<'_>,
        graph: &mut CommitGraph<'_>,
        runs: &mut PackedCommits,
        specification: &PackSpecification,
    ) -> Result<Option<Self>> {
        let options = &specification.options;
        let accepts_entries =
            options.use_offset_deltas && (options.use_thin_pack || specification.haves.is_empty());
        let kinds =
            (accepts_entries && !runs.is_empty()).then(|| options.filter.list_whole_kinds()).flatten();
        let Some(kinds) = kinds else { return Ok(None) };
        let stored = graph.open_stored_graph()?.expect("only the stored graph has runs");
        let mut parts = Vec::<SegmentPart>::new();
        for run in runs.iter() {
            for index in stored.find_segment(run.start)..=stored.find_segment(run.end - 1) {
                let positions = stored.get_positions(index);
                let span = stored.read_boundary(index, run.start.max(positions.start))?
                    ..stored.read_boundary(index, run.end.min(positions.end))?;
                match parts.last_mut().filter(|part| part.index == index) {
                    Some(part) => {
                        part.spans.push(span);
                        part.is_verbatim = false;
                    }
                    None => {
                        let is_verbatim = run.start <= positions.start;
                        parts.push(SegmentPart {
                            index,
                            spans: vec![span],
                            is_verbatim,
                            entries: Vec::new(),
                        });
                    }
                }
            }
        }
        let mut prefix = Self {
            history: stored.history.clone(),
            format: reader.get_object_format(),
            kinds,
            runs: Vec::new(),
            parts,
        };
        let scanned_parts = prefix.parts.iter().filter(|part| !part.is_verbatim);
        let scanned_count: u64 =
            scanned_parts.map(|part| prefix.history.get_segments()[part.index].ranges.count_objects()).sum();
        if scanned_count > prefix.count_objects() as u64 * SCANNED_ENTRIES_PER_OBJECT {
            return Ok(None);
        }
        prefix.runs = std::mem::take(runs);
        prefix.load_entries(reader).map(|()| Some(prefix))
    }

    fn load_entries(&mut self, reader: &ObjectReader<'_>) -> Result<()> {
        for part in self.parts.iter_mut().filter(|part| !part.is_verbatim) {
            let object_count = part.count_objects(&self.kinds) as usize;
            reader.charge_bytes(object_count * (size_of::<SpanEntry>() + size_of::<(u64, u64)>()))?;
            let mut entries = Vec::with_capacity(object_count);
            let spans: Vec<_> = self.kinds.iter().flat_map(|kind| part.iterate_bytes(*kind)).collect();
            self.history.visit_entries(part.index, &spans, &mut |entry| {
                let stream = entry.offset..entry.offset + entry.header.compressed_size;
                entries.push(SpanEntry { stream, base: entry.header.delta.map(|delta| delta.base) });
            })?;
            entries.sort_unstable_by_key(|entry| entry.stream.start);
            part.entries = entries;
        }
        Ok(())
    }

    /// Copies the spans of `kind` with new entry headers, because bytes before and between them are left out.
    fn rewrite_entries(
        &self,
        part: &SegmentPart,
        kind: ObjectKind,
        output: &mut PackOutput<'_>,
    ) -> Result<()> {
        // The start of each written entry in the segment and in the output.
        let (mut starts, mut header) = (Vec::<(u64, u64)>::new(), Vec::new());
        for bytes in part.iterate_bytes(kind) {
            let first_index = part.entries.partition_point(|entry| entry.stream.start < bytes.start);
            let (mut entries, mut offset) = (&part.entries[first_index..], bytes.start);
            self.history.copy_range(part.index, bytes, &mut |mut chunk| {
                while !chunk.is_empty() {
                    let SpanEntry { stream, base } = entries.first().ok_or_else(create_mismatch_error)?;
                    let end = if offset < stream.start { stream.start } else { stream.end };
                    let data =
                        chunk.split_off(..chunk.len().min((end - offset) as usize)).unwrap_or_default();
                    offset += data.len() as u64;
                    if offset > stream.start {
                        output.write_bytes(data)?;
                        entries = &entries[usize::from(offset == stream.end)..];
                        continue;
                    }
                    header.extend_from_slice(data);
                    if offset == stream.start {
                        let start = offset - header.len() as u64;
                        let (mut entry_type, size) = read_entry_header(&mut &header[..], self.format)?;
                        if let EntryType::OffsetDelta { distance } = entry_type {
                            entry_type = match starts.binary_search_by_key(&(start - distance), |pair| pair.0)
                            {
                                Ok(index) => {
                                    EntryType::OffsetDelta { distance: output.get_offset() - starts[index].1 }
                                }
                                Err(_) => {
                                    EntryType::RefDelta { base: base.ok_or_else(create_mismatch_error)? }
                                }
                            };
                        }
                        starts.push((start, output.get_offset()));
                        output.write_entry_header(entry_type, size);
                        header.clear();
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

fn create_mismatch_error() -> Error {
    std::io::Error::other("the index of a segment does not match its pack").into()
}

impl PackPrefix for HistoryPrefix {
    fn count_objects(&self) -> usize {
        self.parts.iter().map(|part| part.count_objects(&self.kinds) as usize).sum()
    }

    fn count_copied_bytes(&self) -> u64 {
        let spans =
            self.kinds.iter().flat_map(|kind| self.parts.iter().flat_map(|part| part.iterate_bytes(*kind)));
        spans.map(|bytes| bytes.end - bytes.start).sum()
    }

    fn find_object(&self, oid: &ObjectId) -> Result<Option<Holder>> {
        let found =
            self.history.find_entry(oid)?.filter(|(_, entry)| self.kinds.contains(&entry.header.kind));
        let Some((index, entry)) = found else { return Ok(None) };
        let (kind, last_part) = (entry.header.kind, &self.parts[self.parts.len() - 1]);
        let end = (last_part.index, last_part.spans[last_part.spans.len() - 1].end.offsets[kind as usize]);
        let part = self.parts.binary_search_by_key(&index, |part| part.index);
        let is_sent = part.is_ok_and(|part_index| self.parts[part_index].has_offset(kind, entry.offset));
        Ok(((index, entry.offset) < end).then_some(if is_sent { Holder::Pack } else { Holder::Receiver }))
    }

    fn visit_commits(&self, visit_commit: &mut dyn FnMut(ObjectId)) -> Result<()> {
        let mut graph = GraphReader::new(&*self.history, self.format);
        for position in self.runs.iter().cloned().flatten() {
            visit_commit(graph.read_commit(position)?.0.oid);
        }
        Ok(())
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        for (kind, part) in
            self.kinds.iter().flat_map(|kind| self.parts.iter().map(move |part| (*kind, part)))
        {
            if !part.is_verbatim {
                self.rewrite_entries(part, kind, output)?;
                continue;
            }
            for bytes in part.iterate_bytes(kind) {
                self.history.copy_range(part.index, bytes, &mut |chunk| output.write_bytes(chunk))?;
            }
        }
        Ok(())
    }
}
