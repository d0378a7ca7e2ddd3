//! Advances the moves of a map by one step.
//!
//! A repair takes effect at once. Any other move is first pending: its destination makes a first copy of the group
//! while the group still has five voters, and only then does the epoch increase.

use std::collections::BTreeMap;

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};

use crate::{ClusterMap, Move, MoveLimits, NodeState, PlacementError};

/// What the planning node knows of the others.
pub trait ClusterObserver {
    fn is_responsive(&self, node: NodeId) -> bool;
    /// Returns whether `node` votes in its seat of `group`.
    fn is_voting(&self, group: GroupId, node: NodeId) -> bool;
    /// Returns whether `node` has made the first copy of `group` for a pending move.
    fn is_prepared(&self, group: GroupId, node: NodeId) -> bool;
}

impl ClusterMap {
    /// Returns the next version, or `None` if no move can begin, end or be cancelled.
    ///
    /// No unresponsive node receives or releases a seat, unless it is dead.
    pub fn advance_moves(
        &self,
        observer: &impl ClusterObserver,
        limits: MoveLimits,
    ) -> Result<Option<Self>, PlacementError> {
        let is_dead = |node| self.get_node(node).is_some_and(|node| node.state == NodeState::Dead);
        let is_voting = |group, node| observer.is_responsive(node) && observer.is_voting(group, node);
        let layout = self.get_layout();
        // A drain may have chosen another node than the intended one.
        let is_needed = |pending: &Move| {
            layout.targets[pending.group.0 as usize].contains(&pending.to)
                || self.get_node(pending.from).is_some_and(|node| node.state != NodeState::Active)
        };
        let (mut due_moves, mut pending_moves) = (Vec::new(), BTreeMap::new());
        for &seat_move in self.pending_moves.values().filter(|pending| is_needed(pending)) {
            let Move { group, from, to, .. } = seat_move;
            let nodes = self.groups[group.0 as usize].seats.map(|seat| seat.node);
            let voter_count =
                nodes.iter().filter(|node| !is_dead(**node) && is_voting(group, **node)).count();
            let is_due = observer.is_responsive(to)
                && match is_dead(from) {
                    true => voter_count >= QUORUM_SIZE,
                    false => voter_count == SEAT_COUNT && observer.is_prepared(group, to),
                };
            if is_due {
                due_moves.push(seat_move);
            } else if !nodes.into_iter().any(is_dead) {
                pending_moves.insert(group, seat_move);
            }
        }

        let is_seat_voting = |group: GroupId, seat_index: usize| {
            is_voting(group, self.groups[group.0 as usize].seats[seat_index].node)
        };
        // The due moves still count as pending, so this step moves no other seat of their groups.
        let earlier_moves =
            due_moves.iter().chain(pending_moves.values()).map(|earlier| (earlier.group, *earlier));
        let map =
            Self { pending_moves: earlier_moves.collect(), layout: layout.into_owned(), ..self.clone() };
        for seat_move in map.plan_moves_to_nodes(is_seat_voting, |node| observer.is_responsive(node), limits)
        {
            if is_dead(seat_move.from) {
                due_moves.push(seat_move);
            } else {
                pending_moves.insert(seat_move.group, seat_move);
            }
        }
        if due_moves.is_empty() && pending_moves == self.pending_moves {
            return Ok(None);
        }
        Ok(Some(Self { pending_moves, ..map.apply_moves(&due_moves)? }))
    }

    /// Returns whether no move is pending, and none would be planned if every seat voted.
    pub fn is_balanced(&self) -> bool {
        self.pending_moves.is_empty() && self.plan_moves(|_, _| true, MoveLimits::default()).is_empty()
    }
}
