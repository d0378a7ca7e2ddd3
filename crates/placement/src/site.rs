//! Per-site totals of a cluster map.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ClusterMap, NodeState, PlacementError};

/// Nodes are indexes into `ClusterMap::nodes`. "Shared" means not dedicated.
#[derive(Default)]
pub(crate) struct Site<'a> {
    pub name: &'a str,
    pub nodes: Vec<usize>,
    /// The active nodes that may hold seats of shared groups.
    pub shared_nodes: Vec<usize>,
    /// `shared_nodes`, and the inactive nodes that still hold seats of shared groups.
    pub provisioned_nodes: Vec<usize>,
    pub shared_seat_count: usize,
    /// The shared groups with a seat in this site.
    pub shared_group_count: usize,
    /// The most seats that one shared group has in this site.
    pub max_seats_per_group: usize,
}

pub(crate) struct SiteSummary<'a> {
    /// Sorted by name.
    pub sites: Vec<Site<'a>>,
    /// The index in `sites` of each node's site.
    pub site_indexes: Vec<usize>,
    /// Each node's seats in shared groups.
    pub shared_seat_counts: Vec<usize>,
}

impl<'a> SiteSummary<'a> {
    pub fn new(map: &'a ClusterMap) -> Self {
        let dedicated_nodes: BTreeSet<_> = map.dedicated_groups.values().flatten().collect();
        let mut sites = BTreeMap::new();
        for (index, node) in map.nodes.iter().enumerate() {
            let site =
                sites.entry(&node.site).or_insert_with(|| Site { name: &node.site, ..Site::default() });
            site.nodes.push(index);
            if node.state == NodeState::Active && !dedicated_nodes.contains(&node.id) {
                site.shared_nodes.push(index);
            }
        }
        let mut sites: Vec<_> = sites.into_values().collect();
        let site_indexes: Vec<_> =
            map.nodes.iter().map(|node| sites.partition_point(|site| *site.name < *node.site)).collect();
        let mut shared_seat_counts = vec![0; map.nodes.len()];
        for (_, group) in map.iterate_groups().filter(|(id, _)| !map.dedicated_groups.contains_key(id)) {
            let occupants = map.get_occupant_indexes(group);
            for (seat_index, &node) in occupants.iter().enumerate() {
                let earlier_count = occupants[..seat_index]
                    .iter()
                    .filter(|&&other| site_indexes[other] == site_indexes[node])
                    .count();
                let site = &mut sites[site_indexes[node]];
                site.shared_seat_count += 1;
                site.shared_group_count += usize::from(earlier_count == 0);
                site.max_seats_per_group = site.max_seats_per_group.max(earlier_count + 1);
                shared_seat_counts[node] += 1;
            }
        }
        for (index, node) in map.nodes.iter().enumerate() {
            if (node.state == NodeState::Active || shared_seat_counts[index] > 0)
                && !dedicated_nodes.contains(&node.id)
            {
                sites[site_indexes[index]].provisioned_nodes.push(index);
            }
        }
        Self { sites, site_indexes, shared_seat_counts }
    }

    pub fn get_site_of_node(&self, node_index: usize) -> &Site<'a> {
        &self.sites[self.site_indexes[node_index]]
    }
}

impl Site<'_> {
    /// Fails unless the shared nodes can hold all shared seats of this site.
    pub fn validate_capacity(&self) -> Result<(), PlacementError> {
        let (node_count, seat_count) = (self.shared_nodes.len(), self.max_seats_per_group);
        if node_count < seat_count {
            return Err(PlacementError::InsufficientSite {
                site: self.name.to_owned(),
                node_count,
                seat_count,
            });
        }
        Ok(())
    }
}
