//! Moves seats toward their intended nodes, and marks nodes dead that stay unreachable.
//!
//! There is no leader. The first responsive voter of the system group acts, and if two nodes act at once,
//! the compare-and-swap of the map lets one succeed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use refquorum_placement::{ClusterMap, Move, MoveLimits, Node, NodeState, PlacementError, ReplacementPolicy};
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
        let moves = plan_responsive_moves(
            map,
            |node| unresponsive_since.contains_key(&node),
            |group, node| self.is_confirmed_voter(view, group, node),
        );
        if moves.is_empty() {
            return Ok(None);
        }
        tracing::info!(seat_count = moves.len(), "moving seats");
        map.apply_moves(&moves).map(Some)
    }
}

/// Plans moves in which no unresponsive node receives or gives up a seat.
///
/// `is_voter` may be evaluated later than `is_unresponsive`, and may then be true for such a node.
fn plan_responsive_moves(
    map: &ClusterMap,
    is_unresponsive: impl Fn(NodeId) -> bool,
    is_voter: impl Fn(GroupId, NodeId) -> bool,
) -> Vec<Move> {
    // A draining node receives no seat, and keeps the seats in which it does not vote.
    let mut planning_map = map.clone();
    for node in &mut planning_map.nodes {
        if node.state == NodeState::Active && is_unresponsive(node.id) {
            node.state = NodeState::Draining;
        }
    }
    let is_seat_voting = |group: GroupId, seat_index: usize| {
        let node = map.groups[group.0 as usize].seats[seat_index].node;
        !is_unresponsive(node) && is_voter(group, node)
    };
    planning_map.plan_moves(is_seat_voting, MoveLimits::default())
}

#[cfg(test)]
mod tests {
    use refquorum_placement::NodeDescription;

    use super::*;

    #[test]
    fn keeps_the_seats_of_a_node_that_recovers_during_planning() {
        let describe_node = |index| NodeDescription {
            name: format!("east-{index}"),
            site: "east".into(),
            peer_address: format!("east-{index}:7200"),
            weight: 100,
        };
        let map = ClusterMap::create((0..10).map(describe_node).collect(), 64).unwrap();
        assert_eq!(plan_responsive_moves(&map, |node| node == map.nodes[0].id, |_, _| true), []);
    }
}
