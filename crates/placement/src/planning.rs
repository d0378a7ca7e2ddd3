//! Plans the next step of seat moves toward the layout.

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT};

use crate::apportionment::compute_rank;
use crate::layout::Layout;
use crate::site::SiteSummary;
use crate::{ClusterMap, NodeState};

/// While a node exchanges seats, it holds at most this factor of its intended load, and one more seat.
const MAX_TRANSIENT_LOAD: f64 = 1.125;
/// A node receives at most this factor of an even share of its site's repairs on account of the layout.
const MAX_REPAIR_SHARE: f64 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub group: GroupId,
    pub seat_index: usize,
    pub from: NodeId,
    pub to: NodeId,
}

/// Both limits include the copies in progress: pending moves, and the seats of nodes that are not dead and do not vote.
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

/// Why a seat moves, in order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// The occupant is dead.
    Repair,
    /// The occupant is draining.
    Eviction,
    /// The layout has another occupant.
    Balance,
}

/// A seat whose group has enough voters for it to move. Nodes are indexes into `ClusterMap::nodes`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    reason: Reason,
    /// Among repairs, the groups with the fewest voters come first.
    voter_count: usize,
    /// A pseudo-random order spreads the copies over the nodes.
    rank: u64,
    group: GroupId,
    seat_index: usize,
    occupants: [usize; SEAT_COUNT],
}

/// The totals of one node, including the moves planned so far.
#[derive(Clone, Default)]
struct NodeLoad {
    /// The weight of the groups that the node holds or copies.
    held_weight: f64,
    intended_weight: f64,
    incoming_count: usize,
    outgoing_count: usize,
    repair_count: usize,
    can_receive: bool,
}

struct Planner<'a> {
    map: &'a ClusterMap,
    layout: &'a Layout,
    summary: SiteSummary<'a>,
    weights: Vec<f64>,
    loads: Vec<NodeLoad>,
    /// The repairs that one node of each site may receive before all others have as many.
    repair_quotas: Vec<usize>,
    max_moves_per_node: usize,
}

impl ClusterMap {
    /// Returns the next moves, for `apply_moves`. `is_seat_voting` receives a group and a seat index.
    ///
    /// A step moves at most one seat of a group, within its site. The seat of a dead node moves if at least three
    /// other seats vote, and any other seat only if all five vote.
    pub fn plan_moves(
        &self,
        is_seat_voting: impl Fn(GroupId, usize) -> bool,
        limits: MoveLimits,
    ) -> Vec<Move> {
        self.plan_moves_to_nodes(is_seat_voting, |_| true, limits)
    }

    /// Like [`Self::plan_moves`], with only the destinations for which `can_receive` is true.
    pub(crate) fn plan_moves_to_nodes(
        &self,
        is_seat_voting: impl Fn(GroupId, usize) -> bool,
        can_receive: impl Fn(NodeId) -> bool,
        limits: MoveLimits,
    ) -> Vec<Move> {
        let layout = self.get_layout();
        let mut planner = Planner::new(self, &layout, can_receive, limits.max_moves_per_node);
        let candidates = planner.collect_candidates(is_seat_voting);
        planner.set_repair_quotas(&candidates);
        let copy_count =
            planner.loads.iter().map(|load| load.incoming_count.min(limits.max_moves_per_node)).sum();
        let (repairs, others) =
            candidates.split_at(candidates.partition_point(|candidate| candidate.reason == Reason::Repair));
        // A repair takes another node only after the others have taken their intended ones.
        let attempts = [(repairs, false), (repairs, true), (others, true)]
            .into_iter()
            .flat_map(|(candidates, is_final)| candidates.iter().map(move |candidate| (candidate, is_final)));
        let mut is_group_moved = vec![false; self.groups.len()];
        let moves = attempts.filter_map(|(candidate, is_final)| {
            let is_moved = &mut is_group_moved[candidate.group.0 as usize];
            if *is_moved {
                return None;
            }
            planner.plan_move(candidate, is_final).inspect(|_| *is_moved = true)
        });
        moves.take(limits.max_moves.saturating_sub(copy_count)).collect()
    }

    /// Returns the number of seats that do not have their intended occupant.
    pub fn count_misplaced_seats(&self) -> usize {
        let layout = self.get_layout();
        let groups = self.groups.iter().zip(&layout.targets);
        groups
            .flat_map(|(group, targets)| group.seats.iter().filter(|seat| !targets.contains(&seat.node)))
            .count()
    }
}

impl<'a> Planner<'a> {
    fn new(
        map: &'a ClusterMap,
        layout: &'a Layout,
        can_receive: impl Fn(NodeId) -> bool,
        max_moves_per_node: usize,
    ) -> Self {
        let create_load =
            |node: &crate::Node| NodeLoad { can_receive: can_receive(node.id), ..NodeLoad::default() };
        let mut loads: Vec<_> = map.nodes.iter().map(create_load).collect();
        let weights = map.usage.compute_weights(map);
        for ((group, targets), weight) in map.groups.iter().zip(&layout.targets).zip(&weights) {
            map.get_occupant_indexes(group).into_iter().for_each(|node| loads[node].held_weight += weight);
            targets.iter().for_each(|node| loads[map.node_indexes[node]].intended_weight += weight);
        }
        for pending in map.pending_moves.values() {
            let load = &mut loads[map.node_indexes[&pending.to]];
            load.held_weight += weights[pending.group.0 as usize];
            load.incoming_count += 1;
        }
        let summary = SiteSummary::new(map);
        Self { map, layout, summary, weights, loads, repair_quotas: Vec::new(), max_moves_per_node }
    }

    /// Returns the movable seats in order of priority, and counts the copies in progress.
    fn collect_candidates(&mut self, is_seat_voting: impl Fn(GroupId, usize) -> bool) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for ((group, seats), targets) in self.map.iterate_groups().zip(&self.layout.targets) {
            let occupants = self.map.get_occupant_indexes(seats);
            let mut voter_count = 0;
            for (seat_index, &node) in occupants.iter().enumerate() {
                if self.map.nodes[node].state != NodeState::Dead {
                    let is_voting = is_seat_voting(group, seat_index);
                    voter_count += usize::from(is_voting);
                    self.loads[node].incoming_count += usize::from(!is_voting);
                }
            }
            if self.map.pending_moves.contains_key(&group) {
                continue;
            }
            for (seat_index, node) in occupants.iter().map(|&node| &self.map.nodes[node]).enumerate() {
                let reason = match node.state {
                    _ if targets.contains(&node.id) => continue,
                    NodeState::Dead => Reason::Repair,
                    NodeState::Draining => Reason::Eviction,
                    NodeState::Active => Reason::Balance,
                };
                if voter_count >= if reason == Reason::Repair { QUORUM_SIZE } else { SEAT_COUNT } {
                    let rank = compute_rank(self.map.version, u64::from(group.0) << 8 | seat_index as u64);
                    candidates.push(Candidate { reason, voter_count, rank, group, seat_index, occupants });
                }
            }
        }
        candidates.sort_unstable();
        candidates
    }

    fn set_repair_quotas(&mut self, candidates: &[Candidate]) {
        let mut repair_counts = vec![0.0; self.summary.sites.len()];
        for candidate in candidates.iter().filter(|candidate| candidate.reason == Reason::Repair) {
            repair_counts[self.summary.site_indexes[candidate.occupants[candidate.seat_index]]] += 1.0;
        }
        let sites = self.summary.sites.iter().zip(repair_counts);
        self.repair_quotas = sites
            .map(|(site, count)| {
                (MAX_REPAIR_SHARE * count / site.shared_nodes.len().max(1) as f64).ceil() as usize
            })
            .collect();
    }

    fn plan_move(&mut self, candidate: &Candidate, is_final: bool) -> Option<Move> {
        let &Candidate { reason, group, seat_index, occupants, .. } = candidate;
        let source = occupants[seat_index];
        if reason != Reason::Repair && self.loads[source].outgoing_count >= self.max_moves_per_node {
            return None;
        }
        let destination = self.select_destination(candidate, is_final)?;
        self.loads[source].outgoing_count += 1;
        let load = &mut self.loads[destination];
        load.incoming_count += 1;
        load.repair_count += usize::from(reason == Reason::Repair);
        load.held_weight += self.weights[group.0 as usize];
        Some(Move { group, seat_index, from: self.map.nodes[source].id, to: self.map.nodes[destination].id })
    }

    /// Unless `is_final`, the result is an intended occupant.
    fn select_destination(&self, candidate: &Candidate, is_final: bool) -> Option<usize> {
        let (group, source) = (candidate.group.0 as usize, candidate.occupants[candidate.seat_index]);
        let site_index = self.summary.site_indexes[source];
        let is_outside_group = |node: &usize| !candidate.occupants.contains(node);
        let has_capacity = |node: &usize| {
            self.loads[*node].can_receive && self.loads[*node].incoming_count < self.max_moves_per_node
        };
        let targets =
            self.layout.targets[group].iter().map(|node| self.map.node_indexes[node]).filter(|node| {
                self.summary.site_indexes[*node] == site_index
                    && self.map.nodes[*node].state == NodeState::Active
                    && is_outside_group(node)
            });
        let is_dedicated = self.map.dedicated_groups.contains_key(&candidate.group);
        let target = targets.clone().filter(has_capacity).find(|&node| {
            let load = &self.loads[node];
            match candidate.reason {
                Reason::Repair => is_dedicated || load.repair_count < self.repair_quotas[site_index],
                _ => load.incoming_count == 0 || load.held_weight < MAX_TRANSIENT_LOAD * load.intended_weight,
            }
        });
        // A repair does not wait for a busy node, because the group has fewer than five replicas meanwhile. A drain
        // does not wait for one that is down. Both seats move again later.
        let can_deviate = match candidate.reason {
            Reason::Repair => is_final,
            Reason::Eviction => targets.clone().all(|node| !self.loads[node].can_receive),
            Reason::Balance => false,
        };
        if target.is_some() || !can_deviate {
            return target;
        }
        let nodes = self.summary.sites[site_index].shared_nodes.iter().copied();
        nodes.filter(is_outside_group).filter(has_capacity).min_by_key(|&node| {
            let is_intended = targets.clone().any(|target| target == node);
            (self.loads[node].incoming_count, !is_intended, compute_rank(candidate.rank, node as u64))
        })
    }
}
