//! Ancestor tests, merge bases and ranges.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::{HashMap, HashSet};
use refquorum_types::ObjectId;

use super::marking::{MarkingWalk, Marks, Queue};
use super::{CommitGraph, NodeIndex};
use crate::Result;

const LEFT: Marks = 1;
const RIGHT: Marks = 2;
const BOTH: Marks = LEFT | RIGHT;
/// A common ancestor reaches the commit.
const REDUNDANT: Marks = 4;
/// Each target of a search has one of the bits above `LEFT`.
const MAX_TARGET_COUNT: usize = Marks::BITS as usize - 1;

impl CommitGraph<'_> {
    /// Returns whether `descendant` is or reaches `ancestor`.
    pub fn is_ancestor(&mut self, ancestor: &ObjectId, descendant: &ObjectId) -> Result<bool> {
        let (ancestor, descendant) = (self.add_node(ancestor), self.add_node(descendant));
        if self.load_node(descendant)?.parents.contains(&ancestor) || ancestor == descendant {
            return Ok(true);
        }
        Ok(self.search_targets(&[descendant], &[ancestor])?.get_marks(ancestor) & LEFT != 0)
    }

    /// Returns the common ancestors that no other one reaches, newest first, like `git merge-base --all`.
    pub fn find_merge_bases(&mut self, left: &ObjectId, right: &ObjectId) -> Result<Vec<ObjectId>> {
        let (mut walk, mut candidates) = (MarkingWalk::default(), Vec::new());
        let (left, right) = (self.add_node(left), self.add_node(right));
        walk.mark_nodes(&[left], LEFT);
        walk.mark_nodes(&[right], RIGHT);
        let select_queue = |marks| match marks {
            LEFT | BOTH => Queue::Left,
            RIGHT => Queue::Right,
            _ => Queue::Closed,
        };
        while let Some((index, mut marks)) = walk.pop_node(self, select_queue)? {
            if marks == BOTH {
                candidates.push(index);
                marks |= REDUNDANT;
            }
            walk.mark_nodes(&self.get_node(index).parents, marks);
        }
        candidates.retain(|index| walk.get_marks(*index) == BOTH);
        drop(walk);
        self.remove_redundant_nodes(&mut candidates)?;
        let times: HashSet<_> = candidates.iter().map(|index| self.get_node(*index).time).collect();
        if times.len() < candidates.len() {
            candidates = self.sort_by_discovery(left, right, &candidates)?;
        }
        candidates.sort_by_key(|index| Reverse(self.get_node(*index).time));
        Ok(candidates.into_iter().map(|index| self.get_node(index).oid).collect())
    }

    /// Returns the merge `bases` in the order in which Git finds them without a commit-graph file. Git keeps that order
    /// for equal times. Unlike [`MarkingWalk`], it has one queue, whose entries stay valid when their commit gains a mark.
    fn sort_by_discovery(
        &mut self,
        left: NodeIndex,
        right: NodeIndex,
        bases: &[NodeIndex],
    ) -> Result<Vec<NodeIndex>> {
        let (mut missing_bases, mut sorted) = (HashSet::from_iter(bases.iter().copied()), Vec::new());
        let (mut all_marks, mut queue) = (HashMap::<_, Marks>::default(), BinaryHeap::new());
        let (mut unqueued, mut insertion_count) = (vec![(left, LEFT), (right, RIGHT)], 0u64);
        while !missing_bases.is_empty() {
            for (index, new_mark) in unqueued.drain(..) {
                let marks = all_marks.entry(index).or_default();
                if *marks & new_mark == 0 {
                    *marks |= new_mark;
                    insertion_count += 1;
                    queue.push((self.load_node(index)?.time, Reverse(insertion_count), index));
                }
            }
            let (.., index) = queue.pop().expect("both tips reach each base");
            match all_marks[&index] {
                // No ancestor of a common ancestor is or reaches a base.
                BOTH => sorted.extend(missing_bases.take(&index)),
                mark => unqueued.extend(self.get_node(index).parents.iter().map(|parent| (*parent, mark))),
            }
        }
        Ok(sorted)
    }

    /// Returns those of the distinct `commits` that no other one reaches, like `git merge-base --independent`.
    pub(crate) fn list_independent_commits(&mut self, commits: &[ObjectId]) -> Result<Vec<ObjectId>> {
        let mut indexes = self.add_nodes(commits).into_vec();
        self.remove_redundant_nodes(&mut indexes)?;
        Ok(indexes.into_iter().map(|index| self.get_node(index).oid).collect())
    }

    fn remove_redundant_nodes(&mut self, indexes: &mut Vec<NodeIndex>) -> Result<()> {
        if indexes.len() > 1 {
            let mut parents = Vec::new();
            for index in &*indexes {
                parents.extend_from_slice(&self.load_node(*index)?.parents);
            }
            let redundant = self.find_reachable_nodes(&parents, indexes)?;
            indexes.retain(|index| !redundant.contains(index));
        }
        Ok(())
    }

    /// Returns the commits that `tip` reaches and no element of `excluded` does, like `git rev-list TIP --not EXCLUDED`.
    /// Each follows its parents, and the history of a first parent precedes that of a second one.
    pub fn list_range(&mut self, tip: &ObjectId, excluded: &[ObjectId]) -> Result<Vec<ObjectId>> {
        let (tip, excluded) = (self.add_node(tip), self.add_nodes(excluded));
        Ok(self.list_range_nodes(tip, &excluded)?.into_iter().map(|index| self.get_node(index).oid).collect())
    }

    pub(super) fn list_range_nodes(
        &mut self,
        tip: NodeIndex,
        excluded: &[NodeIndex],
    ) -> Result<Vec<NodeIndex>> {
        let mut walk = MarkingWalk::default();
        walk.mark_nodes(excluded, LEFT);
        walk.mark_nodes(&[tip], RIGHT);
        let select_queue = |marks| if marks == RIGHT { Queue::Right } else { Queue::Closed };
        while let Some((index, marks)) = walk.pop_node(self, select_queue)? {
            walk.mark_nodes(&self.get_node(index).parents, marks);
        }
        // With wrong times, `excluded` may reach further candidates. It then also reaches one whose parents are no
        // candidates, so only those are searched.
        let (mut reachable, mut searched) = (HashSet::default(), HashSet::default());
        loop {
            let is_candidate =
                |index: NodeIndex| walk.get_marks(index) == RIGHT && !reachable.contains(&index);
            let candidates = self.sort_topologically(tip, is_candidate);
            let mut targets = candidates.clone();
            targets.retain(|index| {
                !self.get_node(*index).parents.iter().copied().any(is_candidate) && searched.insert(*index)
            });
            let found = self.find_reachable_nodes(excluded, &targets)?;
            if !targets.iter().any(|index| found.contains(index)) {
                return Ok(candidates);
            }
            // A search ends at its last target, possibly before the ancestors of other commits that it has found.
            let mut pending = Vec::from_iter(found);
            while let Some(index) = pending.pop() {
                if walk.get_marks(index) == RIGHT && reachable.insert(index) {
                    pending.extend(&self.get_node(index).parents);
                }
            }
        }
    }

    /// Returns commits that `tips` are or reach. They include all such elements of the distinct `targets`.
    pub(super) fn find_reachable_nodes(
        &mut self,
        tips: &[NodeIndex],
        targets: &[NodeIndex],
    ) -> Result<HashSet<NodeIndex>> {
        let mut reachable = HashSet::default();
        for targets in targets.chunks(MAX_TARGET_COUNT) {
            reachable.extend(self.search_targets(tips, targets)?.list_marked_nodes(LEFT));
        }
        Ok(reachable)
    }

    /// Marks ancestors of `tips` with `LEFT`, among them all that are in `targets`.
    ///
    /// A commit cannot reach a target that reaches it. The walk therefore ends once every target that it has not found
    /// reaches every queued ancestor of `tips`, which is near their merge bases.
    fn search_targets(&mut self, tips: &[NodeIndex], targets: &[NodeIndex]) -> Result<MarkingWalk> {
        let (mut walk, mut target_marks, mut missing_marks) = (MarkingWalk::default(), HashMap::default(), 0);
        walk.mark_nodes(tips, LEFT);
        for (target, mark) in targets.iter().zip((1..Marks::BITS).map(|bit| 1 << bit)) {
            walk.mark_nodes(&[*target], mark);
            target_marks.insert(*target, mark);
            missing_marks |= if walk.get_marks(*target) & LEFT == 0 { mark } else { 0 };
        }
        while let Some((index, marks)) = walk.pop_node(self, |marks| {
            if marks & LEFT != 0 && marks & missing_marks != missing_marks {
                Queue::Left
            } else {
                Queue::Closed
            }
        })? {
            let parents = &self.get_node(index).parents;
            walk.mark_nodes(parents, marks);
            for parent in parents.iter().filter(|_| marks & LEFT != 0) {
                missing_marks &= !target_marks.get(parent).unwrap_or(&0);
            }
        }
        Ok(walk)
    }

    /// Lists the commits on the paths from `tip` that satisfy `is_selected`, parents first. They must be loaded.
    fn sort_topologically(&self, tip: NodeIndex, is_selected: impl Fn(NodeIndex) -> bool) -> Vec<NodeIndex> {
        let (mut sorted, mut visited, mut pending) = (Vec::new(), HashSet::default(), vec![(tip, false)]);
        while let Some((index, has_listed_parents)) = pending.pop() {
            if has_listed_parents {
                sorted.push(index);
            } else if is_selected(index) && visited.insert(index) {
                pending.push((index, true));
                pending.extend(self.get_node(index).parents.iter().rev().map(|parent| (*parent, false)));
            }
        }
        sorted
    }
}
