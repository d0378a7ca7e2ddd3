//! The commit graph of the segments. See `docs/packs.md`.
//!
//! The position of a commit is the number of commits that precede it in all segments. It exceeds those of its parents,
//! so it is a generation number, and it does not change when segments are merged.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut};
use refquorum_types::{ObjectFormat, ObjectId};

use super::{PackRanges, PackedHistory};
use crate::{ObjectKind, StoredEntry};

/// With its checksum, a block has 2 KiB.
pub const GRAPH_BLOCK_SIZE: usize = 2044;
/// The kinds that a segment has, in the order of its ranges.
pub(crate) const SEGMENT_KINDS: [ObjectKind; 3] = [ObjectKind::Commit, ObjectKind::Tree, ObjectKind::Blob];
const OFFSET_SIZE: usize = 5;
/// The flags, the time, two parents, two counts and three offsets.
const FIELDS_SIZE: usize = 1 + 5 * size_of::<u32>() + 3 * OFFSET_SIZE;
const CACHED_BLOCK_COUNT: usize = 16;

pub type GraphBlock = [u8; GRAPH_BLOCK_SIZE];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GraphCommit {
    pub(crate) oid: ObjectId,
    /// It reaches every commit with a lower position.
    pub(crate) is_cut: bool,
    /// `None` if the values do not fit, so that the commit must be read.
    pub(crate) links: Option<GraphLinks>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct GraphLinks {
    pub(crate) time: u32,
    /// The differences to the positions of the parents, and 0 for an absent one.
    pub(crate) parent_distances: [u32; 2],
}

impl GraphLinks {
    pub(super) fn try_new(time: i64, position: u64, parent_positions: &[u64]) -> Option<Self> {
        let mut links = Self { time: time.try_into().ok()?, ..Self::default() };
        for (index, parent_position) in parent_positions.iter().enumerate() {
            *links.parent_distances.get_mut(index)? = (position - parent_position).try_into().ok()?;
        }
        Some(links)
    }
}

/// The point in each range of a segment between the objects that two successive commits add. Indexed by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Boundary {
    /// The entries before it in the range.
    pub(crate) counts: [u64; 3],
    pub(crate) offsets: [u64; 3],
}

impl Boundary {
    fn from_starts(ranges: &PackRanges) -> Self {
        Self { counts: [0; 3], offsets: SEGMENT_KINDS.map(|kind| ranges.get_range(kind).bytes.start) }
    }
}

fn count_records_per_block(format: ObjectFormat) -> usize {
    GRAPH_BLOCK_SIZE / (format.to_hash_kind().len_in_bytes() + FIELDS_SIZE)
}

/// Encodes `commits`, each with the number of objects of each kind that it adds to the written `entries`.
pub(super) fn encode_graph<'a>(
    format: ObjectFormat,
    commits: &[(GraphCommit, [u32; 3])],
    ranges: &PackRanges,
    entries: impl Iterator<Item = &'a StoredEntry> + Clone,
) -> Vec<GraphBlock> {
    let mut entries =
        SEGMENT_KINDS.map(|kind| entries.clone().filter(move |entry| entry.header.kind == kind));
    let mut end = Boundary::from_starts(ranges);
    let encode_block = |commits: &[(GraphCommit, [u32; 3])]| {
        let mut block = [0; GRAPH_BLOCK_SIZE];
        let mut output = &mut block[..];
        for (commit, counts) in commits {
            for (kind, count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
                let last = entries[kind].nth(*count as usize - 1).expect("the counts are those of the plan");
                end.counts[kind] += u64::from(*count);
                end.offsets[kind] = last.offset + last.header.compressed_size;
            }
            let GraphLinks { time, parent_distances } = commit.links.unwrap_or_default();
            output.put_slice(commit.oid.as_bytes());
            output.put_u8(u8::from(commit.is_cut) | u8::from(commit.links.is_some()) << 1);
            [time].into_iter().chain(parent_distances).for_each(|value| output.put_u32(value));
            end.counts[1..].iter().for_each(|count| output.put_u32(*count as u32));
            end.offsets.iter().for_each(|offset| output.put_uint(*offset, OFFSET_SIZE));
        }
        block
    };
    commits.chunks(count_records_per_block(format)).map(encode_block).collect()
}

/// Reads the graph of all segments. Its memory is constant.
pub(crate) struct GraphReader<H> {
    pub(crate) history: H,
    format: ObjectFormat,
    /// The first position of each segment, and then the number of commits.
    starts: Vec<u64>,
    /// Each with its first position, in the slot for its index.
    blocks: [Option<(u64, Box<GraphBlock>)>; CACHED_BLOCK_COUNT],
}

impl<'a, H: std::ops::Deref<Target = dyn PackedHistory + 'a>> GraphReader<H> {
    pub(crate) fn new(history: H, format: ObjectFormat) -> Self {
        let mut starts = vec![0];
        for segment in history.get_segments() {
            starts.push(starts[starts.len() - 1] + segment.ranges.get_range(ObjectKind::Commit).object_count);
        }
        Self { history, format, starts, blocks: Default::default() }
    }

    pub(crate) fn count_commits(&self) -> u64 {
        self.starts[self.starts.len() - 1]
    }

    pub(crate) fn get_positions(&self, segment_index: usize) -> Range<u64> {
        self.starts[segment_index]..self.starts[segment_index + 1]
    }

    pub(crate) fn find_segment(&self, position: u64) -> usize {
        self.starts.partition_point(|start| *start <= position) - 1
    }

    /// Returns `None` unless `oid` is a commit of a segment.
    pub(crate) fn find_position(&mut self, oid: &ObjectId) -> io::Result<Option<u64>> {
        let found = self.history.find_entry(oid)?;
        let Some((index, entry)) = found.filter(|(_, entry)| entry.header.kind == ObjectKind::Commit) else {
            return Ok(None);
        };
        let Range { mut start, mut end } = self.get_positions(index);
        while start < end {
            let middle = start.midpoint(end);
            let (commit, boundary) = self.read_commit(middle)?;
            if commit.oid == *oid {
                return Ok(Some(middle));
            } else if boundary.offsets[ObjectKind::Commit as usize] <= entry.offset {
                start = middle + 1;
            } else {
                end = middle;
            }
        }
        Err(io::Error::other(format!("the commit graph of segment {index} lacks {oid}")))
    }

    /// Returns the commit at `position`, and the boundary after its objects.
    pub(crate) fn read_commit(&mut self, position: u64) -> io::Result<(GraphCommit, Boundary)> {
        let (segment_index, record_count) =
            (self.find_segment(position), count_records_per_block(self.format) as u64);
        let rank = position - self.starts[segment_index];
        let (block_index, first_position) = (rank / record_count, position - rank % record_count);
        let slot = &mut self.blocks[block_index as usize % CACHED_BLOCK_COUNT];
        let block = match slot {
            Some((cached_position, block)) if *cached_position == first_position => block,
            _ => {
                let block = self.history.read_graph_block(segment_index, block_index)?;
                &mut slot.insert((first_position, Box::new(block))).1
            }
        };
        let oid_length = self.format.to_hash_kind().len_in_bytes();
        let (oid, mut input) =
            block[(rank % record_count) as usize * (oid_length + FIELDS_SIZE)..].split_at(oid_length);
        let flags = input.get_u8();
        let links = GraphLinks { time: input.get_u32(), parent_distances: [(); 2].map(|()| input.get_u32()) };
        let counts = [rank + 1, input.get_u32().into(), input.get_u32().into()];
        let commit = GraphCommit {
            oid: ObjectId::from_bytes_or_panic(oid),
            is_cut: flags & 1 != 0,
            links: (flags & 2 != 0).then_some(links),
        };
        Ok((commit, Boundary { counts, offsets: [(); 3].map(|()| input.get_uint(OFFSET_SIZE)) }))
    }

    /// Returns the boundary before `position`, which is in that segment or at its end.
    pub(crate) fn read_boundary(&mut self, segment_index: usize, position: u64) -> io::Result<Boundary> {
        let (positions, ranges) =
            (self.get_positions(segment_index), &self.history.get_segments()[segment_index].ranges);
        if position == positions.start {
            Ok(Boundary::from_starts(ranges))
        } else if position == positions.end {
            let ranges = SEGMENT_KINDS.map(|kind| ranges.get_range(kind));
            let (counts, offsets) =
                (ranges.map(|range| range.object_count), ranges.map(|range| range.bytes.end));
            Ok(Boundary { counts, offsets })
        } else {
            Ok(self.read_commit(position - 1)?.1)
        }
    }
}
