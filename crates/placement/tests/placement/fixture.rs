//! Builds clusters and runs their moves to completion.

use std::collections::BTreeMap;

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
