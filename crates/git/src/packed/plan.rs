//! Selects and orders the objects of a new pack.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use refquorum_types::{ObjectFormat, ObjectId};
use serde::{Deserialize, Serialize};

use super::commit_walk::CommitWalk;
use super::{PackedHistory, SampleSpacing, SampledCommit};
use crate::object::Hasher;
use crate::{ObjectKind, ObjectReader, OidSet, Result, StoredEntry};

/// Outside the history, a smaller whole tree is not worth a delta.
const MIN_SIMILAR_TREE_SIZE: u64 = 2048;

/// The size of a pack, or a limit of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackSize {
    pub object_count: u64,
    pub byte_count: u64,
}

impl PackSize {
    /// Returns the larger of the two ratios to `limit`.
    pub fn get_fraction(self, limit: Self) -> f64 {
        let count_fraction = self.object_count as f64 / limit.object_count as f64;
        count_fraction.max(self.byte_count as f64 / limit.byte_count as f64)
    }

    /// Returns the object count that no pack with this limit exceeds, even if it must end within a commit.
    pub fn get_max_object_count(self) -> u64 {
        self.object_count.saturating_add(self.object_count / 2)
    }

    pub fn reaches_limit(self, limit: Self) -> bool {
        self.object_count >= limit.object_count || self.byte_count >= limit.byte_count
    }
}

impl std::iter::Sum for PackSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |total, size| Self {
            object_count: total.object_count + size.object_count,
            byte_count: total.byte_count + size.byte_count,
        })
    }
}

pub(super) struct PlannedObject {
    pub(super) entry: StoredEntry,
    /// The base to try if the stored entry is whole, or if its base is unusable.
    pub(super) similar_oid: Option<ObjectId>,
}

/// The distinct objects of a new pack. Those of one kind are written in this order.
#[derive(Default)]
pub struct PackPlan {
    pub(super) objects: Vec<PlannedObject>,
    indexes: HashTable<usize>,
    hasher: RandomState,
    stored_bytes: u64,
    /// For a new segment, the commits from which its sample is selected.
    pub sample_candidates: Vec<SampledCommit>,
}

impl PackPlan {
    /// Orders `entries` by their locations, with each base before its deltas, and pairs the whole versions of each
    /// large directory.
    pub fn from_unordered_entries(reader: &ObjectReader<'_>, mut entries: Vec<StoredEntry>) -> Result<Self> {
        entries.sort_unstable_by_key(|entry| entry.oid);
        let mut order: Vec<_> = (0..entries.len()).collect();
        order.sort_unstable_by_key(|index| (entries[*index].file, entries[*index].offset));
        let (mut plan, mut is_visited, mut chain) = (Self::default(), vec![false; entries.len()], Vec::new());
        plan.objects.reserve_exact(entries.len());
        let mut trees_by_first_name = foldhash::HashMap::default();
        for index in order {
            let mut next_index = Some(index);
            while let Some(index) = next_index.filter(|index| !is_visited[*index]) {
                is_visited[index] = true;
                chain.push(entries[index]);
                let base = entries[index].header.delta.map(|delta| delta.base);
                next_index =
                    base.and_then(|base| entries.binary_search_by_key(&base, |entry| entry.oid).ok());
            }
            while let Some(entry @ StoredEntry { oid, header, .. }) = chain.pop() {
                let mut similar_oid = None;
                if header.kind == ObjectKind::Tree
                    && header.delta.is_none()
                    && header.size >= MIN_SIMILAR_TREE_SIZE
                {
                    let data = reader.resolve_entry(&entry)?.object.data;
                    let first_name = &data[..memchr::memchr(0, &data).unwrap_or(0)];
                    similar_oid = trees_by_first_name.insert((first_name.to_vec(), data.len().ilog2()), oid);
                }
                plan.add_object(entry, similar_oid);
            }
        }
        Ok(plan)
    }

    /// Appends `entry` unless its object is planned. Its delta is kept if its base precedes it.
    pub fn add_entry(&mut self, entry: StoredEntry) {
        if !self.has_object(&entry.oid) {
            self.add_object(entry, None);
        }
    }

    /// Counts the bytes of the stored entries.
    pub fn get_size(&self) -> PackSize {
        PackSize { object_count: self.objects.len() as u64, byte_count: self.stored_bytes }
    }

    pub fn iterate_entries(&self) -> impl Iterator<Item = &StoredEntry> {
        self.objects.iter().map(|object| &object.entry)
    }

    pub fn has_object(&self, oid: &ObjectId) -> bool {
        self.find_index(oid).is_some()
    }

    pub(super) fn find_index(&self, oid: &ObjectId) -> Option<usize> {
        self.indexes.find(self.hasher.hash_one(oid), |index| self.objects[*index].entry.oid == *oid).copied()
    }

    fn add_object(&mut self, entry: StoredEntry, similar_oid: Option<ObjectId>) {
        let index = self.objects.len();
        self.objects.push(PlannedObject { entry, similar_oid });
        self.stored_bytes += entry.header.compressed_size;
        let hash_index = |index: &usize| self.hasher.hash_one(self.objects[*index].entry.oid);
        self.indexes.insert_unique(hash_index(&index), index, hash_index);
    }

    /// Returns an oid that identifies the planned objects, and that no object has.
    fn hash_oids(&self, format: ObjectFormat) -> Result<ObjectId> {
        let mut hasher = Hasher::new(format);
        hasher.update(b"partial segment\0");
        self.iterate_entries().for_each(|entry| hasher.update(entry.oid.as_slice()));
        hasher.finish_hash()
    }
}

/// The tip and the objects of a new segment.
pub struct SegmentPlan {
    pub tip: ObjectId,
    pub plan: PackPlan,
    /// See [`super::Segment::tip`]. The next segment continues this one.
    pub is_partial: bool,
}

/// The commits that a tip reaches and that no segment has.
pub struct UnpackedCommits {
    /// The first segments, whose tips the tip reaches. The others do not count as history.
    pub segment_count: usize,
    /// Each commit follows its parents. The flag marks one that can end a segment, because it reaches all earlier
    /// ones and the tip of the last segment.
    commits: VecDeque<(ObjectId, bool)>,
    /// The remaining objects of the first commit, if a partial segment has some.
    walk: Option<CommitWalk>,
    /// Set if the last planned segment is partial. The next one then ends at the first possible commit.
    follows_partial_segment: bool,
}

impl UnpackedCommits {
    pub fn list_commits(
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        tip: ObjectId,
    ) -> Result<Self> {
        let mut segment_count = history.get_segments().len();
        loop {
            let result = Self::walk_commits(reader, history, segment_count, tip)?;
            if result.segment_count == segment_count {
                return Ok(result);
            }
            segment_count = result.segment_count;
        }
    }

    /// Like [`Self::list_commits`], but returns `None` without a walk in the segments unless `tip` reaches all of them.
    pub fn list_following_commits(
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        tip: ObjectId,
    ) -> Result<Option<Self>> {
        let segment_count = history.get_segments().len();
        let result = Self::walk_commits(reader, history, segment_count, tip)?;
        Ok((result.segment_count == segment_count).then_some(result))
    }

    /// Returns the `segment_count` of [`Self::list_commits`]. It reads no commit of the first segment.
    pub fn count_reached_segments(
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        tip: ObjectId,
    ) -> Result<usize> {
        let mut segment_count = history.get_segments().len();
        while segment_count > 0 {
            match Self::walk_commits(reader, history, segment_count, tip)?.segment_count {
                reached_count if reached_count == segment_count => break,
                reached_count => segment_count = reached_count,
            }
        }
        Ok(segment_count)
    }

    /// Stops at the first `segment_count` segments. If `tip` does not reach the tip of the last, the result has only
    /// a lower `segment_count` to try.
    fn walk_commits(
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        segment_count: usize,
        tip: ObjectId,
    ) -> Result<Self> {
        let mut result =
            Self { segment_count: 0, commits: VecDeque::new(), walk: None, follows_partial_segment: false };
        let (mut visited_oids, mut stack) = (OidSet::default(), vec![(tip, true, false)]);
        while let Some((oid, is_first_parent_ancestor, is_expanded)) = stack.pop() {
            if is_expanded {
                result
                    .commits
                    .push_back((oid, is_first_parent_ancestor && result.segment_count == segment_count));
            } else if !visited_oids.insert(oid) {
                continue;
            } else if let Some((index, _)) =
                history.find_entry(&oid)?.filter(|(index, _)| *index < segment_count)
            {
                let is_segment_tip = history.get_segments()[index].tip == oid;
                result.segment_count = result.segment_count.max(index + usize::from(is_segment_tip));
            } else {
                stack.push((oid, is_first_parent_ancestor, true));
                let parents =
                    reader.load_commit(&oid, |commit| commit.parents)?.into_iter().enumerate().rev();
                stack.extend(
                    parents.map(|(index, parent)| (parent, is_first_parent_ancestor && index == 0, false)),
                );
            }
        }
        Ok(result)
    }

    pub fn count_commits(&self) -> usize {
        self.commits.len()
    }

    /// Returns the first remaining commit that can end a segment. It is the tip that follows a partial segment.
    pub fn find_next_tip(&self) -> Option<ObjectId> {
        self.commits.iter().find(|(_, can_end_segment)| *can_end_segment).map(|(commit, _)| *commit)
    }

    /// Removes the oldest commits until their objects reach `limit` and a segment can end. If none can before
    /// [`PackSize::get_max_object_count`], the segment is partial. `history` has the first `segment_count` segments and
    /// the results of earlier calls.
    pub fn plan_segment(
        &mut self,
        reader: &ObjectReader<'_>,
        history: &dyn PackedHistory,
        limit: PackSize,
    ) -> Result<Option<SegmentPlan>> {
        let (mut plan, ends_early) = (PackPlan::default(), std::mem::take(&mut self.follows_partial_segment));
        let segments = history.get_segments().iter();
        let mut position =
            segments.map(|segment| segment.ranges.get_range(ObjectKind::Commit).object_count).sum();
        while let Some(&(commit, can_end_segment)) = self.commits.front() {
            if plan.get_size().object_count >= limit.get_max_object_count() {
                self.follows_partial_segment = true;
                let tip = plan.hash_oids(reader.get_object_format())?;
                return Ok(Some(SegmentPlan { tip, plan, is_partial: true }));
            }
            let walk = match &mut self.walk {
                Some(walk) => walk,
                None => self.walk.insert(CommitWalk::start_walk(reader, &commit)?),
            };
            let is_added = |oid: &ObjectId| Ok(plan.has_object(oid) || history.find_entry(oid)?.is_some());
            if let Some((entry, previous_oid)) = walk.find_next_object(reader, is_added)? {
                plan.add_object(entry, previous_oid);
                continue;
            }
            plan.add_object(reader.get_entry(&commit)?, None);
            self.commits.pop_front();
            self.walk = None;
            // A commit of a merged branch does not reach all earlier ones, so it only fills a gap.
            let ends_gap = |last: &SampledCommit| position >= last.position + SampleSpacing::STORED.min_gap;
            if can_end_segment || plan.sample_candidates.last().is_none_or(ends_gap) {
                plan.sample_candidates.push(SampledCommit { position, oid: commit });
            }
            position += 1;
            if can_end_segment
                && (ends_early || self.commits.is_empty() || plan.get_size().reaches_limit(limit))
            {
                return Ok(Some(SegmentPlan { tip: commit, plan, is_partial: false }));
            }
        }
        Ok(None)
    }
}
