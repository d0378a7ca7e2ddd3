//! Divides the nodes and the groups into cells. The seats of a group stay within its cell, which bounds the peers of
//! a node and the sets of three nodes that hold a majority.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use refquorum_types::{ClusterVersion, GroupId, NodeId};

use crate::ClusterMap;
use crate::load::MAX_SHARE_PERCENT;
use crate::site::SiteSummary;

const NODES_PER_CELL: usize = 20;
/// A cell is added once the cluster lacks at most this many nodes for it.
const MAX_MISSING_NODE_COUNT: usize = 4;
/// A cell is dissolved only below this average, so that the loss and return of nodes do not change the cell count.
const MIN_NODES_PER_CELL: usize = 15;

impl ClusterMap {
    /// Returns the next version, in which the cluster has cells at every size. The seats then move into them.
    pub fn enable_cells(&self) -> Self {
        let map = Self { cell_count: self.cell_count.max(1), ..self.clone() };
        map.advance_cells().unwrap_or(Self { version: self.version + 1, ..map })
    }

    /// Returns the cell of `node`. It is 0 for a cluster without cells, and until `advance_cells` has assigned one.
    pub fn get_node_cell(&self, node: NodeId) -> u32 {
        self.node_cells.get(&node).copied().unwrap_or(0)
    }

    /// Returns the cell of `group`. The cells have equal shares, and an added cell takes its share from all others.
    pub fn get_group_cell(&self, group: GroupId) -> u32 {
        let (mut cell, mut index_in_cell) = (0, group.0);
        for new_cell in 1..self.cell_count {
            let moved_count = index_in_cell / (new_cell + 1);
            (cell, index_in_cell) = match index_in_cell % (new_cell + 1) == new_cell {
                true => (new_cell, moved_count * new_cell + cell),
                false => (cell, index_in_cell - moved_count),
            };
        }
        cell
    }

    /// Returns the next version if added or removed nodes change the cells.
    pub fn advance_cells(&self) -> Option<Self> {
        if self.cell_count == 0 {
            return None;
        }
        let summary = SiteSummary::new(self);
        let cell_count = self.compute_cell_count(&summary);
        let mut node_cells = BTreeMap::new();
        if cell_count > 1 {
            node_cells.extend(self.node_cells.iter().filter(|(_, cell)| **cell < cell_count));
            for site in &summary.sites {
                self.divide_site(&summary, &site.provisioned_nodes, cell_count, &mut node_cells);
            }
        }
        (cell_count != self.cell_count || node_cells != self.node_cells).then(|| Self {
            version: self.version + 1,
            cell_count,
            node_cells,
            ..self.clone()
        })
    }

    fn compute_cell_count(&self, summary: &SiteSummary) -> u32 {
        let node_count: usize = summary.sites.iter().map(|site| site.provisioned_nodes.len()).sum();
        let site_limits = (summary.sites.iter())
            .filter_map(|site| site.provisioned_nodes.len().checked_div(site.max_seats_per_group));
        let cell_count = (self.cell_count as usize)
            .min(node_count / MIN_NODES_PER_CELL)
            .max((node_count + MAX_MISSING_NODE_COUNT) / NODES_PER_CELL);
        site_limits.fold(cell_count, usize::min).clamp(1, self.groups.len()) as u32
    }

    /// Assigns each of `nodes` a cell, so that the cells have about equal weights in their site.
    fn divide_site(
        &self,
        summary: &SiteSummary,
        nodes: &[usize],
        cell_count: u32,
        node_cells: &mut BTreeMap<NodeId, u32>,
    ) {
        let get_weight = |node: usize| u64::from(self.nodes[node].weight);
        loop {
            let get_cell = |node: usize| node_cells.get(&self.nodes[node].id).map(|cell| *cell as usize);
            let assigned_nodes = nodes.iter().filter_map(|&node| Some((node, get_cell(node)?)));
            let mut weights = vec![0; cell_count as usize];
            assigned_nodes.clone().for_each(|(node, cell)| weights[cell] += get_weight(node));
            let destination =
                (0..weights.len()).min_by_key(|cell| weights[*cell]).expect("cell_count is not 0");
            // A node that changes its cell replaces all its data, so a small difference is tolerated while the lightest
            // cell can hold its seats within the limit of each node's share.
            let has_capacity = u128::from(weights[destination]) * u128::from(cell_count) * MAX_SHARE_PERCENT
                >= u128::from(weights.iter().sum::<u64>()) * 100;
            // A rebalancer of release 0.7.0 ignores the capacity, and all nodes must agree on whether the cells are settled.
            let needs_node = !has_capacity && self.cluster_version >= ClusterVersion::V8;
            let tolerance = if cell_count == self.cell_count && !needs_node { 2 } else { 1 };
            let new_node = (nodes.iter().copied().filter(|node| get_cell(*node).is_none()))
                .min_by_key(|node| Reverse(get_weight(*node)));
            let surplus_node = assigned_nodes
                .filter(|&(node, cell)| weights[cell] - weights[destination] > tolerance * get_weight(node))
                .min_by_key(|&(node, cell)| (Reverse(weights[cell]), summary.shared_seat_counts[node]));
            let Some(node) = new_node.or(surplus_node.map(|(node, _)| node)) else { return };
            node_cells.insert(self.nodes[node].id, destination as u32);
        }
    }
}
