//! The members of a group: the nodes that may hold a vote which no other node has taken over.

use std::collections::BTreeSet;

use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// The default and the maximum of `tolerated_rollback_count`.
pub const MAX_ROLLBACK_COUNT: usize = SEAT_COUNT - QUORUM_SIZE;

/// An earlier occupant of a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub node: NodeId,
    pub seat_index: usize,
    /// The epoch in which the next occupancy began.
    pub successor_epoch: Epoch,
}

impl ClusterMap {
    pub fn get_predecessors(&self, group: GroupId) -> &[Predecessor] {
        self.predecessors.get(&group).map_or(&[], Vec::as_slice)
    }

    /// Returns the occupants and the predecessors of `group`.
    pub fn list_members(&self, group: GroupId) -> BTreeSet<NodeId> {
        let occupants = self.get_group(group).into_iter().flat_map(|group| group.seats.map(|seat| seat.node));
        occupants.chain(self.get_predecessors(group).iter().map(|predecessor| predecessor.node)).collect()
    }

    /// Returns whether a merge of `group` may continue with the members that satisfy `is_present`. Either all others are
    /// declared lost, or `tolerated_rollback_count` leaves a margin for them and for those that fail `is_intact`.
    pub fn has_required_members(
        &self,
        group: GroupId,
        is_present: impl Fn(NodeId) -> bool,
        is_intact: impl Fn(NodeId) -> bool,
    ) -> bool {
        let members = self.list_members(group);
        members.difference(&self.lost_nodes).all(|node| is_present(*node))
            || members.iter().filter(|node| !is_present(**node) || !is_intact(**node)).count()
                <= self.omissible_member_count
    }

    pub fn is_predecessor(&self, group: GroupId, node: NodeId) -> bool {
        self.get_predecessors(group).iter().any(|predecessor| predecessor.node == node)
    }

    /// Iterates over the groups in which `node` is a predecessor.
    pub fn iterate_preceded_groups(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.predecessors.keys().copied().filter(move |group| self.is_predecessor(*group, node))
    }

    /// Returns the next version without the predecessors and the recovery sources that complete copies have
    /// replaced, or `None` if there are none. `has_complete_copy` is asked about occupants.
    pub fn record_complete_copies(
        &self,
        has_complete_copy: impl Fn(GroupId, NodeId) -> bool,
    ) -> Option<Self> {
        let get_occupants = |group: GroupId| self.groups[group.0 as usize].seats.map(|seat| seat.node);
        let (mut predecessors, mut recoveries) = (self.predecessors.clone(), self.recoveries.clone());
        predecessors.retain(|&group, predecessors| {
            let occupants = get_occupants(group);
            let is_complete = occupants.map(|node| has_complete_copy(group, node));
            // A node that still holds the replica of another seat must not count for two.
            let holds_other_seat = |node| {
                self.get_predecessors(group)
                    .iter()
                    .any(|old| old.node == node && !is_complete[old.seat_index])
            };
            predecessors
                .retain(|old| !is_complete[old.seat_index] || holds_other_seat(occupants[old.seat_index]));
            !predecessors.is_empty()
        });
        for (&group, recovery) in &mut recoveries {
            let voters = get_occupants(group).into_iter().filter(|node| has_complete_copy(group, *node));
            recovery.sources.take_if(|_| voters.count() >= QUORUM_SIZE);
        }
        (predecessors != self.predecessors || recoveries != self.recoveries).then(|| Self {
            version: self.version + 1,
            predecessors,
            recoveries,
            ..self.clone()
        })
    }
}
