//! Moves seats toward their intended nodes, and marks nodes dead that stay unreachable.
//!
//! There is no leader. The first responsive voter of the system group acts, and if two nodes act at once,
//! the compare-and-swap of the map lets one succeed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use refquorum_placement::{ClusterMap, MoveLimits, Node, NodeState, PlacementError, ReplacementPolicy};
use refquorum_types::{GroupId, NodeId, RepositoryId};

use super::view::View;
use crate::Cluster;

const PLANNING_INTERVAL: Duration = Duration::from_millis(500);

impl Cluster {
    pub(super) async fn run_rebalancer(self: Arc<Self>) {
        let mut unresponsive_since: HashMap<NodeId, Instant> = HashMap::default();
        loop {
            tokio::time::sleep(PLANNING_INTERVAL).await;
            let view = self.shared.membership.view.load_full();
            let Some(map) = view.state.map.clone() else { continue };
            unresponsive_since = self.track_failures(&map, &unresponsive_since);
            let system_group = RepositoryId::SYSTEM.group;
            let mut occupants = map.groups[system_group.0 as usize].seats.iter().map(|seat| seat.node);
            if occupants.find(|node| self.is_confirmed_voter(&view, system_group, *node))
                != Some(self.shared.node_id)
            {
                continue;
            }
            let (cluster, old_map, since) = (self.clone(), map.clone(), unresponsive_since.clone());
            let step = async {
                let Some(next) =
                    self.run_blocking(move || cluster.plan_next_map(&view, &old_map, &since)).await?
                else {
                    return Ok(());
                };
                self.update_map(|current| Ok((current.version == map.version).then(|| next.clone())))
                    .await
                    .map(drop)
            };
            if let Err(error) = step.await {
                tracing::warn!(%error, "cannot commit a rebalancing step");
            }
        }
    }

    /// Returns the time since which each unresponsive node has been so. When a long outage of a site begins to
    /// end, its other nodes get the whole timeout again, or the last one to return would be marked dead.
    fn track_failures(
        &self,
        map: &ClusterMap,
        previous: &HashMap<NodeId, Instant>,
    ) -> HashMap<NodeId, Instant> {
        let (responsive_nodes, failed_nodes): (Vec<_>, Vec<_>) =
            map.nodes.iter().partition(|node| self.is_node_responsive(node.id));
        let is_expired = |since: &Instant| since.elapsed() >= self.shared.config.replacement_timeout;
        let recovered_nodes =
            responsive_nodes.iter().filter(|node| previous.get(&node.id).is_some_and(is_expired));
        let recovering_sites: Vec<_> = recovered_nodes.map(|node| &node.site).collect();
        let find_start =
            |node: &Node| previous.get(&node.id).filter(|_| !recovering_sites.contains(&&node.site));
        failed_nodes
            .into_iter()
            .map(|node| (node.id, find_start(node).copied().unwrap_or_else(Instant::now)))
            .collect()
    }

    fn plan_next_map(
        &self,
        view: &View,
        map: &ClusterMap,
        unresponsive_since: &HashMap<NodeId, Instant>,
    ) -> Result<Option<ClusterMap>, PlacementError> {
        let policy =
            ReplacementPolicy { dead_timeout: self.shared.config.replacement_timeout, ..Default::default() };
        let get_downtime = |node| unresponsive_since.get(&node).map(Instant::elapsed);
        if let Some(node) =
            map.select_dead_nodes(get_downtime, policy).first().and_then(|node| map.get_node(*node))
        {
            tracing::warn!(node = node.name, "marking a node dead after replacement_timeout");
            return map.mark_node_dead(node.id).map(Some);
        }
        let is_seat_voting = |group: GroupId, seat_index: usize| {
            self.is_confirmed_voter(view, group, map.groups[group.0 as usize].seats[seat_index].node)
        };
        // A node that is down must receive no seat. It gives up none either, because it does not vote.
        let mut planning_map = map.clone();
        for node in &mut planning_map.nodes {
            if node.state == NodeState::Active && unresponsive_since.contains_key(&node.id) {
                node.state = NodeState::Draining;
            }
        }
        let moves = planning_map.plan_moves(is_seat_voting, MoveLimits::default());
        if moves.is_empty() {
            return Ok(None);
        }
        tracing::info!(seat_count = moves.len(), "moving seats");
        map.apply_moves(&moves).map(Some)
    }
}
