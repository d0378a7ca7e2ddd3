//! The encoded refs of one prefix, in chunks that follow the changes between snapshots.

use std::sync::Arc;

use refquorum_cluster::RefSnapshot;
use refquorum_types::{RefName, RefTarget};

use super::LineFormat;
use super::segments::{Encoding, Segment};

/// A new chunk has this many refs. A changed one is split from twice that, and merged below a quarter.
const CHUNK_REF_COUNT: usize = 128;

/// The view of a snapshot that a listing needs.
pub(super) trait SortedRefs: Clone {
    fn iterate_from<'a>(&'a self, start: &str) -> impl Iterator<Item = (&'a RefName, RefTarget)>;
    /// Iterates in byte order over a superset of the names whose refs differ in `other`.
    fn iterate_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a RefName>;
}

impl SortedRefs for RefSnapshot {
    fn iterate_from<'a>(&'a self, start: &str) -> impl Iterator<Item = (&'a RefName, RefTarget)> {
        RefSnapshot::iterate_from(self, start)
    }

    fn iterate_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a RefName> {
        RefSnapshot::iterate_differences(self, other)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ListingKey {
    pub prefix: Arc<str>,
    pub format: LineFormat,
    pub encoding: Encoding,
}

/// Holds the refs from `start` to the `start` of the next chunk.
struct Chunk {
    start: Arc<str>,
    segment: Segment,
}

/// The first ref is left out, because most formats encode it differently. It is in the range of the first
/// chunk, since only the last chunk can have an empty range.
pub(super) struct ChunkedListing<S> {
    key: ListingKey,
    /// What the chunks encode. `None` until the first update.
    snapshot: Option<S>,
    /// Never empty. The first starts at the prefix.
    chunks: Vec<Chunk>,
}

impl<S: SortedRefs> ChunkedListing<S> {
    pub fn new(key: ListingKey) -> Self {
        let chunk =
            Chunk { start: key.prefix.clone(), segment: Segment::store_bytes(key.encoding, Vec::new()) };
        Self { key, snapshot: None, chunks: vec![chunk] }
    }

    pub fn iterate_segments(&self) -> impl Iterator<Item = &Segment> {
        self.chunks.iter().map(|chunk| &chunk.segment)
    }

    /// Returns the ascending indexes of the chunks that may differ in `snapshot`, or `None` if the listing
    /// is new or finding them takes more than `max_step_count` steps.
    pub fn find_changed_chunks(&self, snapshot: &S, max_step_count: usize) -> Option<Vec<usize>> {
        let mut indexes = Vec::new();
        for (step_index, name) in self.snapshot.as_ref()?.iterate_differences(snapshot).enumerate() {
            if step_index == max_step_count {
                return None;
            } else if name.as_str().starts_with(&*self.key.prefix) {
                indexes.push(self.chunks.partition_point(|chunk| *chunk.start <= *name.as_str()) - 1);
            }
        }
        indexes.dedup();
        Some(indexes)
    }

    /// Makes the listing encode `snapshot`, which may be older than its current one.
    pub fn update_listing(&mut self, snapshot: &S) {
        let indexes = self.find_changed_chunks(snapshot, usize::MAX).unwrap_or_else(|| vec![0]);
        self.replace_chunks(snapshot, &indexes);
    }

    /// `indexes` comes from [`Self::find_changed_chunks`] with the same `snapshot`.
    pub fn replace_chunks(&mut self, snapshot: &S, indexes: &[usize]) {
        // In descending order, a split or a merge moves only chunks that are already current.
        for &index in indexes.iter().rev() {
            self.replace_chunk(snapshot, index);
        }
        self.snapshot = Some(snapshot.clone());
    }

    fn replace_chunk(&mut self, snapshot: &S, index: usize) {
        let start = self.chunks[index].start.clone();
        let (mut refs, mut end_index) = (Vec::new(), index + 1);
        let is_in_prefix = |(name, _): &(&RefName, _)| name.as_str().starts_with(&*self.key.prefix);
        'refs: for (name, target) in snapshot.iterate_from(&start).take_while(is_in_prefix) {
            while self.chunks.get(end_index).is_some_and(|chunk| *chunk.start <= *name.as_str()) {
                if refs.len() >= CHUNK_REF_COUNT / 4 {
                    break 'refs;
                }
                end_index += 1;
            }
            refs.push((name, target));
        }
        if refs.len() < CHUNK_REF_COUNT / 4 {
            end_index = self.chunks.len();
        }
        let chunk_count = (refs.len() / CHUNK_REF_COUNT).max(1);
        let encode_chunk = |number: usize| {
            let refs = &refs[refs.len() * number / chunk_count..refs.len() * (number + 1) / chunk_count];
            let mut content = Vec::with_capacity(refs.len() * 96);
            for (name, target) in refs.iter().skip(usize::from(index + number == 0)) {
                self.key.format.encode_ref(&mut content, name.as_str(), target);
            }
            let start = if number == 0 { start.clone() } else { refs[0].0.as_str().into() };
            Chunk { start, segment: Segment::compress_bytes(self.key.encoding, content) }
        };
        let chunks: Vec<_> = (0..chunk_count).map(encode_chunk).collect();
        self.chunks.splice(index..end_index, chunks);
    }
}
