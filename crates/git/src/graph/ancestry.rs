//! Ancestor tests, merge bases and logs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::{HashMap, HashSet};
use refquorum_types::ObjectId;

use super::{CommitGraph, CommitQueue};
use crate::Result;

const LEFT: u8 = 1;
const RIGHT: u8 = 2;
const BOTH: u8 = LEFT | RIGHT;
/// A common ancestor reaches the commit.
const REDUNDANT: u8 = 4;

impl<'a> CommitGraph<'a> {
    /// Returns whether `descendant` is or reaches `ancestor`.
    pub fn is_ancestor(&mut self, ancestor: &ObjectId, descendant: &ObjectId) -> Result<bool> {
        let (ancestor, descendant) = (self.add_node(ancestor), self.add_node(descendant));
        if ancestor == descendant || self.load_node(descendant)?.parents.contains(&ancestor) {
            return Ok(true);
        }
        AncestorSet::new(self, descendant)?.contains_node(self, ancestor)
    }

    /// Returns the common ancestors that no other one reaches, newest first, like `git merge-base --all`.
    pub fn find_merge_bases(&mut self, left: &ObjectId, right: &ObjectId) -> Result<Vec<ObjectId>> {
        let mut search = MergeBaseSearch::default();
        for (oid, side) in [(left, LEFT), (right, RIGHT)] {
            let index = self.add_node(oid);
            search.mark_node(self, index, side)?;
        }
        let candidates = search.list_candidates(self)?;
        let mut bases = Vec::new();
        for (time, candidate) in &candidates {
            let mut is_redundant = false;
            for (_, other) in candidates.iter().filter(|(_, other)| other != candidate) {
                is_redundant = is_redundant || self.is_ancestor(candidate, other)?;
            }
            bases.extend((!is_redundant).then_some((*time, *candidate)));
        }
        bases.sort_by_key(|(time, _)| Reverse(*time));
        Ok(bases.into_iter().map(|(_, oid)| oid).collect())
    }

    /// Iterates over `tip` and its ancestors in the default order of `git log`.
    pub fn iterate_history(&mut self, tip: &ObjectId) -> HistoryWalk<'_, 'a> {
        let (unqueued, (queue, visited)) = (vec![self.add_node(tip)], Default::default());
        HistoryWalk {
            graph: self,
            unqueued,
            queue,
            visited,
            excluded: None,
            min_position: u64::MAX,
            resumption: (*tip, 0),
        }
    }
}

/// A commit and its ancestors, which are visited only as far as the queries need.
struct AncestorSet {
    queue: CommitQueue,
    visited: HashSet<u32>,
    /// It has all positions below this one.
    cut_position: u64,
}

impl AncestorSet {
    fn new(graph: &mut CommitGraph<'_>, tip: u32) -> Result<Self> {
        let mut set =
            Self { queue: CommitQueue::default(), visited: HashSet::from_iter([tip]), cut_position: 0 };
        set.queue.push_node(graph, tip).map(|()| set)
    }

    fn contains_node(&mut self, graph: &mut CommitGraph<'_>, index: u32) -> Result<bool> {
        let position = graph.locate_node(index)?.unwrap_or(u64::MAX);
        while !self.visited.contains(&index) && position >= self.cut_position {
            let Some(next) = self.queue.pop_node_from(position) else { return Ok(false) };
            let node = graph.load_node(next)?;
            if node.is_cut {
                self.cut_position = self.cut_position.max(node.position);
                continue;
            }
            for parent in node.parents.clone().into_iter().filter(|parent| self.visited.insert(*parent)) {
                self.queue.push_node(graph, parent)?;
            }
        }
        Ok(true)
    }
}

/// Marks the ancestors of two commits until every path has passed a common one.
#[derive(Default)]
struct MergeBaseSearch {
    queue: CommitQueue,
    /// The marks of each commit, and whether it is queued.
    states: HashMap<u32, (u8, bool)>,
    /// The queued commits that are not redundant.
    open_count: usize,
}

impl MergeBaseSearch {
    /// A commit is queued again if it gains a mark after its visit, which takes a wrong commit time.
    fn mark_node(&mut self, graph: &mut CommitGraph<'_>, index: u32, new_marks: u8) -> Result<()> {
        let (marks, is_queued) = self.states.entry(index).or_default();
        if *marks & new_marks != new_marks {
            self.open_count -= usize::from(*is_queued && *marks & REDUNDANT == 0);
            *marks |= new_marks;
            self.open_count += usize::from(*marks & REDUNDANT == 0);
            if !std::mem::replace(is_queued, true) {
                self.queue.push_node(graph, index)?;
            }
        }
        Ok(())
    }

    /// Returns common ancestors with their times. They include all merge bases.
    fn list_candidates(mut self, graph: &mut CommitGraph<'_>) -> Result<Vec<(i64, ObjectId)>> {
        // The marks of a cut commit apply to all later elements of the queue.
        let (mut candidates, mut implied_marks) = (Vec::new(), 0);
        while self.open_count > 0
            && implied_marks & REDUNDANT == 0
            && let Some(index) = self.queue.pop_node()
        {
            let (marks, is_queued) = self.states.entry(index).or_default();
            self.open_count -= usize::from(*marks & REDUNDANT == 0);
            (*marks, *is_queued) = (*marks | implied_marks, false);
            let (node, mut parent_marks) = (graph.load_node(index)?, *marks);
            if parent_marks == BOTH {
                candidates.push((node.time, node.oid));
                parent_marks |= REDUNDANT;
            }
            if node.is_cut {
                implied_marks |= parent_marks;
                continue;
            }
            node.parents
                .clone()
                .into_iter()
                .try_for_each(|parent| self.mark_node(graph, parent, parent_marks))?;
        }
        Ok(candidates)
    }
}

/// Yields the newest commit among the tips and the parents of the commits that it has yielded.
pub struct HistoryWalk<'g, 'a> {
    graph: &'g mut CommitGraph<'a>,
    unqueued: Vec<u32>,
    /// Commits of equal time are in the order of insertion.
    queue: BinaryHeap<(i64, Reverse<usize>, u32)>,
    visited: HashSet<u32>,
    excluded: Option<AncestorSet>,
    /// The lowest of the yielded commits.
    min_position: u64,
    resumption: (ObjectId, usize),
}

impl HistoryWalk<'_, '_> {
    /// Omits `commit` and its ancestors. Call it before the first element.
    pub fn exclude_history(&mut self, commit: &ObjectId) -> Result<()> {
        let index = self.graph.add_node(commit);
        AncestorSet::new(self.graph, index).map(|set| self.excluded = Some(set))
    }

    /// Returns a tip and a count: a walk from that tip yields the last element after skipping that many.
    pub fn get_resumption(&self) -> (ObjectId, usize) {
        (self.resumption.0, self.resumption.1.saturating_sub(1))
    }

    fn find_next_commit(&mut self) -> Result<Option<ObjectId>> {
        for index in self.unqueued.drain(..) {
            if self.visited.insert(index)
                && !self.excluded.as_mut().map_or(Ok(false), |set| set.contains_node(self.graph, index))?
            {
                self.queue.push((self.graph.load_node(index)?.time, Reverse(self.visited.len()), index));
            }
        }
        let Some((.., index)) = self.queue.pop() else { return Ok(None) };
        let (position, node) =
            (self.graph.locate_node(index)?.unwrap_or(u64::MAX), self.graph.get_node(index));
        // The rest of the walk depends only on this commit if it reaches none of the yielded ones.
        if self.queue.is_empty() && position < self.min_position {
            self.resumption = (node.oid, 0);
        }
        (self.min_position, self.resumption.1) = (self.min_position.min(position), self.resumption.1 + 1);
        self.unqueued.extend(&node.parents);
        Ok(Some(node.oid))
    }
}

impl Iterator for HistoryWalk<'_, '_> {
    type Item = Result<ObjectId>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next_commit().transpose()
    }
}
