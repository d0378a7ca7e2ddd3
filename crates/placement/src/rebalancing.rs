//! Advances the moves of a map by one step.
//!
//! A repair takes effect at once, as does the return of a seat that is still being copied. Any other move is first
//! pending: its destination makes a first copy of the group while the group still has five voters,
//! and only then does the epoch increase.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};

use crate::{ClusterMap, Move, MoveConstraints, MoveLimits, NodeState, PlacementError};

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
    /// No unresponsive node receives or releases a seat, unless it is dead or the seat is one of `failed_seats`.
    pub fn advance_moves(
        &self,
        observer: &impl ClusterObserver,
        limits: MoveLimits,
        constraints: &MoveConstraints,
    ) -> Result<Option<Self>, PlacementError> {
        let needs_repair = |group, node| {
            self.get_node(node).is_some_and(|node| node.state == NodeState::Dead)
                || constraints.failed_seats.contains(&(group, node))
        };
        let is_voting = |group, node| observer.is_responsive(node) && observer.is_voting(group, node);
        let (mut due_moves, mut pending_moves) = (Vec::new(), BTreeMap::new());
        let repaired_groups = LazyCell::new(|| {
            let is_seat_voting = |group: GroupId, seat_index: usize| {
                is_voting(group, self.groups[group.0 as usize].seats[seat_index].node)
            };
            let moves = self.plan_constrained_moves(is_seat_voting, limits, constraints).into_iter();
            moves
                .filter(|planned| needs_repair(planned.group, planned.from))
                .map(|planned| planned.group)
                .collect::<BTreeSet<_>>()
        });
        for &seat_move in self.pending_moves.values() {
            let Move { group, from, to, .. } = seat_move;
            let nodes = self.groups[group.0 as usize].seats.map(|seat| seat.node);
            let voters = nodes.into_iter().filter(|node| is_voting(group, *node));
            // A dead voter without a successor does not prevent the move.
            let cancels_move = |node| {
                needs_repair(group, node)
                    && (node == from || !is_voting(group, node) || repaired_groups.contains(&group))
            };
            let is_cancelled = nodes.into_iter().any(cancels_move);
            let is_due = observer.is_responsive(to)
                && match needs_repair(group, from) {
                    true => voters.filter(|node| *node != from).count() >= QUORUM_SIZE,
                    false => !is_cancelled && voters.count() == SEAT_COUNT && observer.is_prepared(group, to),
                };
            if is_due {
                due_moves.push(seat_move);
            } else if !is_cancelled {
                pending_moves.insert(group, seat_move);
            }
        }

        // New moves are planned as if the earlier ones had taken effect.
        let earlier_moves: Vec<Move> = due_moves.iter().chain(pending_moves.values()).copied().collect();
        let mut projected = self.apply_moves(&earlier_moves)?;
        // A draining node receives no seat, and keeps the seats in which it does not vote.
        for node in &mut projected.nodes {
            if node.state == NodeState::Active && !observer.is_responsive(node.id) {
                node.state = NodeState::Draining;
            }
        }
        let is_seat_voting = |group: GroupId, seat_index: usize| {
            let [current, next] =
                [self, &projected].map(|map| map.groups[group.0 as usize].seats[seat_index]);
            current == next && is_voting(group, current.node)
        };
        let cancels_copy =
            |Move { group, from, to, .. }| self.is_predecessor(group, to) && !is_voting(group, from);
        for seat_move in projected.plan_constrained_moves(is_seat_voting, limits, constraints) {
            let index = seat_move.group.0 as usize;
            if projected.groups[index] != self.groups[index] {
                // A step moves at most one seat of a group.
            } else if needs_repair(seat_move.group, seat_move.from) || cancels_copy(seat_move) {
                due_moves.push(seat_move);
            } else {
                pending_moves.insert(seat_move.group, seat_move);
            }
        }
        if due_moves.is_empty() && pending_moves == self.pending_moves {
            return Ok(None);
        }
        Ok(Some(Self { pending_moves, ..self.apply_moves(&due_moves)? }))
    }

    /// Returns whether only active nodes hold seats, no move is pending, and none would be planned if every seat voted.
    pub fn is_balanced(&self) -> bool {
        let is_active = |node| self.get_node(node).is_some_and(|node| node.state == NodeState::Active);
        self.groups.iter().flat_map(|group| group.seats).all(|seat| is_active(seat.node))
            && self.pending_moves.is_empty()
            && self.plan_moves(|_, _| true, MoveLimits::default()).is_empty()
    }
}
