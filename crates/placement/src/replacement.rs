//! Decides when an unreachable node is replaced without an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use refquorum_types::NodeId;

use crate::site::SiteSummary;
use crate::{ClusterMap, NodeState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacementPolicy {
    /// How long a node must be unreachable.
    pub dead_timeout: Duration,
    /// If more than one node and more than this share of a site's nodes have failed, none of them is replaced.
    pub max_failed_percent: u32,
}

impl Default for ReplacementPolicy {
    fn default() -> Self {
        Self { dead_timeout: Duration::from_secs(15 * 60), max_failed_percent: 20 }
    }
}

impl ClusterMap {
    /// Returns the nodes to pass to `mark_node_dead`. `get_downtime` returns `None` for a reachable node.
    ///
    /// A node counts as failed from the moment that it is unreachable, and a dead one until its seats have moved.
    /// No node is selected in a site whose remaining nodes could not hold its seats.
    pub fn select_dead_nodes(
        &self,
        get_downtime: impl Fn(NodeId) -> Option<Duration>,
        policy: ReplacementPolicy,
    ) -> Vec<NodeId> {
        let occupants: BTreeSet<_> =
            self.groups.iter().flat_map(|group| group.seats.map(|seat| seat.node)).collect();
        let mut dead_nodes = Vec::new();
        for site in SiteSummary::new(self).sites {
            let (mut member_count, mut failed_count, mut expired_nodes) = (0, 0, Vec::new());
            for node in site.nodes.iter().map(|&index| &self.nodes[index]) {
                if node.state == NodeState::Dead && !occupants.contains(&node.id) {
                    continue;
                }
                let downtime = get_downtime(node.id);
                member_count += 1;
                failed_count += u64::from(node.state == NodeState::Dead || downtime.is_some());
                if node.state != NodeState::Dead
                    && downtime.is_some_and(|downtime| downtime >= policy.dead_timeout)
                {
                    expired_nodes.push(node.id);
                }
            }
            let is_outage =
                failed_count > 1 && failed_count * 100 > member_count * u64::from(policy.max_failed_percent);
            let live_nodes =
                site.shared_nodes.iter().filter(|&&index| get_downtime(self.nodes[index].id).is_none());
            if !is_outage && live_nodes.count() >= site.max_seats_per_group {
                dead_nodes.append(&mut expired_nodes);
            }
        }
        dead_nodes
    }
}
