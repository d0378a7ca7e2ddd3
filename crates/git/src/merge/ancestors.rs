//! Finds the commits that a change adds to a moving branch, without a walk from the tip for each change.

use foldhash::HashMap;
use refquorum_types::ObjectId;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::objects::NewObjects;
use crate::error::check_limit;
use crate::object::Commit;
use crate::{BYTES_PER_OID, CommitGraph, OidSet, Result};

const MAX_LANDED_COMMIT_COUNT: u64 = 10_000;
/// A walk that has not reached the cached commits after this many has probably passed them.
const MAX_SOURCE_WALK_LENGTH: usize = 256;
const MAX_TIP_WALK_LENGTH: usize = 4096;
/// The cache drops its older commits each time the branch has gained this many.
const GENERATION_LENGTH: usize = 100_000;
const BYTES_PER_COMMIT: usize = 2 * BYTES_PER_OID;

/// What a landing needs of a commit's headers.
pub(super) struct CommitSummary {
    pub oid: ObjectId,
    pub tree: ObjectId,
    pub parents: SmallVec<[ObjectId; 2]>,
    /// A hash of the author line and the message, which a rebase preserves.
    pub fingerprint: u64,
}

pub(super) fn load_summary(objects: &NewObjects<'_>, oid: ObjectId) -> Result<CommitSummary> {
    objects.load_commit(&oid, |commit: Commit<'_>| CommitSummary {
        oid,
        fingerprint: xxh3_64_with_seed(commit.get_message(), xxh3_64(commit.author)),
        tree: commit.tree,
        parents: commit.parents,
    })
}

#[derive(Default)]
struct CommitSet {
    oids: OidSet,
    by_fingerprint: HashMap<u64, SmallVec<[ObjectId; 1]>>,
}

impl CommitSet {
    fn insert_commit(&mut self, commit: &CommitSummary) {
        if self.oids.insert(commit.oid) {
            self.by_fingerprint.entry(commit.fingerprint).or_default().push(commit.oid);
        }
    }

    fn contains_parent(&self, commit: &CommitSummary) -> bool {
        commit.parents.iter().any(|parent| self.oids.contains(parent))
    }
}

/// Recent ancestors of a stored tip. It never holds a commit that has not been committed to the branch.
///
/// With a commit, it has all of its children that the tip reaches. So the tip does not reach a commit that is absent
/// although one of its ancestors is present. This holds for `newer` alone too, so `older` can be dropped.
#[derive(Default)]
pub struct AncestorCache {
    tip: Option<ObjectId>,
    newer: CommitSet,
    older: CommitSet,
}

impl AncestorCache {
    pub fn estimate_memory(&self) -> usize {
        BYTES_PER_COMMIT * (self.newer.oids.len() + self.older.oids.len())
    }

    /// Adds an ancestor of the tip if the cache has one of its parents.
    fn insert_descendant(&mut self, commit: &CommitSummary) {
        if self.newer.contains_parent(commit) {
            self.newer.insert_commit(commit);
        } else if self.older.contains_parent(commit) {
            self.older.insert_commit(commit);
        }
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
        let (old_tip, graph) = (cache.tip, CommitGraph::new(objects.reader));
        let ancestors = Self { cache, stored_tip: tip, added: CommitSet::default(), graph };
        if old_tip == Some(tip) {
            return Ok(ancestors);
        }
        let max_length = old_tip.map_or(0, |_| MAX_TIP_WALK_LENGTH);
        let commits = ancestors.walk_to_cache(objects, tip, max_length)?.unwrap_or_default();
        let (cache, summary) = (&mut *ancestors.cache, load_summary(objects, tip)?);
        match commits.iter().flat_map(|commit| &commit.parents).any(|parent| Some(*parent) == old_tip) {
            true => commits.iter().for_each(|commit| cache.insert_descendant(commit)),
            false => *cache = AncestorCache::default(),
        }
        if cache.newer.oids.len() >= GENERATION_LENGTH {
            cache.older = std::mem::take(&mut cache.newer);
        }
        cache.newer.insert_commit(&summary);
        cache.tip = Some(tip);
        Ok(ancestors)
    }

    fn list_sets(&self) -> [&CommitSet; 3] {
        [&self.added, &self.cache.newer, &self.cache.older]
    }

    pub fn add_commit(&mut self, commit: &CommitSummary) {
        self.added.insert_commit(commit);
    }

    /// Iterates over ancestors with `fingerprint`, newest first. They include all that descend from the parents of a
    /// result of [`Self::list_new_commits`].
    pub fn iterate_by_fingerprint(&self, fingerprint: u64) -> impl Iterator<Item = ObjectId> {
        let lists = self.list_sets().into_iter().filter_map(move |set| set.by_fingerprint.get(&fingerprint));
        lists.flat_map(|oids| oids.iter().rev().copied())
    }

    /// Lists the commits that the stored `source` reaches and the tip does not, in the order of [`CommitGraph::list_range`].
    pub fn list_new_commits(
        &mut self,
        objects: &NewObjects<'_>,
        source: ObjectId,
    ) -> Result<Vec<CommitSummary>> {
        if let Some(commits) = self.walk_to_cache(objects, source, MAX_SOURCE_WALK_LENGTH)? {
            return Ok(commits);
        }
        let mut oids = self.graph.list_range(&source, &[self.stored_tip])?;
        oids.retain(|oid| !self.added.oids.contains(oid));
        check_limit("max_landed_commit_count", MAX_LANDED_COMMIT_COUNT, oids.len() as u64)?;
        objects.reader.charge_bytes(2 * BYTES_PER_COMMIT * oids.len())?;
        let commits: Vec<_> =
            oids.into_iter().map(|oid| load_summary(objects, oid)).collect::<Result<_>>()?;
        for base in list_boundary(&commits) {
            self.extend_cache(objects, base)?;
        }
        Ok(commits)
    }

    /// Adds an ancestor of the tip, and all that the tip has gained over it. Any of those may be a rebased copy.
    fn extend_cache(&mut self, objects: &NewObjects<'_>, base: ObjectId) -> Result<()> {
        if self.contains_commit(&base) {
            return Ok(());
        }
        let mut oids = self.graph.list_range(&self.stored_tip, &[base])?;
        oids.retain(|oid| !self.contains_commit(oid));
        objects.reader.charge_bytes(2 * BYTES_PER_COMMIT * oids.len())?;
        let commits: Vec<_> =
            oids.into_iter().map(|oid| load_summary(objects, oid)).collect::<Result<_>>()?;
        // No error may occur after the first insertion, or the cache would lack descendants.
        self.cache.older.insert_commit(&load_summary(objects, base)?);
        commits.iter().for_each(|commit| self.cache.older.insert_commit(commit));
        Ok(())
    }

    fn contains_commit(&self, oid: &ObjectId) -> bool {
        self.list_sets().iter().any(|set| set.oids.contains(oid))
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
            let commit = load_summary(objects, oid)?;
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
