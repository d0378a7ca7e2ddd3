//! Propagates marks from commits to their parents.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;

use super::{CommitGraph, NodeIndex};
use crate::Result;

/// A queue is passed over at most this many times in a row. Otherwise, one commit that is dated too early would wait
/// until the other queues have walked the whole history.
const MAX_SKIP_COUNT: u32 = 8;
const QUEUE_COUNT: usize = 3;

pub(super) type Marks = u64;
/// The time, the order of insertion, the commit and its marks. The entry is outdated once the commit has more marks.
type QueueEntry = (i64, Reverse<u64>, NodeIndex, Marks);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    Left,
    Right,
    /// These commits cannot change the result. They are visited only so that their marks close other commits.
    Closed,
}

/// Visits commits by descending time. A commit is visited again if it gains a mark after its visit.
#[derive(Default)]
pub(super) struct MarkingWalk {
    marks: HashMap<NodeIndex, Marks>,
    /// The commits that have gained a mark since the last [`Self::pop_node`].
    unqueued: Vec<(NodeIndex, Marks)>,
    queues: [BinaryHeap<QueueEntry>; QUEUE_COUNT],
    skip_counts: [u32; QUEUE_COUNT],
    insertion_count: u64,
}

impl MarkingWalk {
    pub(super) fn get_marks(&self, index: NodeIndex) -> Marks {
        self.marks.get(&index).copied().unwrap_or(0)
    }

    pub(super) fn list_marked_nodes(&self, mark: Marks) -> impl Iterator<Item = NodeIndex> {
        self.marks.iter().filter(move |(_, marks)| *marks & mark != 0).map(|(index, _)| *index)
    }

    pub(super) fn mark_nodes(&mut self, indexes: &[NodeIndex], new_marks: Marks) {
        for index in indexes {
            let marks = self.marks.entry(*index).or_default();
            if *marks & new_marks != new_marks {
                *marks |= new_marks;
                self.unqueued.push((*index, *marks));
            }
        }
    }

    /// Returns the next commit, which is loaded, and its marks. Returns `None` if only closed commits are left.
    /// Between calls, `select_queue` may change only towards [`Queue::Closed`].
    pub(super) fn pop_node(
        &mut self,
        graph: &mut CommitGraph<'_>,
        select_queue: impl Fn(Marks) -> Queue,
    ) -> Result<Option<(NodeIndex, Marks)>> {
        for (index, marks) in self.unqueued.drain(..) {
            self.insertion_count += 1;
            let entry = (graph.load_node(index)?.time, Reverse(self.insertion_count), index, marks);
            self.queues[select_queue(marks) as usize].push(entry);
        }
        let capacity: usize = self.queues.iter().map(BinaryHeap::capacity).sum();
        graph.reader.charge_bytes(graph.peak_queue_size.record_size(capacity * size_of::<QueueEntry>()))?;
        for queue in [Queue::Left, Queue::Right, Queue::Closed] {
            while let Some(&entry @ (.., index, marks)) = self.queues[queue as usize].peek()
                && (marks != self.get_marks(index) || select_queue(marks) != queue)
            {
                self.queues[queue as usize].pop();
                if marks == self.get_marks(index) {
                    self.queues[Queue::Closed as usize].push(entry);
                }
            }
        }
        if self.queues[Queue::Left as usize].is_empty() && self.queues[Queue::Right as usize].is_empty() {
            return Ok(None);
        }
        let get_priority = |queue: &usize| {
            self.queues[*queue].peek().map(|entry| (self.skip_counts[*queue] >= MAX_SKIP_COUNT, *entry))
        };
        let selected = (0..QUEUE_COUNT).max_by_key(get_priority).expect("QUEUE_COUNT is positive");
        for (queue, skip_count) in self.skip_counts.iter_mut().enumerate() {
            *skip_count =
                if queue == selected || self.queues[queue].is_empty() { 0 } else { *skip_count + 1 };
        }
        Ok(self.queues[selected].pop().map(|(.., index, marks)| (index, marks)))
    }
}
