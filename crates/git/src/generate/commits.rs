//! Walks the commit graph.
//!
//! Commit times only order the walk. A commit is excluded only if a path from a have to it was found,
//! so wrong times can add commits to a pack but never remove one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use refquorum_types::ObjectId;
use smallvec::SmallVec;

use crate::memory::PeakSize;
use crate::{BYTES_PER_OID, ObjectReader, OidMap, Result};

/// A want that is at most this many commits ahead of haves is selected without reading any have.
const MAX_SHORT_WALK_LENGTH: usize = 16;
/// Excluded commits that are visited after the last candidate, in case of equal or decreasing times.
const MAX_EXTRA_WALK_LENGTH: usize = 256;
const MIN_EXTRA_WALK_LENGTH: usize = 5;
/// The memory of a commit and of a link to a parent, with the queues of a walk.
const BYTES_PER_NODE: usize = 2 * size_of::<CommitNode>() + BYTES_PER_OID;
const BYTES_PER_PARENT: usize = 20;

pub(crate) struct CommitNode {
    pub(crate) oid: ObjectId,
    pub(crate) time: i64,
    /// Empty for a shallow commit.
    pub(crate) parents: SmallVec<[u32; 2]>,
    pub(crate) is_shallow: bool,
    /// An excluded commit reaches this one.
    pub(crate) is_excluded: bool,
    is_loaded: bool,
    /// Every path from this commit reaches an excluded commit within a short walk.
    is_bounded: bool,
    queue_state: QueueState,
    is_listed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum QueueState {
    Unvisited,
    Queued,
    Expanded,
}

/// The part of the commit graph that one request has read. Nodes are identified by their index.
pub(crate) struct CommitGraph<'a> {
    reader: &'a ObjectReader<'a>,
    nodes: Vec<CommitNode>,
    indexes: OidMap<u32>,
    /// Newest first, then in the order of insertion.
    queue: BinaryHeap<(i64, Reverse<usize>, u32)>,
    insertion_count: usize,
    /// Number of queued commits that are not excluded.
    candidate_count: usize,
    peak_size: PeakSize,
}

impl<'a> CommitGraph<'a> {
    pub(crate) fn new(reader: &'a ObjectReader<'a>, shallow_commits: &[ObjectId]) -> Self {
        let mut graph = Self {
            reader,
            nodes: Vec::new(),
            indexes: OidMap::default(),
            queue: BinaryHeap::new(),
            insertion_count: 0,
            candidate_count: 0,
            peak_size: PeakSize::default(),
        };
        for index in graph.add_nodes(shallow_commits) {
            graph.nodes[index as usize].is_shallow = true;
        }
        graph
    }

    /// Returns the indexes of `oids`, without reading the commits.
    pub(crate) fn add_nodes(&mut self, oids: &[ObjectId]) -> SmallVec<[u32; 2]> {
        let add_node = |oid: &ObjectId| {
            *self.indexes.entry(*oid).or_insert_with(|| {
                self.nodes.push(CommitNode {
                    oid: *oid,
                    time: 0,
                    parents: SmallVec::new(),
                    is_shallow: false,
                    is_excluded: false,
                    is_loaded: false,
                    is_bounded: false,
                    queue_state: QueueState::Unvisited,
                    is_listed: false,
                });
                self.nodes.len() as u32 - 1
            })
        };
        oids.iter().map(add_node).collect()
    }

    pub(crate) fn get_node(&self, index: u32) -> &CommitNode {
        &self.nodes[index as usize]
    }

    pub(crate) fn load_node(&mut self, index: u32) -> Result<&CommitNode> {
        let CommitNode { oid, is_loaded, is_shallow, .. } = *self.get_node(index);
        if !is_loaded {
            let (time, parents) =
                self.reader.load_commit(&oid, |commit| (commit.get_commit_time(), commit.parents))?;
            let parents = self.add_nodes(if is_shallow { &[] } else { &parents });
            let growth = self.peak_size.record_size(BYTES_PER_NODE * self.nodes.len());
            self.reader.charge_bytes(growth + BYTES_PER_PARENT * parents.len())?;
            let node = &mut self.nodes[index as usize];
            (node.time, node.parents, node.is_loaded) = (time, parents, true);
        }
        Ok(self.get_node(index))
    }

    /// Returns the commits that `wants` reach and `haves` do not, parents first. With `min_time`, the walk
    /// also stops at older commits, and takes no shortcut that could select an ancestor of a have.
    pub(crate) fn select_commits(
        &mut self,
        wants: &[ObjectId],
        haves: &[ObjectId],
        min_time: Option<i64>,
        keep_alive: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Vec<u32>> {
        let (wants, haves) = (self.add_nodes(wants), self.add_nodes(haves));
        haves.iter().for_each(|index| self.exclude_commit(*index));
        if !haves.is_empty() {
            for want in &wants {
                if min_time.is_some() || !self.try_short_walk(*want)? {
                    self.enqueue_commit(*want)?;
                }
                keep_alive()?;
            }
            if self.candidate_count > 0 {
                haves.iter().try_for_each(|index| self.enqueue_commit(*index).and_then(|()| keep_alive()))?;
                self.propagate_exclusion(keep_alive)?;
            }
        }
        self.list_commits(&wants, min_time.unwrap_or(i64::MIN), keep_alive)
    }

    /// Returns the commits on the paths from `wants` that do not pass `boundary`, parents first.
    pub(crate) fn select_until_boundary(
        &mut self,
        wants: &[ObjectId],
        boundary: &[ObjectId],
        keep_alive: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Vec<u32>> {
        let wants = self.add_nodes(wants);
        self.add_nodes(boundary).into_iter().for_each(|index| self.exclude_commit(index));
        self.list_commits(&wants, i64::MIN, keep_alive)
    }

    fn try_short_walk(&mut self, want: u32) -> Result<bool> {
        let mut visited = SmallVec::<[u32; MAX_SHORT_WALK_LENGTH]>::new();
        let mut pending = SmallVec::<[u32; 8]>::from_slice(&[want]);
        while let Some(index) = pending.pop() {
            let node = self.get_node(index);
            if node.is_excluded || node.is_bounded || visited.contains(&index) {
                continue;
            }
            let parents = &self.load_node(index)?.parents;
            if parents.is_empty() || visited.len() == MAX_SHORT_WALK_LENGTH {
                return Ok(false);
            }
            visited.push(index);
            pending.extend_from_slice(parents);
        }
        visited.iter().for_each(|index| self.nodes[*index as usize].is_bounded = true);
        Ok(true)
    }

    fn enqueue_commit(&mut self, index: u32) -> Result<()> {
        if self.load_node(index)?.queue_state == QueueState::Unvisited {
            let node = &mut self.nodes[index as usize];
            node.queue_state = QueueState::Queued;
            self.candidate_count += usize::from(!node.is_excluded);
            self.insertion_count += 1;
            self.queue.push((node.time, Reverse(self.insertion_count), index));
        }
        Ok(())
    }

    /// Excludes a commit and its ancestors that the walk has already passed.
    fn exclude_commit(&mut self, index: u32) {
        let mut pending = SmallVec::<[u32; 8]>::from_slice(&[index]);
        while let Some(index) = pending.pop() {
            let node = &mut self.nodes[index as usize];
            if !std::mem::replace(&mut node.is_excluded, true) {
                match node.queue_state {
                    QueueState::Unvisited => {}
                    QueueState::Queued => self.candidate_count -= 1,
                    QueueState::Expanded => pending.extend_from_slice(&node.parents),
                }
            }
        }
    }

    fn propagate_exclusion(&mut self, keep_alive: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        let mut oldest_candidate_time = i64::MAX;
        let mut extra_length = 0;
        while let Some((time, _, index)) = self.queue.pop() {
            if self.candidate_count == 0 {
                extra_length += 1;
                let max_extra_length =
                    if time >= oldest_candidate_time { MAX_EXTRA_WALK_LENGTH } else { MIN_EXTRA_WALK_LENGTH };
                if extra_length > max_extra_length {
                    break;
                }
            }
            let node = &mut self.nodes[index as usize];
            node.queue_state = QueueState::Expanded;
            let is_excluded = node.is_excluded;
            if !is_excluded {
                self.candidate_count -= 1;
                oldest_candidate_time = oldest_candidate_time.min(time);
            }
            for parent in node.parents.clone() {
                if is_excluded {
                    self.exclude_commit(parent);
                }
                self.enqueue_commit(parent)?;
            }
            keep_alive()?;
        }
        Ok(())
    }

    fn list_commits(
        &mut self,
        wants: &[u32],
        min_time: i64,
        keep_alive: &mut dyn FnMut() -> Result<()>,
    ) -> Result<Vec<u32>> {
        let mut commits = Vec::new();
        let mut pending: Vec<_> = wants.iter().rev().map(|index| (*index, false)).collect();
        while let Some((index, has_listed_parents)) = pending.pop() {
            let node = &mut self.nodes[index as usize];
            if has_listed_parents {
                commits.push(index);
            } else if !node.is_excluded && !std::mem::replace(&mut node.is_listed, true) {
                let node = self.load_node(index)?;
                if node.time >= min_time {
                    pending.push((index, true));
                    pending.extend(node.parents.iter().rev().map(|parent| (*parent, false)));
                }
                keep_alive()?;
            }
        }
        Ok(commits)
    }
}
