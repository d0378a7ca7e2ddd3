//! Tests commits against the history of a moving tip, without a walk from that tip for each.

use refquorum_types::ObjectId;

use super::CommitGraph;
use crate::error::check_limit;
use crate::{OidMap, OidSet, Result};

/// The set starts again after it has gained this many commits, of which segments then have most.
const MAX_ADDED_COUNT: usize = 1 << 18;

/// The ancestors of one commit: those that were unpacked when they were added, and all that `frontier` reaches.
#[derive(Default)]
pub struct AncestorSet {
    tip: Option<ObjectId>,
    /// In the order of their addition.
    commits: Vec<ObjectId>,
    indexes: OidMap<usize>,
    frontier: Vec<ObjectId>,
    /// The length of `commits` when `frontier` last changed.
    initial_count: usize,
    /// Rises whenever `frontier` may have changed.
    generation: u64,
}

/// An earlier state of an [`AncestorSet`].
#[derive(Clone, Copy)]
pub struct AncestorMark {
    tip: Option<ObjectId>,
    commit_count: usize,
    generation: u64,
}

/// What a commit adds to an [`AncestorSet`].
#[derive(Default)]
pub(crate) struct NewCommits {
    /// Each follows one of its children.
    pub commits: Vec<ObjectId>,
    /// Their parents in the set, or the commit itself if the set has it.
    pub boundary: Vec<ObjectId>,
}

impl AncestorSet {
    pub fn get_mark(&self) -> AncestorMark {
        AncestorMark { tip: self.tip, commit_count: self.commits.len(), generation: self.generation }
    }

    /// Removes what was added after `mark`.
    pub fn rewind_to(&mut self, mark: AncestorMark) {
        if mark.generation != self.generation {
            return self.clear_commits();
        }
        for oid in self.commits.drain(mark.commit_count..) {
            self.indexes.remove(&oid);
        }
        self.tip = mark.tip;
    }

    fn clear_commits(&mut self) {
        *self = Self { generation: self.generation + 1, ..Self::default() };
    }

    /// Returns whether `oid`, which the set has, was added after `mark`.
    pub(crate) fn is_added_after(&self, oid: &ObjectId, mark: AncestorMark) -> bool {
        self.indexes.get(oid).is_some_and(|index| *index >= mark.commit_count)
    }

    fn contains_commit(&self, graph: &mut CommitGraph<'_>, oid: &ObjectId) -> Result<bool> {
        let mut is_found = self.indexes.contains_key(oid);
        for descendant in &self.frontier {
            is_found = is_found || graph.is_ancestor(oid, descendant)?;
        }
        Ok(is_found)
    }

    /// Walks from `start` to the set. It does not pass the commits for which `is_boundary` holds.
    fn walk_parents(
        &self,
        graph: &mut CommitGraph<'_>,
        start: ObjectId,
        mut is_boundary: impl FnMut(&mut CommitGraph<'_>, &ObjectId, usize) -> Result<bool>,
    ) -> Result<NewCommits> {
        let (mut found, mut stack, mut visited) = (NewCommits::default(), vec![start], OidSet::default());
        while let Some(oid) = stack.pop() {
            if !visited.insert(oid) {
                continue;
            } else if self.contains_commit(graph, &oid)? || is_boundary(graph, &oid, found.commits.len())? {
                found.boundary.push(oid);
            } else {
                found.commits.push(oid);
                stack.extend(graph.list_parents(&oid)?);
            }
        }
        Ok(found)
    }

    /// Lists the commits that `source` reaches and the tip does not, and fails if they exceed `max_count`.
    pub(crate) fn list_new_commits(
        &self,
        graph: &mut CommitGraph<'_>,
        source: ObjectId,
        max_count: u64,
    ) -> Result<NewCommits> {
        self.walk_parents(graph, source, |_, _, count| {
            check_limit("max_landed_commit_count", max_count, count as u64 + 1).map(|()| false)
        })
    }

    /// Moves the tip to a descendant. `commits` are all that `tip` reaches and the set lacks.
    pub(crate) fn add_commits(&mut self, tip: ObjectId, commits: impl IntoIterator<Item = ObjectId>) {
        for oid in commits {
            self.indexes.insert(oid, self.commits.len());
            self.commits.push(oid);
        }
        self.tip = Some(tip);
    }

    /// Moves the tip to any pinned commit. That takes a walk of its unpacked ancestors unless it reaches the present tip.
    pub(crate) fn move_tip(&mut self, graph: &mut CommitGraph<'_>, tip: ObjectId) -> Result<()> {
        let walk_unpacked = |set: &Self, graph: &mut CommitGraph<'_>| {
            set.walk_parents(graph, tip, |graph, oid, _| graph.is_packed(oid))
        };
        // After a forced update, a collection may have removed the frontier.
        let extension = (self.commits.len() <= self.initial_count + MAX_ADDED_COUNT)
            .then(|| walk_unpacked(self, graph).ok())
            .flatten()
            .filter(|found| self.tip.is_some_and(|old_tip| found.boundary.contains(&old_tip)));
        let found = match extension {
            Some(found) => found,
            None => {
                self.clear_commits();
                walk_unpacked(self, graph)?
            }
        };
        let mut uncontained_boundary = Vec::new();
        for oid in found.boundary {
            uncontained_boundary.extend((!self.contains_commit(graph, &oid)?).then_some(oid));
        }
        let is_restart = self.tip.is_none() || !uncontained_boundary.is_empty();
        if is_restart {
            uncontained_boundary.extend(&self.frontier);
            self.frontier = graph.remove_redundant(uncontained_boundary)?;
        }
        self.add_commits(tip, found.commits);
        if is_restart {
            (self.initial_count, self.generation) = (self.commits.len(), self.generation + 1);
        }
        Ok(())
    }
}

impl CommitGraph<'_> {
    fn is_packed(&mut self, oid: &ObjectId) -> Result<bool> {
        let index = self.add_node(oid);
        Ok(self.locate_node(index)?.is_some())
    }

    /// Removes from the distinct `commits` those that another one reaches.
    pub(crate) fn remove_redundant(&mut self, commits: Vec<ObjectId>) -> Result<Vec<ObjectId>> {
        let mut independent: Vec<ObjectId> = Vec::new();
        'commits: for oid in commits {
            for index in (0..independent.len()).rev() {
                if self.is_ancestor(&oid, &independent[index])? {
                    continue 'commits;
                } else if self.is_ancestor(&independent[index], &oid)? {
                    independent.swap_remove(index);
                }
            }
            independent.push(oid);
        }
        Ok(independent)
    }
}
