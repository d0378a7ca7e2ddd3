//! Plans the next step of seat moves.
//!
//! The nodes of one cell and site divide its seats by weight, which gives each a target count. A seat moves only into
//! its cell, or from a node above its target to one below, unless it has to leave its node.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use refquorum_types::{ClusterVersion, GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};

use crate::apportionment::{compute_rank, compute_seat_cost};
use crate::load::NodeLoad;
use crate::site::SiteSummary;
use crate::{ClusterMap, MoveConstraints, NodeState};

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
    /// The occupant is dead, or the seat is one of `MoveConstraints::failed_seats`.
    Repair,
    /// The occupant is draining, or a dedication excludes it.
    Eviction,
    /// The occupant is above its target, or outside the group's cell.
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
    /// False if another node has retained the data, and can take the seat back.
    needs_full_copy: bool,
    /// A pseudo-random order keeps the groups of each node spread over many peers.
    rank: u64,
    group: GroupId,
    seat_index: usize,
    occupants: [usize; SEAT_COUNT],
}

struct Planner<'a> {
    map: &'a ClusterMap,
    constraints: &'a MoveConstraints,
    summary: SiteSummary<'a>,
    loads: Vec<NodeLoad>,
    group_sizes: BTreeMap<GroupId, u64>,
    /// The nodes that have retained the data of each group.
    retaining_nodes: BTreeMap<GroupId, Vec<usize>>,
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
        self.plan_constrained_moves(is_seat_voting, limits, &MoveConstraints::default())
    }

    /// Like `plan_moves`. A seat whose occupant does not vote yet also returns to its predecessor if three others vote.
    pub(crate) fn plan_constrained_moves(
        &self,
        is_seat_voting: impl Fn(GroupId, usize) -> bool,
        limits: MoveLimits,
        constraints: &MoveConstraints,
    ) -> Vec<Move> {
        let mut planner = Planner::new(self, constraints, limits.max_moves_per_node);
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
    fn new(map: &'a ClusterMap, constraints: &'a MoveConstraints, max_moves_per_node: usize) -> Self {
        let summary = SiteSummary::new(map);
        let (loads, group_sizes) = (map.compute_loads(&summary), constraints.compute_group_sizes());
        let mut retaining_nodes = BTreeMap::<_, Vec<_>>::new();
        for (index, node) in map.nodes.iter().enumerate() {
            for group in constraints.get_space(node.id).iter().flat_map(|space| &space.intact_groups) {
                retaining_nodes.entry(*group).or_default().push(index);
            }
        }
        Self { map, constraints, summary, loads, group_sizes, retaining_nodes, max_moves_per_node }
    }

    /// Returns the movable seats in order of priority, and counts the copies in progress.
    fn collect_candidates(&mut self, is_seat_voting: impl Fn(GroupId, usize) -> bool) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for (group, seats) in self.map.iterate_groups() {
            let occupants = self.map.get_occupant_indexes(seats);
            let voting_seats: [_; SEAT_COUNT] = std::array::from_fn(|index| is_seat_voting(group, index));
            let voter_count = voting_seats.into_iter().filter(|is_voting| *is_voting).count();
            let returning_nodes = self.match_returning_nodes(group, occupants);
            for (seat_index, (node, is_voting)) in occupants.into_iter().zip(voting_seats).enumerate() {
                if self.map.nodes[node].state != NodeState::Dead && !is_voting {
                    self.record_copy(group, node);
                }
                let Some(reason) = self.find_reason(group, node) else { continue };
                let returning_node = returning_nodes[seat_index];
                if let Some(node) = returning_node {
                    self.loads[node].returning_count += 1;
                }
                let cancels_copy = !is_voting
                    && returning_node.is_some_and(|node| self.is_seat_predecessor(group, seat_index, node));
                let min_voter_count = match reason == Reason::Repair || cancels_copy {
                    true => QUORUM_SIZE + usize::from(is_voting),
                    false => SEAT_COUNT,
                };
                if voter_count >= min_voter_count {
                    let rank = compute_rank(self.map.version, u64::from(group.0) << 8 | seat_index as u64);
                    candidates.push(Candidate {
                        reason,
                        voter_count,
                        is_voting,
                        needs_full_copy: returning_node.is_none(),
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

    /// Returns for each movable seat a node below its target that has retained the data of `group`, and has space
    /// for the rest.
    fn match_returning_nodes(
        &self,
        group: GroupId,
        occupants: [usize; SEAT_COUNT],
    ) -> [Option<usize>; SEAT_COUNT] {
        let (mut matches, sites) = ([None; SEAT_COUNT], &self.summary.site_indexes);
        let seats = &self.map.groups[group.0 as usize].seats;
        for &node in self.retaining_nodes.get(&group).into_iter().flatten() {
            let is_movable = |index: &usize| {
                matches[*index].is_none()
                    && sites[occupants[*index]] == sites[node]
                    && self.find_reason(group, occupants[*index]).is_some()
            };
            let seat_index = (0..SEAT_COUNT).filter(is_movable).max_by_key(|index| {
                (self.is_seat_predecessor(group, *index, node), seats[*index].since_epoch)
            });
            if let Some(seat_index) = seat_index
                && !occupants.contains(&node)
                && !self.map.dedicated_groups.contains_key(&group)
                && self.is_below_target(group, node)
                && self.has_free_space(group, node)
            {
                matches[seat_index] = Some(node);
            }
        }
        matches
    }

    fn is_seat_predecessor(&self, group: GroupId, seat_index: usize, node: usize) -> bool {
        let expected = (self.map.nodes[node].id, seat_index);
        self.map.get_predecessors(group).iter().any(|old| (old.node, old.seat_index) == expected)
    }

    fn has_retained_data(&self, group: GroupId, node: usize) -> bool {
        self.retaining_nodes.get(&group).is_some_and(|nodes| nodes.contains(&node))
    }

    fn is_in_cell(&self, group: GroupId, node: usize) -> bool {
        self.loads[node].cell == self.map.get_group_cell(group)
    }

    /// Returns whether the target of `node` has room for `group`, beside the seats that can return to it.
    fn is_below_target(&self, group: GroupId, node: usize) -> bool {
        let load = &self.loads[node];
        let reserved_count = if self.has_retained_data(group, node) { 0 } else { load.returning_count };
        load.count_missing_seats() > reserved_count && self.is_in_cell(group, node)
    }

    fn count_missing_bytes(&self, group: GroupId, node: usize) -> u64 {
        let space = self.constraints.get_space(self.map.nodes[node].id);
        let local_bytes = space.and_then(|space| space.group_bytes.get(&group));
        self.group_sizes.get(&group).unwrap_or(&0) - local_bytes.unwrap_or(&0)
    }

    fn has_free_space(&self, group: GroupId, node: usize) -> bool {
        self.constraints.spaces.is_none()
            || self.constraints.get_space(self.map.nodes[node].id).is_some_and(|space| {
                self.loads[node].incoming_bytes + self.count_missing_bytes(group, node) <= space.free_bytes
            })
    }

    fn record_copy(&mut self, group: GroupId, node: usize) {
        self.loads[node].incoming_bytes += self.count_missing_bytes(group, node);
        self.loads[node].incoming_count += 1;
    }

    fn find_reason(&self, group: GroupId, node_index: usize) -> Option<Reason> {
        let (node, load) = (&self.map.nodes[node_index], &self.loads[node_index]);
        match (node.state, self.map.dedicated_groups.get(&group)) {
            (NodeState::Dead, _) => Some(Reason::Repair),
            _ if self.constraints.failed_seats.contains(&(group, node.id)) => Some(Reason::Repair),
            (NodeState::Draining, _) => Some(Reason::Eviction),
            (NodeState::Active, Some(nodes)) => (!nodes.contains(&node.id)).then_some(Reason::Eviction),
            (NodeState::Active, None) if load.target_count.is_none() => Some(Reason::Eviction),
            (NodeState::Active, None) => {
                (load.is_above_target() || !self.is_in_cell(group, node_index)).then_some(Reason::Balance)
            }
        }
    }

    fn plan_move(&mut self, candidate: &Candidate) -> Option<Move> {
        let &Candidate { reason, group, seat_index, occupants, .. } = candidate;
        let source = occupants[seat_index];
        let is_source_busy =
            reason != Reason::Repair && self.loads[source].outgoing_count >= self.max_moves_per_node;
        if is_source_busy || self.find_reason(group, source).is_none() {
            return None;
        }
        let destination = self.select_destination(candidate)?;
        self.loads[source].outgoing_count += 1;
        self.record_copy(group, destination);
        if !self.map.dedicated_groups.contains_key(&group) {
            self.loads[source].seat_count -= 1;
            self.loads[source].cell_seat_count -= usize::from(self.is_in_cell(group, source));
            self.loads[destination].seat_count += 1;
            self.loads[destination].cell_seat_count += usize::from(self.is_in_cell(group, destination));
        }
        Some(Move { group, seat_index, from: self.map.nodes[source].id, to: self.map.nodes[destination].id })
    }

    fn select_destination(&self, candidate: &Candidate) -> Option<usize> {
        let (nodes, group) = (&self.map.nodes, candidate.group);
        let source = candidate.occupants[candidate.seat_index];
        let site = self.summary.get_site_of_node(source);
        let is_eligible =
            |node: &usize| !candidate.occupants.contains(node) && self.has_free_space(group, *node);
        let has_capacity = |node: &usize| self.loads[*node].incoming_count < self.max_moves_per_node;

        if let Some(reserved_nodes) = self.map.dedicated_groups.get(&group) {
            let reserved_nodes = reserved_nodes.iter().map(|node| self.map.node_indexes[node]);
            let destination = reserved_nodes
                .filter(is_eligible)
                .find(|&node| nodes[node].state == NodeState::Active && nodes[node].site == site.name);
            // Without an active reserved node, an undedicated node holds the seat.
            if destination.is_some() || nodes[source].state == NodeState::Active {
                return destination.filter(has_capacity);
            }
        }

        let mut destinations: Vec<_> = site.shared_nodes.iter().copied().filter(is_eligible).collect();
        let is_below_target = |node: &usize| self.is_below_target(group, *node);
        let is_below_limit = |node: &usize| self.loads[*node].seat_count < self.loads[*node].max_seat_count;
        match candidate.reason {
            Reason::Repair => self.restrict_repair(group, nodes[source].id, &mut destinations),
            Reason::Eviction => {
                retain_if_any(&mut destinations, is_below_limit);
                retain_if_any(&mut destinations, is_below_target);
            }
            Reason::Balance => {
                destinations.retain(|node| self.is_in_cell(group, *node));
                match self.is_in_cell(group, source) {
                    true => destinations.retain(is_below_target),
                    false => retain_if_any(&mut destinations, is_below_target),
                }
                destinations.retain(is_below_limit);
            }
        }
        if candidate.reason != Reason::Repair && !candidate.needs_full_copy {
            destinations.retain(|node| self.has_retained_data(group, *node));
        }
        destinations.into_iter().filter(has_capacity).min_by_key(|node| {
            let cost = compute_seat_cost(self.loads[*node].seat_count, nodes[*node].weight.into());
            // A repair spreads over all cells of the site, because the group has fewer than five replicas meanwhile.
            let is_preferred = self.map.cell_count <= 1 && is_below_target(node);
            let rank = compute_rank(candidate.rank, nodes[*node].id.0);
            (Reverse(self.has_retained_data(group, *node)), Reverse(is_preferred), cost, rank)
        })
    }

    /// A node that is dead but not declared lost has reached `replacement_timeout`, or an operator has replaced it.
    fn restrict_repair(&self, group: GroupId, source: NodeId, destinations: &mut Vec<usize>) {
        let is_below_limit =
            |node: &usize| self.loads[*node].seat_count < self.loads[*node].max_repair_seat_count;
        let may_return = self.map.cluster_version >= ClusterVersion::V7
            && self.map.lost_nodes.contains(&source)
            && !self.map.replaced_nodes.contains(&source)
            && !self.constraints.expired_nodes.contains(&source)
            && !self.constraints.failed_seats.contains(&(group, source));
        match may_return {
            true if self.map.returning_nodes.contains(&source) => destinations.clear(),
            true => destinations.retain(is_below_limit),
            false => retain_if_any(destinations, is_below_limit),
        }
    }
}

/// Leaves `nodes` unchanged if none of them satisfies `predicate`.
fn retain_if_any(nodes: &mut Vec<usize>, predicate: impl Fn(&usize) -> bool) {
    if nodes.iter().any(&predicate) {
        nodes.retain(predicate);
    }
}
