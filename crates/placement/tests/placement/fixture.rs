//! Builds clusters and runs their moves to completion.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use refquorum_placement::{ClusterMap, Move, MoveLimits, NodeDescription};
use refquorum_types::NodeId;

/// Returns the node `s{site_index}-{index}` in the site `s{site_index}`.
pub fn describe_node(site_index: usize, index: usize, weight: u32) -> NodeDescription {
    let name = format!("s{site_index}-{index}");
    NodeDescription {
        peer_address: format!("{name}.example.com:7100"),
        name,
        site: format!("s{site_index}"),
        weight,
    }
}

pub fn get_node_id(site_index: usize, index: usize) -> NodeId {
    NodeId::from_name(&describe_node(site_index, index, 1).name)
}

pub fn describe_nodes(node_counts: &[usize]) -> Vec<NodeDescription> {
    let sites = node_counts.iter().enumerate();
    sites
        .flat_map(|(site_index, &count)| (0..count).map(move |index| describe_node(site_index, index, 100)))
        .collect()
}

pub fn count_seats(map: &ClusterMap) -> BTreeMap<NodeId, usize> {
    let mut counts: BTreeMap<_, _> = map.nodes.iter().map(|node| (node.id, 0)).collect();
    for seat in map.groups.iter().flat_map(|group| group.seats) {
        *counts.get_mut(&seat.node).unwrap() += 1;
    }
    counts
}

/// Returns the number of moves that the change of each node's seat count requires.
pub fn compute_minimum_moves(before: &ClusterMap, after: &ClusterMap) -> usize {
    let previous_counts = count_seats(before);
    count_seats(after)
        .iter()
        .map(|(node, count)| count.saturating_sub(*previous_counts.get(node).unwrap_or(&0)))
        .sum()
}

/// Applies moves until none is planned. Returns the final map and the moves of each step.
pub fn complete_moves(mut map: ClusterMap, limits: MoveLimits) -> (ClusterMap, Vec<Vec<Move>>) {
    let mut steps = Vec::new();
    loop {
        let moves = map.plan_moves(|_, _| true, limits);
        if moves.is_empty() {
            return (map, steps);
        }
        map = map.apply_moves(&moves).unwrap();
        steps.push(moves);
        assert!(steps.len() < 2000, "the moves do not converge");
    }
}

/// Returns a map as version 0.1.0 creates it: in balance, without cells, and with random occupants.
pub fn create_scattered_map(node_counts: &[usize; 3], group_count: u32) -> ClusterMap {
    let mut map = ClusterMap::create_initial(describe_nodes(&[2, 2, 1]), group_count).unwrap();
    for node in describe_nodes(node_counts) {
        map = map.add_node(node, 0).unwrap_or(map);
    }
    let mut random = StdRng::seed_from_u64(0);
    for (site_index, seat_indexes) in [0..2, 2..4, 4..5].into_iter().enumerate() {
        let mut nodes: Vec<_> =
            (0..node_counts[site_index]).map(|index| get_node_id(site_index, index)).collect();
        for groups in map.groups.chunks_mut(nodes.len() / seat_indexes.len()) {
            nodes.shuffle(&mut random);
            let seats = groups.iter_mut().flat_map(|group| &mut group.seats[seat_indexes.clone()]);
            seats.zip(&nodes).for_each(|(seat, node)| seat.node = *node);
        }
    }
    map
}

/// Returns the number of nodes with which each node shares a group, sorted.
pub fn list_peer_counts(map: &ClusterMap) -> Vec<usize> {
    let count_peers = |node| {
        let seats = map.iterate_groups_of_node(node).flat_map(|(_, group)| group.seats);
        seats.map(|seat| seat.node).filter(|peer| *peer != node).collect::<BTreeSet<_>>().len()
    };
    let mut counts: Vec<_> = map.nodes.iter().map(|node| count_peers(node.id)).collect();
    counts.sort_unstable();
    counts
}

/// Returns the number of groups with seats in several cells.
pub fn count_spanning_groups(map: &ClusterMap) -> usize {
    let cells = map.list_cells();
    let is_spanning = |nodes: &[NodeId; 5]| nodes.iter().any(|node| cells.get(node) != cells.get(&nodes[0]));
    map.groups.iter().map(|group| group.seats.map(|seat| seat.node)).filter(is_spanning).count()
}
