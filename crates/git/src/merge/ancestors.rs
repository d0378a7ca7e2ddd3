//! Finds the commits that a change adds to a moving branch, and those of the branch that may have applied it before,
//! without a walk from the tip for each change.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use refquorum_types::ObjectId;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::budget::{COST_PER_ITEM, MAX_LANDING_COST};
use super::objects::NewObjects;
use super::patch_hashes::{
    ChangedPaths, LineSearch, MAX_INDEXED_ENTRY_COUNT, MAX_REFINED_ENTRY_COUNT, TRUNCATION_KEY,
    has_common_hash,
};
use crate::error::check_limit;
use crate::object::Commit;
use crate::{BYTES_PER_OID, CommitGraph, ObjectKind, OidMap, OidSet, Result};

/// The header `landed-source TREE COMMIT...` records that each `COMMIT` and its ancestors have landed. It is void unless
/// `TREE` is that of its commit, because `git commit --amend` preserves it.
pub(super) const SOURCE_HEADER: &str = "landed-source";
/// A squash names this many of its last commits, because another source may be stacked on any of them. A longer
/// squash names its first commit after them.
pub(super) const MAX_RECORDED_COMMIT_COUNT: usize = 100;
const MAX_LANDED_COMMIT_COUNT: u64 = 10_000;
/// A walk that has not reached the cached commits after this many has probably passed them.
const MAX_SOURCE_WALK_LENGTH: usize = 256;
const MAX_TIP_WALK_LENGTH: usize = 4096;
/// The cache drops its older commits each time its newer ones have reached this size.
const GENERATION_SIZE: usize = 64 << 20;
const BYTES_PER_COMMIT: usize = 4 * BYTES_PER_OID;
const BYTES_PER_KEY: usize = 64;
/// The memory of a further commit under a key that the index has, with the spare capacity of its list.
const BYTES_PER_KEY_USE: usize = 8;
/// The cost of a commit that the index returns.
const COST_PER_CANDIDATE: usize = 128;
/// The cost of a binary search among line hashes.
const COST_PER_HASH: usize = 8;

/// What a landing needs of a commit's headers.
pub(super) struct CommitSummary {
    pub oid: ObjectId,
    pub tree: ObjectId,
    pub parents: SmallVec<[ObjectId; 2]>,
    /// A hash of the author line and the message, which a rebase preserves.
    pub fingerprint: u64,
    /// The commits that a valid [`SOURCE_HEADER`] names, starting with the source of the change.
    pub landed_sources: Vec<ObjectId>,
}

fn parse_landed_sources(commit: &Commit<'_>) -> Option<Vec<ObjectId>> {
    let mut oids =
        str::from_utf8(commit.find_header(SOURCE_HEADER)?).ok()?.split(' ').map(|oid| oid.parse().ok());
    (oids.next()? == Some(commit.tree)).then(|| oids.take(MAX_RECORDED_COMMIT_COUNT + 1).collect())?
}

pub(super) fn load_summary(objects: &NewObjects<'_>, oid: ObjectId) -> Result<CommitSummary> {
    objects.load_commit(&oid, |commit: Commit<'_>| CommitSummary {
        oid,
        fingerprint: xxh3_64_with_seed(commit.get_message(), xxh3_64(commit.author)),
        landed_sources: parse_landed_sources(&commit).unwrap_or_default(),
        tree: commit.tree,
        parents: commit.parents,
    })
}

/// Like [`load_summary`], for a commit that the change keeps in memory.
fn load_charged_summary(objects: &NewObjects<'_>, oid: ObjectId) -> Result<CommitSummary> {
    let commit = load_summary(objects, oid)?;
    let oid_count = 2 * commit.parents.len() + commit.landed_sources.len();
    objects.budget.charge_memory(BYTES_PER_COMMIT + BYTES_PER_OID * oid_count)?;
    Ok(commit)
}

/// Compares a commit with its first parent.
fn list_changed_paths(objects: &NewObjects<'_>, commit: &CommitSummary) -> Result<Option<ChangedPaths>> {
    let Some(parent) = commit.parents.first() else { return Ok(None) };
    ChangedPaths::compare_trees(
        objects,
        [objects.find_root_tree(parent)?, commit.tree],
        MAX_INDEXED_ENTRY_COUNT,
    )
    .map(Some)
}

/// Returns the low 32 bits of each of `keys`, sorted.
fn shorten_keys(keys: &[u64]) -> Box<[u32]> {
    let mut keys = Box::from_iter(keys.iter().map(|key| *key as u32));
    keys.sort_unstable();
    keys
}

#[derive(Default)]
struct CommitSet {
    /// For each commit, the oldest generation that has commits of the branch that it does not reach. It is 0 if the cache
    /// may lack some of those.
    generations: OidMap<u64>,
    oids: Vec<ObjectId>,
    /// The indexes in `oids` for each key of [`ChangedPaths`], and for the fingerprints of the commits with one parent.
    indexes_by_key: HashMap<u64, SmallVec<[u32; 2]>>,
    copies_by_source: OidMap<SmallVec<[ObjectId; 1]>>,
    /// Computed on demand.
    line_hashes: OidMap<Box<[u32]>>,
    /// The commits with a [`TRUNCATION_KEY`].
    truncated_oids: OidSet,
    /// Their keys for [`MAX_REFINED_ENTRY_COUNT`] entries, computed on demand.
    refined_keys: OidMap<Box<[u32]>>,
    memory_size: usize,
}

impl CommitSet {
    /// Returns the memory that the insertion of `commit` adds.
    fn estimate_growth(&self, commit: &CommitSummary, keys: &[u64]) -> usize {
        let estimate_key_size =
            |key| if self.indexes_by_key.contains_key(key) { BYTES_PER_KEY_USE } else { BYTES_PER_KEY };
        BYTES_PER_COMMIT
            + keys.iter().chain([&commit.fingerprint]).map(estimate_key_size).sum::<usize>()
            + 2 * BYTES_PER_OID * commit.landed_sources.len()
            + BYTES_PER_OID * usize::from(keys.contains(&TRUNCATION_KEY))
    }

    fn insert_commit(&mut self, commit: &CommitSummary, keys: &[u64], generation: u64) {
        if self.generations.insert(commit.oid, generation).is_none() {
            self.memory_size += self.estimate_growth(commit, keys);
            let has_fingerprint = commit.parents.len() == 1;
            keys.iter()
                .chain(has_fingerprint.then_some(&commit.fingerprint))
                .for_each(|key| self.indexes_by_key.entry(*key).or_default().push(self.oids.len() as u32));
            self.oids.push(commit.oid);
            self.truncated_oids.extend(keys.contains(&TRUNCATION_KEY).then_some(commit.oid));
            for &source in &commit.landed_sources {
                self.copies_by_source.entry(source).or_default().push(commit.oid);
            }
        }
    }
}

/// Recent ancestors of a stored tip. It never holds a commit that has not been committed to the branch.
///
/// With a commit, it has all of its children that the tip reaches. So the tip does not reach a commit that is absent
/// although one of its ancestors is present. This holds for `newer` alone too, so `older` can be dropped.
#[derive(Default)]
pub struct AncestorCache {
    tip: Option<ObjectId>,
    /// All that the branch has gained since the first commit of this set.
    newer: CommitSet,
    older: CommitSet,
    /// The generation before that of `older`.
    dropped_generation: u64,
    /// The index keys of the commits of the last batch, which may not have been committed.
    batch_keys: OidMap<Vec<u64>>,
}

impl AncestorCache {
    pub fn estimate_memory(&self) -> usize {
        let batch_size: usize =
            self.batch_keys.values().map(|keys| BYTES_PER_OID + size_of_val(&keys[..])).sum();
        self.newer.memory_size + self.older.memory_size + batch_size
    }

    fn get_generation(&self, oid: &ObjectId) -> u64 {
        *self.newer.generations.get(oid).or(self.older.generations.get(oid)).unwrap_or(&0)
    }

    /// Also charges the insertion of `commit` into `set`.
    fn load_keys(
        &self,
        objects: &NewObjects<'_>,
        commit: &CommitSummary,
        set: &CommitSet,
    ) -> Result<Vec<u64>> {
        let keys = match self.batch_keys.get(&commit.oid) {
            Some(keys) => keys.clone(),
            None => list_changed_paths(objects, commit)?.map_or(Vec::new(), |paths| paths.list_index_keys()),
        };
        objects.reader.charge_bytes(set.estimate_growth(commit, &keys))?;
        Ok(keys)
    }

    /// Adds `commits`, which the branch has gained. Returns false if they are too large.
    fn insert_descendants(&mut self, objects: &NewObjects<'_>, commits: &[CommitSummary]) -> Result<bool> {
        for commit in commits {
            if objects.budget.get_cost() > MAX_LANDING_COST / 4 {
                return Ok(false);
            }
            let generation =
                commit.parents.iter().map(|parent| self.get_generation(parent)).fold(0, u64::max);
            self.newer.insert_commit(commit, &self.load_keys(objects, commit, &self.newer)?, generation);
        }
        Ok(true)
    }

    /// Records that the cache has all commits of the branch that its commit `oid` does not reach.
    fn mark_complete(&mut self, oid: &ObjectId) {
        if let Some(generation) = self.newer.generations.get_mut(oid).or(self.older.generations.get_mut(oid))
        {
            *generation = (self.dropped_generation + 1).max(*generation);
        }
    }

    fn is_complete(&self, oid: &ObjectId) -> bool {
        self.get_generation(oid) > self.dropped_generation
    }
}

/// The ancestors of the tip of a batch.
pub(super) struct Ancestors<'a> {
    cache: &'a mut AncestorCache,
    stored_tip: ObjectId,
    /// All that the batch has added to the ancestors of `stored_tip`.
    added: CommitSet,
    /// Reads only stored commits.
    pub graph: CommitGraph<'a>,
}

impl<'a> Ancestors<'a> {
    /// Moves `cache` to `tip`.
    pub fn new(objects: &NewObjects<'a>, cache: &'a mut AncestorCache, tip: ObjectId) -> Result<Self> {
        // After an error, the cache has no tip, so the next batch clears it.
        let (old_tip, graph) = (cache.tip.take(), CommitGraph::new(objects.reader));
        let ancestors = Self { cache, stored_tip: tip, added: CommitSet::default(), graph };
        if old_tip != Some(tip) {
            let max_length = old_tip.map_or(0, |_| MAX_TIP_WALK_LENGTH);
            let commits = ancestors.walk_to_cache(objects, tip, max_length)?.unwrap_or_default();
            let (cache, summary) = (&mut *ancestors.cache, load_summary(objects, tip)?);
            let is_descendant =
                commits.iter().flat_map(|commit| &commit.parents).any(|parent| Some(*parent) == old_tip);
            if !(is_descendant && cache.insert_descendants(objects, &commits)?) {
                *cache = AncestorCache::default();
            }
            if cache.newer.memory_size >= GENERATION_SIZE {
                cache.older = std::mem::take(&mut cache.newer);
                cache.dropped_generation += 1;
            }
            cache.newer.insert_commit(
                &summary,
                &cache.load_keys(objects, &summary, &cache.newer)?,
                cache.dropped_generation + 2,
            );
        }
        ancestors.cache.batch_keys.clear();
        ancestors.cache.tip = Some(tip);
        Ok(ancestors)
    }

    fn list_sets(&self) -> [&CommitSet; 3] {
        [&self.added, &self.cache.newer, &self.cache.older]
    }

    /// Adds all of `commits` to the batch, or none.
    pub fn add_commits(&mut self, objects: &NewObjects<'_>, commits: &[CommitSummary]) -> Result<()> {
        let key_lists = commits.iter().map(|commit| self.cache.load_keys(objects, commit, &self.added));
        for (commit, keys) in commits.iter().zip(key_lists.collect::<Result<Vec<_>>>()?) {
            self.added.insert_commit(commit, &keys, 0);
            self.cache.batch_keys.insert(commit.oid, keys);
        }
        Ok(())
    }

    pub fn is_added(&self, oid: &ObjectId) -> bool {
        self.added.generations.contains_key(oid)
    }

    /// Iterates over the ancestors whose [`SOURCE_HEADER`] names `source`, which [`Self::list_new_commits`] has returned.
    pub fn iterate_recorded_copies(&self, source: &ObjectId) -> impl Iterator<Item = ObjectId> {
        self.list_sets().into_iter().filter_map(|set| set.copies_by_source.get(source)).flatten().copied()
    }

    /// Lists the ancestors that have one of `keys`, in an order that does not depend on the cache.
    /// They include all such commits that a result of [`Self::list_new_commits`] does not reach.
    pub fn list_commits_by_keys(&self, objects: &NewObjects<'_>, keys: &[u64]) -> Result<Vec<ObjectId>> {
        let mut oids = Vec::new();
        for set in self.list_sets() {
            for indexes in keys.iter().filter_map(|key| set.indexes_by_key.get(key)) {
                objects.budget.charge_cost(COST_PER_CANDIDATE * indexes.len())?;
                oids.extend(indexes.iter().map(|index| set.oids[*index as usize]));
            }
        }
        oids.sort_unstable();
        oids.dedup();
        Ok(oids)
    }

    /// Like [`Self::list_commits_by_keys`] for the `keys` of paths, without the commits that match only because one of
    /// their directories counts as replaced in the index.
    pub fn list_commits_by_paths(&mut self, objects: &NewObjects<'_>, keys: &[u64]) -> Result<Vec<ObjectId>> {
        let (short_keys, mut oids) = (shorten_keys(keys), Vec::new());
        for oid in self.list_commits_by_keys(objects, keys)? {
            if self.list_sets().iter().any(|set| set.truncated_oids.contains(&oid)) {
                let refined_keys = self.load_refined_keys(objects, oid)?;
                objects.budget.charge_cost(COST_PER_HASH * short_keys.len().min(refined_keys.len()))?;
                if !has_common_hash(&short_keys, refined_keys) {
                    continue;
                }
            }
            oids.push(oid);
        }
        Ok(oids)
    }

    /// `oid` has a parent.
    fn load_refined_keys(&mut self, objects: &NewObjects<'_>, oid: ObjectId) -> Result<&[u32]> {
        let CommitSet { refined_keys, memory_size, .. } = &mut self.cache.newer;
        let entry = match refined_keys.entry(oid) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let (initial_cost, commit) = (objects.budget.get_cost(), load_summary(objects, oid)?);
        let trees = [objects.find_root_tree(&commit.parents[0])?, commit.tree];
        let keys = shorten_keys(
            &ChangedPaths::compare_trees(objects, trees, MAX_REFINED_ENTRY_COUNT)?.list_index_keys(),
        );
        let size = 2 * BYTES_PER_OID + size_of_val(&keys[..]);
        objects.reader.charge_bytes(size)?;
        *memory_size += size;
        objects.budget.record_cached_work(initial_cost);
        Ok(entry.insert(keys))
    }

    /// Like [`Self::list_commits_by_keys`], for the commits that may share an edit with `paths`.
    pub fn list_similar_commits(
        &mut self,
        objects: &NewObjects<'_>,
        paths: &ChangedPaths,
        search: LineSearch,
    ) -> Result<Vec<ObjectId>> {
        let candidates = self.list_commits_by_paths(objects, &Vec::from_iter(paths.iterate_search_keys()))?;
        if candidates.is_empty() {
            return Ok(candidates);
        }
        let (hashes, mut oids) = (paths.compute_line_hashes(objects, search)?.search_hashes, Vec::new());
        for oid in candidates {
            let index_hashes = self.load_line_hashes(objects, oid)?;
            objects.budget.charge_cost(COST_PER_HASH * hashes.len().min(index_hashes.len()))?;
            oids.extend(has_common_hash(&hashes, index_hashes).then_some(oid));
        }
        Ok(oids)
    }

    fn load_line_hashes(&mut self, objects: &NewObjects<'_>, oid: ObjectId) -> Result<&[u32]> {
        let CommitSet { line_hashes, memory_size, .. } = &mut self.cache.newer;
        let entry = match line_hashes.entry(oid) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let initial_cost = objects.budget.get_cost();
        let paths = list_changed_paths(objects, &load_summary(objects, oid)?)?;
        let hashes = paths
            .map(|paths| paths.compute_line_hashes(objects, LineSearch::Exhaustive))
            .transpose()?
            .unwrap_or_default();
        let size = 2 * BYTES_PER_OID + size_of_val(&hashes.index_hashes[..]);
        objects.reader.charge_bytes(size)?;
        *memory_size += size;
        objects.budget.record_cached_work(initial_cost);
        Ok(entry.insert(hashes.index_hashes.into()))
    }

    /// Returns whether the stored `descendant` is or reaches `ancestor`, which need not be stored.
    pub fn is_ancestor(
        &mut self,
        objects: &NewObjects<'_>,
        ancestor: &ObjectId,
        descendant: &ObjectId,
    ) -> Result<bool> {
        objects.budget.charge_cost(COST_PER_ITEM)?;
        let is_stored =
            objects.reader.find_header(ancestor)?.is_some_and(|header| header.kind == ObjectKind::Commit);
        Ok(is_stored && self.graph.is_ancestor(ancestor, descendant)?)
    }

    /// Returns whether the tip of the batch is or reaches `oid`.
    pub fn reaches_commit(&mut self, objects: &NewObjects<'_>, oid: &ObjectId) -> Result<bool> {
        Ok(self.contains_commit(oid) || self.is_ancestor(objects, oid, &{ self.stored_tip })?)
    }

    /// Lists the commits that the stored tip reaches and `base` does not, parents first.
    pub fn list_stored_range(&mut self, objects: &NewObjects<'_>, base: ObjectId) -> Result<Vec<ObjectId>> {
        let oids = self.graph.list_range(&self.stored_tip, &[base])?;
        objects.budget.charge_cost(COST_PER_ITEM * oids.len())?;
        Ok(oids)
    }

    /// Lists the commits that the stored `source` reaches and the tip does not, in the order of [`CommitGraph::list_range`].
    pub fn list_new_commits(
        &mut self,
        objects: &NewObjects<'_>,
        source: ObjectId,
    ) -> Result<Vec<CommitSummary>> {
        let commits = match self.walk_to_cache(objects, source, MAX_SOURCE_WALK_LENGTH)? {
            Some(commits) => commits,
            None => {
                let mut oids = self.graph.list_range(&source, &[self.stored_tip])?;
                oids.retain(|oid| !self.is_added(oid));
                check_limit("max_landed_commit_count", MAX_LANDED_COMMIT_COUNT, oids.len() as u64)?;
                oids.into_iter().map(|oid| load_charged_summary(objects, oid)).collect::<Result<_>>()?
            }
        };
        let boundary = list_boundary(&commits);
        check_limit("max_landed_base_count", MAX_LANDED_COMMIT_COUNT, boundary.len() as u64)?;
        for base in boundary {
            self.extend_cache(objects, base)?;
        }
        Ok(commits)
    }

    /// Adds an ancestor of the tip, and all that the tip has gained over it.
    fn extend_cache(&mut self, objects: &NewObjects<'_>, base: ObjectId) -> Result<()> {
        if self.is_added(&base) || self.cache.is_complete(&base) {
            return Ok(());
        }
        let oids = self.list_stored_range(objects, base)?;
        // Children come first, so the cache is valid after an error, and a repetition continues there.
        for &oid in oids.iter().rev().chain([&base]) {
            if !self.contains_commit(&oid) {
                let (initial_cost, commit) = (objects.budget.get_cost(), load_summary(objects, oid)?);
                let keys = self.cache.load_keys(objects, &commit, &self.cache.older)?;
                self.cache.older.insert_commit(&commit, &keys, 0);
                objects.budget.record_cached_work(initial_cost);
            }
        }
        self.cache.mark_complete(&base);
        for oid in &oids {
            if self.graph.list_parents(oid)?.iter().any(|parent| self.cache.is_complete(parent)) {
                self.cache.mark_complete(oid);
            }
        }
        Ok(())
    }

    fn contains_commit(&self, oid: &ObjectId) -> bool {
        self.list_sets().iter().any(|set| set.generations.contains_key(oid))
    }

    /// Lists the commits between the known ancestors and `start`, parents first. Returns `None` unless every path from
    /// `start` reaches a known ancestor, within `max_length` commits in all.
    fn walk_to_cache(
        &self,
        objects: &NewObjects<'_>,
        start: ObjectId,
        max_length: usize,
    ) -> Result<Option<Vec<CommitSummary>>> {
        let (mut commits, mut visited, mut pending) = (Vec::new(), OidSet::default(), vec![(start, None)]);
        while let Some((oid, finished_commit)) = pending.pop() {
            commits.extend(finished_commit);
            if self.contains_commit(&oid) || !visited.insert(oid) {
                continue;
            }
            let commit = load_charged_summary(objects, oid)?;
            if commit.parents.is_empty() || visited.len() > max_length {
                return Ok(None);
            }
            let parents = commit.parents.clone();
            pending.push((oid, Some(commit)));
            pending.extend(parents.into_iter().rev().map(|parent| (parent, None)));
        }
        Ok(Some(commits))
    }
}

/// Returns the distinct parents of `commits` that are not among them.
pub(super) fn list_boundary(commits: &[CommitSummary]) -> Vec<ObjectId> {
    let mut seen: OidSet = commits.iter().map(|commit| commit.oid).collect();
    commits.iter().flat_map(|commit| &commit.parents).copied().filter(|parent| seen.insert(*parent)).collect()
}
