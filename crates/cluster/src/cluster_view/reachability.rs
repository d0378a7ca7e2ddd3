//! Which voters this node can reach now.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::FixedState;
use refquorum_placement::ClusterMap;
use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};
use tokio::time::Instant;

use crate::context::NodeContext;
use crate::{Error, Result};

/// The wait before a probe, and for its response. Each is extended by four round trips, and by the write cycles of a read.
const PROBE_DELAY: Duration = Duration::from_millis(50);
/// For this long after a start, an unreachable peer may only be not connected yet.
const CONNECTION_DELAY: Duration = Duration::from_secs(2);
/// Every refusal names the awaited nodes, and finding them visits every group.
const AWAITED_NODES_LIFETIME: Duration = Duration::from_millis(200);
/// Below this delay the order of proxy targets is constant, so a push reaches the replica that prepared its ballot.
const TOLERATED_QUEUEING_DELAY: Duration = Duration::from_millis(4);

impl NodeContext {
    /// Returns the names of the unreachable nodes without which a group cannot regain its majority.
    pub(crate) fn list_awaited_nodes(&self) -> Vec<String> {
        if self.started_at.elapsed() < CONNECTION_DELAY {
            return Vec::new();
        }
        let mut cache = self.membership.awaited_nodes.lock();
        cache.take_if(|(time, _)| time.elapsed() >= AWAITED_NODES_LIFETIME);
        let find_names = || {
            let view = self.membership.view.load();
            let (awaited_ids, nodes) =
                (view.list_awaited_nodes(self), view.state.map.iter().flat_map(|map| &map.nodes));
            nodes.filter(|node| awaited_ids.contains(&node.id)).map(|node| node.name.clone()).collect()
        };
        cache.get_or_insert_with(|| (Instant::now(), find_names())).1.clone()
    }

    /// Adds to `cause` what an operator can do, if a group waits for a node.
    pub fn build_no_quorum_error(&self, cause: impl std::fmt::Display) -> Error {
        let remedies = self.list_awaited_nodes().into_iter().map(|name| {
            format!("; the cluster waits for node {name}: start it, or run `refquorum cluster declare-lost {name} --token-key-file FILE`")
        });
        Error::NoQuorum(format!("{cause}{}", remedies.collect::<String>()))
    }

    pub(crate) fn require_map(&self) -> Result<Arc<ClusterMap>> {
        let map = self.membership.get_map();
        map.ok_or_else(|| Error::NoQuorum("this node has not joined the cluster yet".into()))
    }

    /// Like [`Self::require_map`], but fails unless the map lists this node, which otherwise gets neither heartbeats
    /// nor every later map.
    pub(crate) fn require_listing_map(&self) -> Result<Arc<ClusterMap>> {
        let map = self.require_map()?;
        match map.get_node(self.node_id) {
            Some(_) => Ok(map),
            None => Err(Error::NoQuorum(format!("node {:?} is not in the cluster map", self.config.name))),
        }
    }

    /// Returns this node if it votes in `group`, then the responsive replicas. Without a majority, this node follows those
    /// that report one.
    pub(crate) fn list_coordinators(&self, group: GroupId) -> impl Iterator<Item = NodeId> + use<> {
        let own_id = self.membership.get_voting_group(group).map(|_| self.node_id);
        let mut nodes = self.list_responsive_replicas(group);
        let own_index = if nodes.len() + 1 >= QUORUM_SIZE {
            0
        } else {
            nodes.iter().rposition(|node| self.reports_majority(*node, group)).map_or(0, |index| index + 1)
        };
        own_id.into_iter().for_each(|node| nodes.insert(own_index, node));
        nodes.into_iter()
    }

    /// Returns whether the node votes in every seat that it holds by the latest reported map, has no stalled disk, and
    /// reaches a majority of each group.
    pub fn is_ready(&self) -> bool {
        let view = self.membership.view.load_full();
        view.can_vote()
            && self.is_node_available(self.node_id)
            && view.joining_groups.is_empty()
            && view.voting_groups.iterate_groups().all(|group| self.reaches_majority(group))
            // The reports that have counted towards a majority precede this check.
            && !view.has_outdated_seats(self)
    }

    pub(crate) fn is_node_responsive(&self, node: NodeId) -> bool {
        node == self.node_id || self.transport.get_round_trip(node).is_some()
    }

    /// The result is sorted.
    pub(crate) fn list_unresponsive_peers(&self) -> Vec<NodeId> {
        let Some(map) = self.membership.get_map() else { return Vec::new() };
        let mut nodes: Vec<_> =
            map.nodes.iter().map(|node| node.id).filter(|node| !self.is_node_responsive(*node)).collect();
        nodes.sort_unstable();
        nodes
    }

    pub(crate) fn reaches_majority(&self, group: GroupId) -> bool {
        self.list_coordinators(group).count() >= QUORUM_SIZE
    }

    /// Returns the other responsive replicas of `group` that vote in it, nearest first, except that one
    /// which is about to lose its seat or lacks a majority comes last.
    ///
    /// Those of this node's site come in an order that depends on the group and on this node. Their round trips differ
    /// only by noise, which would otherwise send all proxied requests to the same nodes.
    pub(crate) fn list_responsive_replicas(&self, group: GroupId) -> Vec<NodeId> {
        self.rank_replicas(group, |_| Duration::ZERO)
    }

    /// Like [`Self::list_responsive_replicas`], but a replica's queueing delay counts as distance.
    pub(crate) fn list_proxy_targets(&self, group: GroupId) -> Vec<NodeId> {
        let now = Instant::now();
        self.rank_replicas(group, |node| self.peer_loads.estimate_latency(node, now))
    }

    fn rank_replicas(&self, group: GroupId, estimate_latency: impl Fn(NodeId) -> Duration) -> Vec<NodeId> {
        let membership = &self.membership;
        let view = membership.view.load();
        let seats = view.get_group(group).map(|group| group.seats);
        let leaving_node = view.get_pending_move(group).map(|pending| pending.from);
        let peers = seats.into_iter().flatten().map(|seat| seat.node);
        let voters =
            peers.filter(|node| membership.peers.test_report(*node, |report| report.is_voting(group)));
        let mut voters: Vec<_> =
            voters.filter_map(|node| Some((self.transport.get_round_trip(node)?, node))).collect();
        voters.sort_unstable();
        let quorum_round_trip = voters.get(QUORUM_SIZE - 1).or(voters.last()).map(|voter| voter.0);
        let tolerance = TOLERATED_QUEUEING_DELAY
            + quorum_round_trip.unwrap_or_default()
            + 4 * self.transport.get_write_delay();
        voters.sort_by_cached_key(|&(round_trip, node)| {
            let member = view.state.map.as_ref().and_then(|map| map.get_node(node));
            let is_local = member.is_some_and(|member| member.site == self.config.site);
            let hash = FixedState::default().hash_one((group, self.node_id, node));
            let delay = estimate_latency(node).saturating_sub(round_trip + tolerance);
            (Some(node) == leaving_node, if is_local { delay } else { delay + round_trip }, hash)
        });
        let mut nodes: Vec<_> = voters.into_iter().map(|(_, node)| node).collect();
        self.peer_connectivity.sort_nodes(&mut nodes, view.get_group(group));
        nodes
    }

    /// Returns whether `node` answers a probe in time.
    pub(crate) async fn probe_after_delay(&self, node: NodeId) -> bool {
        let delay = self.get_probe_timeout(node);
        tokio::time::sleep(delay).await;
        self.transport.probe_peer(node, delay).await
    }

    pub(crate) async fn probe_node(&self, node: NodeId) -> bool {
        self.transport.probe_peer(node, self.get_probe_timeout(node)).await
    }

    fn get_probe_timeout(&self, node: NodeId) -> Duration {
        PROBE_DELAY
            + 4 * self.transport.get_round_trip(node).unwrap_or_default()
            + 2 * self.transport.get_write_delay()
    }
}
