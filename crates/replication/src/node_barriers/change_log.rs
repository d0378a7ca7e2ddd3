//! The answering side: the latest change of each recently changed repository of this node.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{Epoch, GroupId, NodeId, RepositoryId};

use super::{NodeBarrierReply, NodeBarrierRequest, RunCounter, Summary};

pub(super) struct ChangeLog {
    /// The position of the latest change.
    end: RunCounter,
    /// The position of the latest change that was evicted. A lower cursor has a gap.
    evicted_position: u64,
    changes: BTreeMap<u64, (RepositoryId, Summary)>,
    positions: BTreeMap<RepositoryId, u64>,
    /// The groups whose changes each peer receives.
    subscriptions: BTreeSet<(NodeId, GroupId)>,
}

impl ChangeLog {
    pub fn new(run: u64) -> Self {
        Self {
            end: RunCounter { run, counter: 0 },
            evicted_position: 0,
            changes: BTreeMap::new(),
            positions: BTreeMap::new(),
            subscriptions: BTreeSet::new(),
        }
    }

    pub fn append_change(&mut self, repository: &RepositoryId, summary: Summary, capacity: usize) {
        self.end.counter += 1;
        if let Some(previous_position) = self.positions.insert(repository.clone(), self.end.counter) {
            self.changes.remove(&previous_position);
        }
        self.changes.insert(self.end.counter, (repository.clone(), summary));
        if self.changes.len() > capacity
            && let Some((position, (evicted, _))) = self.changes.pop_first()
        {
            self.positions.remove(&evicted);
            self.evicted_position = position;
        }
    }

    pub fn get_summary(&self, repository: &RepositoryId) -> Option<Summary> {
        self.positions.get(repository).map(|position| self.changes[position].1)
    }

    pub fn add_subscription(&mut self, peer: NodeId, group: GroupId) {
        self.subscriptions.insert((peer, group));
    }

    /// Covers up to `max_change_count` changes after the cursor, or none if the cursor is not valid.
    pub fn build_reply(
        &self,
        peer: NodeId,
        request: &NodeBarrierRequest,
        max_change_count: usize,
        get_voting_epoch: impl Fn(GroupId) -> Option<Epoch>,
    ) -> NodeBarrierReply {
        let is_valid =
            |cursor: &RunCounter| cursor.run == self.end.run && cursor.counter >= self.evicted_position;
        let start = request.cursor.filter(is_valid).unwrap_or(self.end);
        let (mut end, mut changes) = (start, Vec::new());
        for (position, change) in self.changes.range(start.counter + 1..).take(max_change_count) {
            end.counter = *position;
            changes.extend(self.subscriptions.contains(&(peer, change.0.group)).then(|| change.clone()));
        }
        let epochs = request.groups.iter().filter_map(|group| Some((*group, get_voting_epoch(*group)?)));
        NodeBarrierReply {
            id: request.id,
            start,
            end: end.counter,
            is_truncated: end != self.end,
            changes,
            epochs: epochs.collect(),
        }
    }
}
