//! The seat count of each node, with its target and its limits.

use std::collections::BTreeMap;

use refquorum_types::NodeId;

use crate::ClusterMap;
use crate::apportionment::apportion_seats;
use crate::site::SiteSummary;

/// The limit of a node's seats, relative to its share of its site by weight.
pub(crate) const MAX_SHARE_PERCENT: u128 = 125;

/// The counts of one node, including the moves planned so far.
#[derive(Clone, Default)]
pub(crate) struct NodeLoad {
    pub cell: u32,
    /// Seats in undedicated groups.
    pub seat_count: usize,
    /// Those of `seat_count` whose groups belong to `cell`.
    pub cell_seat_count: usize,
    /// For `cell_seat_count`. `None` if the node must hold no seat of an undedicated group.
    pub target_count: Option<usize>,
    /// The limit of `seat_count` by the share among the active nodes.
    pub max_seat_count: usize,
    /// The same by the share that the node has if the inactive nodes keep their seats.
    pub max_repair_seat_count: usize,
    pub incoming_count: usize,
    pub outgoing_count: usize,
    /// What the copies to the node have yet to store.
    pub incoming_bytes: u64,
    /// The seats that can return to the node, because it has retained their data.
    pub returning_count: usize,
}

impl NodeLoad {
    pub fn is_above_target(&self) -> bool {
        self.cell_seat_count > self.target_count.unwrap_or(0)
    }

    pub fn count_missing_seats(&self) -> usize {
        self.target_count.unwrap_or(0).saturating_sub(self.cell_seat_count)
    }
}

/// The undedicated nodes and groups of one cell in one site.
#[derive(Default)]
struct Pool {
    nodes: Vec<usize>,
    seat_count: usize,
    group_count: usize,
}

impl ClusterMap {
    /// Returns whether `node` is active and holds fewer seats than its weight entitles it to.
    pub fn is_below_target(&self, node: NodeId) -> bool {
        let loads = self.compute_loads(&SiteSummary::new(self));
        self.node_indexes.get(&node).is_some_and(|index| loads[*index].count_missing_seats() > 0)
    }

    /// The result is indexed like `nodes`.
    pub(crate) fn compute_loads(&self, summary: &SiteSummary) -> Vec<NodeLoad> {
        let mut loads = vec![NodeLoad::default(); self.nodes.len()];
        for (index, load) in loads.iter_mut().enumerate() {
            (load.cell, load.seat_count) =
                (self.get_node_cell(self.nodes[index].id), summary.shared_seat_counts[index]);
        }
        let mut pools = BTreeMap::<_, Pool>::new();
        for (id, group) in self.iterate_groups().filter(|(id, _)| !self.dedicated_groups.contains_key(id)) {
            let (cell, occupants) = (self.get_group_cell(id), self.get_occupant_indexes(group));
            let sites = occupants.map(|node| summary.site_indexes[node]);
            for (seat_index, node) in occupants.into_iter().enumerate() {
                let pool = pools.entry((sites[seat_index], cell)).or_default();
                pool.seat_count += 1;
                pool.group_count += usize::from(!sites[..seat_index].contains(&sites[seat_index]));
                loads[node].cell_seat_count += usize::from(loads[node].cell == cell);
            }
        }
        for (site_index, site) in summary.sites.iter().enumerate() {
            let get_weight = |node: &usize| u128::from(self.nodes[*node].weight);
            let total_weights: [u128; 2] =
                [&site.shared_nodes, &site.provisioned_nodes].map(|nodes| nodes.iter().map(get_weight).sum());
            for node in &site.shared_nodes {
                let (load, dividend) = (
                    &mut loads[*node],
                    site.shared_seat_count as u128 * get_weight(node) * MAX_SHARE_PERCENT,
                );
                [load.max_seat_count, load.max_repair_seat_count] =
                    total_weights.map(|total_weight| dividend.div_ceil(100 * total_weight) as usize);
                pools.entry((site_index, load.cell)).or_default().nodes.push(*node);
            }
        }
        for pool in pools.values() {
            let holders: Vec<_> = pool
                .nodes
                .iter()
                .map(|&node| (self.nodes[node].weight, loads[node].cell_seat_count))
                .collect();
            let target_counts = apportion_seats(&holders, pool.seat_count, pool.group_count);
            for (&node, target_count) in pool.nodes.iter().zip(target_counts) {
                let load = &mut loads[node];
                load.target_count = Some(target_count);
                if self.cell_count <= 1 {
                    // The target includes the share that a heavier node cannot hold with one seat per group.
                    load.max_seat_count = load.max_seat_count.max(target_count);
                }
            }
        }
        loads
    }
}
