//! The first map of a cluster.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use refquorum_types::{Group, SEAT_COUNT, Seat};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::apportionment::{compute_rank, compute_seat_cost};
use crate::map::validate_group_count;
use crate::site::SiteSummary;
use crate::{ClusterMap, INITIAL_EPOCH, MoveLimits, Node, NodeDescription, PlacementError};

impl ClusterMap {
    /// Returns version 1 of a map. The result does not depend on the order of `nodes`.
    ///
    /// Each group spreads its seats over the sites as evenly as their node counts allow: 5, 3+2, 2+2+1, 2+1+1+1 or
    /// one seat in each of five sites. The sites with the greatest total weight hold the extra seats, and sites of
    /// equal weight alternate. With more than five sites, each site is in a share of the groups that follows its
    /// weight. A group keeps its sites for the life of the cluster.
    pub fn create_initial(nodes: Vec<NodeDescription>, group_count: u32) -> Result<Self, PlacementError> {
        validate_group_count(group_count as usize)?;
        let nodes = nodes.into_iter().map(|description| Node::from_description(description, 0));
        let mut map = Self::from_nodes(0, 1, nodes.collect::<Result<_, _>>()?)?;
        if map.nodes.len() < SEAT_COUNT {
            return Err(PlacementError::TooFewNodes { node_count: map.nodes.len() });
        }
        map.cluster_id = map.nodes.iter().fold(group_count.into(), |hash, node| {
            xxh3_64_with_seed(
                node.site.as_bytes(),
                compute_rank(compute_rank(hash, node.id.0), node.weight.into()),
            )
        });

        let summary = SiteSummary::new(&map);
        let mut sites: Vec<_> =
            summary.sites.iter().map(|site| SiteQueue::new(&map.nodes, &site.nodes)).collect();
        map.groups = (0..group_count).map(|_| create_group(&map.nodes, &mut sites)).collect();

        // Rounding in the last groups can leave a node one seat from its target.
        Ok(map.balance_initial_seats())
    }

    /// Divides the result of `create_initial` into cells, without a new version or epoch.
    pub fn create_initial_cells(&self) -> Self {
        Self { version: self.version, ..self.enable_cells() }.balance_initial_seats()
    }

    fn balance_initial_seats(mut self) -> Self {
        loop {
            let moves = self.plan_moves(|_, _| true, MoveLimits::UNLIMITED);
            if moves.is_empty() {
                return self;
            }
            for seat_move in moves {
                self.groups[seat_move.group.0 as usize].seats[seat_move.seat_index].node = seat_move.to;
            }
        }
    }
}

/// Ordered by the cost of the next seat, then pseudo-randomly, so that each node shares groups with many others.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    cost: u128,
    rank: u64,
    node_index: usize,
    seat_count: usize,
}

impl Candidate {
    fn new(nodes: &[Node], node_index: usize, seat_count: usize) -> Reverse<Self> {
        let node = &nodes[node_index];
        let cost = compute_seat_cost(seat_count, node.weight.into());
        Reverse(Self { cost, rank: compute_rank(node.id.0, seat_count as u64), node_index, seat_count })
    }
}

struct SiteQueue {
    weight: u64,
    seat_count: usize,
    candidates: BinaryHeap<Reverse<Candidate>>,
    /// The candidates that have a seat in the group being created.
    selected: Vec<Candidate>,
}

impl SiteQueue {
    fn new(nodes: &[Node], node_indexes: &[usize]) -> Self {
        Self {
            weight: node_indexes.iter().map(|&index| u64::from(nodes[index].weight)).sum(),
            seat_count: 0,
            candidates: node_indexes.iter().map(|&index| Candidate::new(nodes, index, 0)).collect(),
            selected: Vec::new(),
        }
    }
}

fn create_group(nodes: &[Node], sites: &mut [SiteQueue]) -> Group {
    for _ in 0..SEAT_COUNT {
        let available_sites = sites.iter_mut().filter(|site| !site.candidates.is_empty());
        let site = available_sites.min_by_key(|site| {
            let extra_seat_priority = if site.selected.is_empty() { 0 } else { site.weight };
            (
                site.selected.len(),
                Reverse(extra_seat_priority),
                compute_seat_cost(site.seat_count, site.weight),
            )
        });
        let site = site.expect("the cluster has at least SEAT_COUNT nodes");
        site.selected.extend(site.candidates.pop().map(|Reverse(candidate)| candidate));
        site.seat_count += 1;
    }
    let mut occupants = Vec::with_capacity(SEAT_COUNT);
    for site in sites {
        for Candidate { node_index, seat_count, .. } in site.selected.drain(..) {
            occupants.push(nodes[node_index].id);
            site.candidates.push(Candidate::new(nodes, node_index, seat_count + 1));
        }
    }
    let seats = std::array::from_fn(|index| Seat { node: occupants[index], since_epoch: INITIAL_EPOCH });
    Group { epoch: INITIAL_EPOCH, seats }
}
