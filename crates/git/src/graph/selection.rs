//! Selects the commits that some commits reach and others do not. A graph serves one selection.
//!
//! A commit is excluded only if a path from a have to it is proven. Outside the segments, wrong commit times can add
//! commits to a selection but never remove one.

use std::ops::Range;

use refquorum_types::ObjectId;
use smallvec::SmallVec;

use super::{CommitGraph, CommitQueue, MAX_SHORT_WALK_LENGTH};
use crate::Result;

/// Excluded commits that are visited after the last candidate, in case of equal or decreasing times.
const MAX_EXTRA_WALK_LENGTH: usize = 256;
const MIN_EXTRA_WALK_LENGTH: usize = 5;

#[derive(Clone, Copy, Default)]
pub(super) struct Marks {
    /// An excluded commit reaches this one.
    is_excluded: bool,
    /// Every path from this commit reaches an excluded commit within a short walk.
    is_bounded: bool,
    is_listed: bool,
    queue_state: QueueState,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum QueueState {
    #[default]
    Unvisited,
    Queued,
    Expanded,
}

pub(crate) struct CommitSelection {
    pub(crate) packed: PackedCommits,
    /// The other commits, parents first.
    pub(crate) nodes: Vec<u32>,
}

/// Ascending runs of positions. The haves reach every other commit before the end of the last run.
pub(crate) type PackedCommits = Vec<Range<u64>>;

type KeepAlive<'k> = &'k mut dyn FnMut() -> Result<()>;

struct Selector<'g, 'a, 'k> {
    graph: &'g mut CommitGraph<'a>,
    queue: CommitQueue,
    /// Number of queued commits that are not excluded.
    candidate_count: usize,
    keep_alive: KeepAlive<'k>,
}

impl CommitGraph<'_> {
    /// Selects the commits that `wants` reach and `haves` do not. It visits no commit of a run.
    pub(crate) fn select_commits(
        &mut self,
        wants: &[ObjectId],
        haves: &[ObjectId],
        keep_alive: KeepAlive<'_>,
    ) -> Result<CommitSelection> {
        let (wants, haves) = (self.add_nodes(wants), self.add_nodes(haves));
        let needs_walk =
            !haves.is_empty() || !self.has_shallow_commits && self.open_stored_graph()?.is_some();
        let mut selector = Selector::new(self, &haves, keep_alive);
        for want in wants.iter().filter(|_| needs_walk) {
            if haves.is_empty() || !selector.try_short_walk(*want)? {
                selector.enqueue_commit(*want)?;
            }
        }
        let packed = selector.propagate_exclusion(&haves)?;
        let nodes = selector.list_commits(&wants, packed.last().map(|run| run.end))?;
        Ok(CommitSelection { packed, nodes })
    }

    /// Returns all commits of `selection`, parents first.
    pub(crate) fn expand_selection(
        &mut self,
        selection: CommitSelection,
        keep_alive: KeepAlive<'_>,
    ) -> Result<Vec<u32>> {
        let mut nodes = Vec::new();
        for position in selection.packed.into_iter().flatten() {
            let index = self.add_packed_node(position)?;
            self.load_node(index)?;
            nodes.push(index);
            keep_alive()?;
        }
        nodes.extend(selection.nodes);
        Ok(nodes)
    }

    /// Returns the commits that `wants` reach without passing one that is older than `min_time` or that `excluded` reach.
    pub(crate) fn select_recent_commits(
        &mut self,
        wants: &[ObjectId],
        excluded: &[ObjectId],
        min_time: i64,
    ) -> Result<Vec<u32>> {
        let (wants, excluded, keep_alive) = (self.add_nodes(wants), self.add_nodes(excluded), &mut || Ok(()));
        let mut selector = Selector::new(self, &excluded, keep_alive);
        wants.iter().filter(|_| !excluded.is_empty()).try_for_each(|want| selector.enqueue_commit(*want))?;
        let packed = selector.propagate_exclusion(&excluded)?;
        let is_excluded = |position: u64| {
            packed
                .get(packed.partition_point(|run| run.end <= position))
                .is_some_and(|run| position < run.start)
        };
        selector.list_nodes(&wants, &mut |graph, index| {
            Ok((packed.is_empty() || !graph.locate_node(index)?.is_some_and(is_excluded))
                && graph.load_node(index)?.time >= min_time)
        })
    }

    /// Returns the commits on the paths from `wants` that do not pass `boundary`, parents first.
    pub(crate) fn select_until_boundary(
        &mut self,
        wants: &[ObjectId],
        boundary: &[ObjectId],
        keep_alive: KeepAlive<'_>,
    ) -> Result<CommitSelection> {
        let (wants, boundary) = (self.add_nodes(wants), self.add_nodes(boundary));
        let nodes = Selector::new(self, &boundary, keep_alive).list_nodes(&wants, &mut |_, _| Ok(true))?;
        Ok(CommitSelection { packed: Vec::new(), nodes })
    }
}

impl<'g, 'a, 'k> Selector<'g, 'a, 'k> {
    fn new(graph: &'g mut CommitGraph<'a>, haves: &[u32], keep_alive: KeepAlive<'k>) -> Self {
        let mut selector = Self { graph, queue: CommitQueue::default(), candidate_count: 0, keep_alive };
        haves.iter().for_each(|index| selector.exclude_commit(*index));
        selector
    }

    fn get_marks(&mut self, index: u32) -> &mut Marks {
        &mut self.graph.nodes[index as usize].marks
    }

    /// Selects a want that is a few commits ahead of haves without reading any have.
    fn try_short_walk(&mut self, want: u32) -> Result<bool> {
        (self.keep_alive)()?;
        let mut visited = SmallVec::<[u32; MAX_SHORT_WALK_LENGTH]>::new();
        let mut pending = SmallVec::<[u32; 8]>::from_slice(&[want]);
        while let Some(index) = pending.pop() {
            let marks = *self.get_marks(index);
            if marks.is_excluded || marks.is_bounded || visited.contains(&index) {
                continue;
            }
            let parents = &self.graph.load_node(index)?.parents;
            if parents.is_empty() || visited.len() == MAX_SHORT_WALK_LENGTH {
                return Ok(false);
            }
            visited.push(index);
            pending.extend_from_slice(parents);
        }
        visited.iter().for_each(|index| self.get_marks(*index).is_bounded = true);
        Ok(true)
    }

    fn enqueue_commit(&mut self, index: u32) -> Result<()> {
        if self.get_marks(index).queue_state == QueueState::Unvisited {
            self.get_marks(index).queue_state = QueueState::Queued;
            self.candidate_count += usize::from(!self.get_marks(index).is_excluded);
            self.queue.push_node(self.graph, index)?;
        }
        (self.keep_alive)()
    }

    /// Excludes a commit and its ancestors that the walk has already passed.
    fn exclude_commit(&mut self, index: u32) {
        let mut pending = SmallVec::<[u32; 8]>::from_slice(&[index]);
        while let Some(index) = pending.pop() {
            let node = &mut self.graph.nodes[index as usize];
            if !std::mem::replace(&mut node.marks.is_excluded, true) {
                match node.marks.queue_state {
                    QueueState::Unvisited => {}
                    QueueState::Queued => self.candidate_count -= 1,
                    QueueState::Expanded => pending.extend_from_slice(&node.parents),
                }
            }
        }
    }

    fn expand_commit(&mut self, index: u32) -> Result<()> {
        let (parents, marks) = (self.graph.load_node(index)?.parents.clone(), self.get_marks(index));
        marks.queue_state = QueueState::Expanded;
        let is_excluded = marks.is_excluded;
        self.candidate_count -= usize::from(!is_excluded);
        for parent in parents {
            if is_excluded {
                self.exclude_commit(parent);
            }
            self.enqueue_commit(parent)?;
        }
        Ok(())
    }

    /// Walks from the queued wants and from `haves` until no candidate is left, or until one is a cut commit.
    fn propagate_exclusion(&mut self, haves: &[u32]) -> Result<PackedCommits> {
        if self.candidate_count > 0 {
            haves.iter().try_for_each(|index| self.enqueue_commit(*index))?;
        }
        let (mut oldest_candidate_time, mut extra_length) = (i64::MAX, 0);
        while let Some(index) = self.queue.pop_node() {
            let node = self.graph.get_node(index);
            if node.is_cut && !node.marks.is_excluded {
                return self.list_runs(node.position + 1);
            } else if node.is_cut {
                while let Some(index) = self.queue.pop_node() {
                    self.exclude_commit(index);
                }
                break;
            } else if self.candidate_count == 0 {
                extra_length += 1;
                let is_recent = node.time >= oldest_candidate_time;
                let max_extra_length = if is_recent { MAX_EXTRA_WALK_LENGTH } else { MIN_EXTRA_WALK_LENGTH };
                if node.get_position().is_some() || extra_length > max_extra_length {
                    break;
                }
            } else if !node.marks.is_excluded {
                oldest_candidate_time = oldest_candidate_time.min(node.time);
            }
            self.expand_commit(index)?;
        }
        Ok(Vec::new())
    }

    /// Returns the positions before `end`, all of which the wants reach, except those that the queued haves reach.
    fn list_runs(&mut self, mut end: u64) -> Result<PackedCommits> {
        let (mut runs, mut start) = (Vec::new(), 0);
        while let Some(index) = self.queue.pop_node() {
            let node = self.graph.get_node(index);
            if node.marks.is_excluded && node.is_cut {
                start = node.position + 1;
                break;
            } else if node.marks.is_excluded {
                runs.push(node.position + 1..std::mem::replace(&mut end, node.position));
                self.expand_commit(index)?;
            }
        }
        runs.push(start..end);
        Ok(runs.into_iter().rev().filter(|run| !run.is_empty()).collect())
    }

    fn list_commits(&mut self, wants: &[u32], packed_end: Option<u64>) -> Result<Vec<u32>> {
        self.list_nodes(wants, &mut |graph, index| match packed_end {
            Some(end) => Ok(graph.locate_node(index)?.is_none_or(|position| position >= end)),
            None => Ok(true),
        })
    }

    /// Lists parents first, and stops at the commits that are excluded or that `is_selected` rejects.
    fn list_nodes(
        &mut self,
        wants: &[u32],
        is_selected: &mut dyn FnMut(&mut CommitGraph<'a>, u32) -> Result<bool>,
    ) -> Result<Vec<u32>> {
        let mut commits = Vec::new();
        let mut pending: Vec<_> = wants.iter().rev().map(|index| (*index, false)).collect();
        while let Some((index, has_listed_parents)) = pending.pop() {
            let marks = self.get_marks(index);
            if has_listed_parents {
                commits.push(index);
            } else if !marks.is_excluded
                && !std::mem::replace(&mut marks.is_listed, true)
                && is_selected(self.graph, index)?
            {
                pending.push((index, true));
                pending
                    .extend(self.graph.load_node(index)?.parents.iter().rev().map(|parent| (*parent, false)));
                (self.keep_alive)()?;
            }
        }
        Ok(commits)
    }
}
