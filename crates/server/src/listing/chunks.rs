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

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::io::Read;
    use std::ops::Bound;

    use futures_util::FutureExt;
    use http_body_util::BodyExt;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use refquorum_types::ObjectId;

    use super::super::segments::join_segments;
    use super::*;

    type Refs = BTreeMap<RefName, RefTarget>;

    impl SortedRefs for Refs {
        fn iterate_from<'a>(&'a self, start: &str) -> impl Iterator<Item = (&'a RefName, RefTarget)> {
            self.range::<str, _>((Bound::Included(start), Bound::Unbounded))
                .map(|(name, target)| (name, *target))
        }

        fn iterate_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a RefName> {
            let names = self.keys().chain(other.keys()).filter(|name| self.get(*name) != other.get(*name));
            names.collect::<BTreeSet<_>>().into_iter()
        }
    }

    /// Writes or deletes a run of names, in the listed directory or beside it.
    fn change_refs(refs: &mut Refs, rng: &mut StdRng) {
        let (directory, is_deletion) =
            (["a", "b", "b", "b", "c"][rng.random_range(0..5)], rng.random_bool(0.5));
        let start = rng.random_range(0..1200usize).saturating_sub(200);
        for number in (start..1000).take([1, 1, 40, 300, 1000][rng.random_range(0..5)]) {
            let name = RefName::from_trusted(&format!("refs/{directory}/{number:04}"));
            let oid = ObjectId::from_bytes_or_panic(&rng.random::<[u8; 20]>());
            match is_deletion {
                true => refs.remove(&name),
                false => refs.insert(name, RefTarget { oid, peeled: (number % 7 == 0).then_some(oid) }),
            };
        }
    }

    #[test]
    fn encodes_exactly_the_last_snapshot() {
        for (seed, encoding) in [(1, Encoding::Identity), (2, Encoding::Gzip)] {
            let key = ListingKey { prefix: "refs/b/".into(), format: LineFormat::PeeledV0, encoding };
            let (mut listing, mut rng) = (ChunkedListing::new(key.clone()), StdRng::seed_from_u64(seed));
            let mut refs = Refs::new();
            for step in 0..400 {
                (0..rng.random_range(1..4)).for_each(|_| change_refs(&mut refs, &mut rng));
                listing.update_listing(&refs);
                let mut expected = vec![b'x'; if step % 50 == 0 { 70_000 } else { step % 2 }];
                let mut segments = vec![Segment::store_bytes(encoding, expected.clone())];
                segments.extend(listing.iterate_segments().cloned());
                for (name, target) in
                    refs.iter().filter(|(name, _)| name.as_str().starts_with("refs/b/")).skip(1)
                {
                    key.format.encode_ref(&mut expected, name.as_str(), target);
                }
                let body = join_segments(encoding, segments, None)
                    .collect()
                    .now_or_never()
                    .unwrap()
                    .unwrap()
                    .to_bytes();
                let mut actual = Vec::new();
                match encoding {
                    Encoding::Identity => actual.extend(body),
                    Encoding::Gzip => {
                        flate2::read::GzDecoder::new(&body[..]).read_to_end(&mut actual).unwrap();
                    }
                }
                assert!(actual == expected, "seed={seed}, step={step}");
                assert!(
                    listing.chunks.len() <= 1 + refs.len() / (CHUNK_REF_COUNT / 4),
                    "seed={seed}, step={step}"
                );
            }
        }
    }
}
