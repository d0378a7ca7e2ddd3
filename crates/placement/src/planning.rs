//! Plans the next step of seat moves.
//!
//! Each site divides its seats among its nodes by weight, which gives each node a target count. A seat moves only
//! from a node above its target to one below, unless it has to leave its node and no such destination exists.

use std::cmp::Reverse;

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};

use crate::apportionment::{apportion_seats, compute_rank, compute_seat_cost};
use crate::site::SiteSummary;
use crate::{ClusterMap, NodeState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub group: GroupId,
    pub seat_index: usize,
    pub from: NodeId,
    pub to: NodeId,
}

/// Both limits include the copies in progress: the seats of nodes that are not dead and do not vote.
///
/// One node counts for at most `max_moves_per_node` of them, so a node that is down does not stop all moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveLimits {
    pub max_moves: usize,
    /// Applies to the seats that a node receives and, separately, to those that a live node releases in one step.
    pub max_moves_per_node: usize,
}

impl MoveLimits {
    pub const UNLIMITED: Self = Self { max_moves: usize::MAX, max_moves_per_node: usize::MAX };
}

impl Default for MoveLimits {
    fn default() -> Self {
        Self { max_moves: 1024, max_moves_per_node: 256 }
    }
}

/// Why a seat may move, in order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// The occupant is dead.
    Repair,
    /// The occupant is draining, or a dedication excludes it.
    Eviction,
    /// The occupant is above its target.
    Balance,
}

/// A seat whose group has enough voters for it to move. Nodes are indexes into `ClusterMap::nodes`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    reason: Reason,
    /// Among repairs, the groups with the fewest voters come first.
    voter_count: usize,
    /// A dead node that has returned keeps its vote until the seats without a voter have moved.
    is_voting: bool,
    /// A pseudo-random order keeps the groups of each node spread over many peers.
    rank: u64,
    group: GroupId,
    seat_index: usize,
    occupants: [usize; SEAT_COUNT],
}

/// The counts of one node, including the moves planned so far.
#[derive(Clone, Default)]
struct NodeLoad {
    /// Seats in undedicated groups.
    seat_count: usize,
    /// `None` if the node must hold no seat of an undedicated group.
    target_count: Option<usize>,
    incoming_count: usize,
    outgoing_count: usize,
}

impl NodeLoad {
    fn is_above_target(&self) -> bool {
        self.seat_count > self.target_count.unwrap_or(0)
    }

    fn is_below_target(&self) -> bool {
        self.seat_count < self.target_count.unwrap_or(0)
    }
}

struct Planner<'a> {
    map: &'a ClusterMap,
    summary: SiteSummary<'a>,
    loads: Vec<NodeLoad>,
    max_moves_per_node: usize,
}

impl ClusterMap {
    /// Returns the next moves, for `apply_moves`. `is_seat_voting` receives a group and a seat index.
    ///
    /// A step moves at most one seat of a group, within its site. The seat of a dead node moves if at least three
    /// other seats vote, and any other seat only if all five vote. A dead node that has returned is a voter.
    pub fn plan_moves(
        &self,
        is_seat_voting: impl Fn(GroupId, usize) -> bool,
        limits: MoveLimits,
    ) -> Vec<Move> {
        let mut planner = Planner::new(self, limits.max_moves_per_node);
        let candidates = planner.collect_candidates(is_seat_voting);
        let copy_count =
            planner.loads.iter().map(|load| load.incoming_count.min(limits.max_moves_per_node)).sum();
        let mut is_group_moved = vec![false; self.groups.len()];
        let moves = candidates.iter().filter_map(|candidate| {
            let is_moved = &mut is_group_moved[candidate.group.0 as usize];
            if *is_moved {
                return None;
            }
            planner.plan_move(candidate).inspect(|_| *is_moved = true)
        });
        moves.take(limits.max_moves.saturating_sub(copy_count)).collect()
    }
}

impl<'a> Planner<'a> {
    fn new(map: &'a ClusterMap, max_moves_per_node: usize) -> Self {
        let summary = SiteSummary::new(map);
        let seat_counts = &summary.shared_seat_counts;
        let mut loads: Vec<_> =
            seat_counts.iter().map(|&seat_count| NodeLoad { seat_count, ..NodeLoad::default() }).collect();
        for site in &summary.sites {
            let holders: Vec<_> =
                site.shared_nodes.iter().map(|&node| (map.nodes[node].weight, seat_counts[node])).collect();
            let target_counts = apportion_seats(&holders, site.shared_seat_count, site.shared_group_count);
            for (&node, target_count) in site.shared_nodes.iter().zip(target_counts) {
                loads[node].target_count = Some(target_count);
            }
        }
        Self { map, summary, loads, max_moves_per_node }
    }

    /// Returns the movable seats in order of priority, and counts the copies in progress.
    fn collect_candidates(&mut self, is_seat_voting: impl Fn(GroupId, usize) -> bool) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for (group, seats) in self.map.iterate_groups() {
            let occupants = self.map.get_occupant_indexes(seats);
            let voting_seats: [_; SEAT_COUNT] = std::array::from_fn(|index| is_seat_voting(group, index));
            let voter_count = voting_seats.into_iter().filter(|is_voting| *is_voting).count();
            for (seat_index, (node, is_voting)) in occupants.into_iter().zip(voting_seats).enumerate() {
                if self.map.nodes[node].state != NodeState::Dead {
                    self.loads[node].incoming_count += usize::from(!is_voting);
                }
                let Some(reason) = self.find_reason(group, node) else { continue };
                let min_voter_count =
                    if reason == Reason::Repair { QUORUM_SIZE + usize::from(is_voting) } else { SEAT_COUNT };
                if voter_count >= min_voter_count {
                    let rank = compute_rank(self.map.version, u64::from(group.0) << 8 | seat_index as u64);
                    candidates.push(Candidate {
                        reason,
                        voter_count,
                        is_voting,
                        rank,
                        group,
                        seat_index,
                        occupants,
                    });
                }
            }
        }
        candidates.sort_unstable();
        candidates
    }

    fn find_reason(&self, group: GroupId, node_index: usize) -> Option<Reason> {
        let (node, load) = (&self.map.nodes[node_index], &self.loads[node_index]);
        match (node.state, self.map.dedicated_groups.get(&group)) {
            (NodeState::Dead, _) => Some(Reason::Repair),
            (NodeState::Draining, _) => Some(Reason::Eviction),
            (NodeState::Active, Some(nodes)) => (!nodes.contains(&node.id)).then_some(Reason::Eviction),
            (NodeState::Active, None) if load.target_count.is_none() => Some(Reason::Eviction),
            (NodeState::Active, None) => load.is_above_target().then_some(Reason::Balance),
        }
    }

    fn plan_move(&mut self, candidate: &Candidate) -> Option<Move> {
        let &Candidate { reason, group, seat_index, occupants, .. } = candidate;
        let source = occupants[seat_index];
        let load = &self.loads[source];
        let is_source_busy = reason != Reason::Repair && load.outgoing_count >= self.max_moves_per_node;
        if is_source_busy || (reason == Reason::Balance && !load.is_above_target()) {
            return None;
        }
        let destination = self.select_destination(candidate)?;
        self.loads[source].outgoing_count += 1;
        self.loads[destination].incoming_count += 1;
        if !self.map.dedicated_groups.contains_key(&group) {
            self.loads[source].seat_count -= 1;
            self.loads[destination].seat_count += 1;
        }
        Some(Move { group, seat_index, from: self.map.nodes[source].id, to: self.map.nodes[destination].id })
    }

    fn select_destination(&self, candidate: &Candidate) -> Option<usize> {
        let nodes = &self.map.nodes;
        let source = candidate.occupants[candidate.seat_index];
        let site = self.summary.get_site_of_node(source);
        let is_outside_group = |node: &usize| !candidate.occupants.contains(node);
        let has_capacity = |node: &usize| self.loads[*node].incoming_count < self.max_moves_per_node;

        if let Some(reserved_nodes) = self.map.dedicated_groups.get(&candidate.group) {
            let reserved_nodes = reserved_nodes.iter().map(|node| self.map.node_indexes[node]);
            let destination = reserved_nodes
                .filter(is_outside_group)
                .find(|&node| nodes[node].state == NodeState::Active && nodes[node].site == site.name);
            // Without an active reserved node, an undedicated node holds the seat.
            if destination.is_some() || nodes[source].state == NodeState::Active {
                return destination.filter(has_capacity);
            }
        }

        let destinations = site.shared_nodes.iter().copied().filter(is_outside_group);
        let is_below_target = |node: &usize| self.loads[*node].is_below_target();
        // A repair does not wait for a busy node, because the group has fewer than five replicas meanwhile.
        let must_be_below_target = match candidate.reason {
            Reason::Repair => false,
            Reason::Eviction => destinations.clone().any(|node| is_below_target(&node)),
            Reason::Balance => true,
        };
        destinations
            .filter(|node| has_capacity(node) && (is_below_target(node) || !must_be_below_target))
            .min_by_key(|node| {
                let cost = compute_seat_cost(self.loads[*node].seat_count, nodes[*node].weight.into());
                (Reverse(is_below_target(node)), cost, compute_rank(candidate.rank, nodes[*node].id.0))
            })
    }
}
