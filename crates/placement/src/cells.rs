//! Divides the nodes into cells. A group stays within one cell, so a node replicates with about nine peers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use refquorum_types::NodeId;

use crate::ClusterMap;
use crate::site::{Site, SiteSummary};

/// The nodes of a new cell per seat of a group, as a fraction: 4 + 4 + 2 nodes for 2 + 2 + 1 seats.
const SPLIT_RATIO: (usize, usize) = (2, 1);
/// Cells merge only below this ratio, so that the loss and return of a node do not change their number.
const MERGE_RATIO: (usize, usize) = (3, 2);

pub(crate) struct Cells {
    /// The cell of each node. `None` for one that must hold no seat of a shared group.
    pub cell_indexes: Vec<Option<usize>>,
    /// The relative share of the groups that each cell holds.
    pub capacities: Vec<f64>,
}

impl Cells {
    /// Keeps each node in its cell of `previous`, unless another cell needs it. `seat_counts` is indexed by node.
    pub fn assign_nodes(
        map: &ClusterMap,
        summary: &SiteSummary,
        previous: &BTreeMap<NodeId, u32>,
        seat_counts: &[usize],
    ) -> Self {
        let sites: Vec<_> = summary.sites.iter().filter(|site| site.shared_seat_count > 0).collect();
        let group_count = map.groups.len() - map.dedicated_groups.len();
        let count_cells = |(numerator, denominator): (usize, usize)| {
            let count_site_cells = |site: &&Site| {
                let node_count = site.shared_nodes.len();
                (node_count * group_count * denominator / (site.shared_seat_count * numerator))
                    .min(node_count / site.max_seats_per_group)
            };
            sites.iter().map(count_site_cells).min().unwrap_or(1).min(group_count).max(1)
        };
        let previous_count = previous.values().max().map_or(0, |&cell| cell as usize + 1);
        let cell_count = previous_count.clamp(count_cells(SPLIT_RATIO), count_cells(MERGE_RATIO));

        let mut cell_indexes = vec![None; map.nodes.len()];
        let mut site_shares = vec![Vec::new(); cell_count];
        for site in &summary.sites {
            let members = divide_site(map, site, cell_count, previous, seat_counts);
            let site_weight = sum_weights(map, &site.shared_nodes);
            for (cell, nodes) in members.iter().enumerate() {
                nodes.iter().for_each(|&node| cell_indexes[node] = Some(cell));
                if site.shared_seat_count > 0 && !nodes.is_empty() {
                    site_shares[cell].push(sum_weights(map, nodes) as f64 / site_weight as f64);
                }
            }
        }
        // With the median, one node more or less in a cell moves only that node's seats, and no whole groups.
        let find_median = |mut shares: Vec<f64>| {
            shares.sort_by(f64::total_cmp);
            shares.get(shares.len() / 2).copied().unwrap_or(1.0)
        };
        Self { cell_indexes, capacities: site_shares.into_iter().map(find_median).collect() }
    }
}

fn sum_weights(map: &ClusterMap, nodes: &[usize]) -> u64 {
    nodes.iter().map(|&node| u64::from(map.nodes[node].weight)).sum()
}

/// Returns the shared nodes of `site` in each cell, with total weights that no move of one node brings closer.
fn divide_site(
    map: &ClusterMap,
    site: &Site,
    cell_count: usize,
    previous: &BTreeMap<NodeId, u32>,
    seat_counts: &[usize],
) -> Vec<Vec<usize>> {
    let (mut members, mut new_nodes) = (vec![Vec::new(); cell_count], Vec::new());
    for &node in &site.shared_nodes {
        let cell = previous.get(&map.nodes[node].id).and_then(|&cell| members.get_mut(cell as usize));
        cell.unwrap_or(&mut new_nodes).push(node);
    }
    let find_lightest_cell = |members: &[Vec<usize>]| {
        (0..cell_count).min_by_key(|&cell| sum_weights(map, &members[cell])).expect("cell_count is not 0")
    };
    new_nodes.sort_by_key(|&node| Reverse(map.nodes[node].weight));
    for node in new_nodes {
        let cell = find_lightest_cell(&members);
        members[cell].push(node);
    }
    loop {
        let destination = find_lightest_cell(&members);
        let weights: Vec<_> = members.iter().map(|nodes| sum_weights(map, nodes)).collect();
        let nodes = (0..cell_count).flat_map(|cell| members[cell].iter().map(move |&node| (cell, node)));
        let Some((source, node)) = nodes
            .filter(|&(cell, node)| weights[cell] - weights[destination] > map.nodes[node].weight.into())
            .min_by_key(|&(cell, node)| (Reverse(weights[cell]), seat_counts[node]))
        else {
            return members;
        };
        members[source].retain(|&other| other != node);
        members[destination].push(node);
    }
}
