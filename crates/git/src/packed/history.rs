//! The history of the default branch as a chain of packs.

use std::io;
use std::ops::Range;

use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use super::SampledCommit;
use crate::{ObjectKind, Result, StoredEntry};

/// The entries of one kind in a pack file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRange {
    pub object_count: u64,
    pub bytes: Range<u64>,
}

/// The ranges of the commits, trees, blobs and tags of a pack file, in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackRanges(pub [EntryRange; 4]);

impl PackRanges {
    pub fn get_range(&self, kind: ObjectKind) -> &EntryRange {
        &self.0[kind as usize]
    }

    pub fn count_objects(&self) -> u64 {
        self.0.iter().map(|range| range.object_count).sum()
    }
}

/// A pack of exactly the objects that `tip` reaches and the tip of the previous segment, an ancestor, does not.
///
/// Each commit follows its parents. A delta is an offset delta within its range, or a ref delta against an object of
/// the same kind in an earlier segment. No chain is deeper than [`crate::MAX_DELTA_DEPTH`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// No other segment of any repository of the store has this id.
    pub id: u64,
    /// The tip of a partial segment is the oid of no object, so nothing reaches it. Such a segment is closed under
    /// links, and has a part of what the next commit among the tips adds.
    pub tip: ObjectId,
    pub ranges: PackRanges,
    /// Oldest first, and ending with `tip` unless the segment is partial.
    pub commit_sample: Vec<SampledCommit>,
}

/// A snapshot of the segments. Their ranges stay readable until it is dropped, but it pins no object.
/// After a forced update, the default branch may not reach the last tips.
pub trait PackedHistory: Send + Sync {
    /// Returns the segments, oldest first.
    fn get_segments(&self) -> &[Segment];

    /// Returns the index of the segment that has `oid`, and its entry there.
    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<(usize, StoredEntry)>>;

    /// Passes each entry of one segment to `visit_entry`, in any order.
    fn visit_entries(
        &self,
        segment_index: usize,
        visit_entry: &mut dyn FnMut(&StoredEntry) -> Result<()>,
    ) -> Result<()>;

    /// Passes the pack entries of one range to `consume_chunk`. Each chunk has passed its checksum.
    fn copy_range(
        &self,
        segment_index: usize,
        kind: ObjectKind,
        consume_chunk: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()>;
}
