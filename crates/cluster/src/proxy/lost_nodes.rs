//! Limits the replicas that one request can crash.
//!
//! A node that fails during a request may have been crashed by it, and nothing tells that from any other failure. A
//! request survives one such loss. After a second, it continues only on a node whose groups can lose that node too.

use std::time::Duration;

use futures_util::future::join_all;
use http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use refquorum_types::{NodeId, QUORUM_SIZE};
use tokio::time::Instant;

use crate::{Error, NodeContext, Result};

/// Lists the lost nodes in a proxied request and in its response.
const LOST_NODES_HEADER: HeaderName = HeaderName::from_static("refquorum-lost-nodes");
/// Losses within this time may have one cause, even if their nodes answer again.
const RELATED_LOSS_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the wait for a silent node that the failure detector has not noticed.
const MAX_PROBE_COUNT: usize = 4;

/// The nodes that have failed or become silent during one client request, on any node that it has passed.
#[derive(Default)]
pub struct LostNodes(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    nodes: Vec<NodeId>,
    /// When the last of `nodes` was added.
    last_loss_at: Option<Instant>,
    /// The number of leading `nodes` that no longer count once they answer a probe.
    removable_count: usize,
    /// A long poll lasts for minutes and only waits, so successive restarts are the likely cause of its losses.
    is_long_poll: bool,
}

impl State {
    fn add_node(&mut self, node: NodeId) {
        if !self.nodes.contains(&node) {
            let is_related = !self.is_long_poll
                && self.last_loss_at.is_some_and(|time| time.elapsed() < RELATED_LOSS_INTERVAL);
            self.removable_count = match self.nodes.len() {
                0 => 1,
                count => {
                    if is_related {
                        0
                    } else {
                        count
                    }
                }
            };
            self.nodes.push(node);
            self.last_loss_at = Some(Instant::now());
        }
    }

    fn allows_node(&self, context: &NodeContext, node: NodeId) -> bool {
        if self.nodes.len() <= 1 {
            return !self.nodes.contains(&node);
        }
        let Some(map) = context.membership.get_map() else { return false };
        let is_available = |node: &NodeId| !self.nodes.contains(node) && context.is_node_available(*node);
        let mut available_nodes = Vec::from_iter(map.nodes.iter().map(|node| node.id).filter(is_available));
        available_nodes.sort_unstable();
        let is_voter = |group, node| match node == context.node_id {
            true => context.membership.get_voting_group(group).is_some(),
            false => context.membership.peers.test_report(node, |report| report.is_voting(group)),
        };
        !self.nodes.contains(&node)
            && map.iterate_groups().all(|(id, group)| {
                let nodes = group.seats.map(|seat| seat.node);
                let is_other_voter = |other: &&NodeId| {
                    **other != node && available_nodes.binary_search(other).is_ok() && is_voter(id, **other)
                };
                !nodes.contains(&node) || nodes.iter().filter(is_other_voter).count() >= QUORUM_SIZE
            })
    }

    fn allows_any_node(&self, context: &NodeContext, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|node| self.allows_node(context, *node))
    }
}

async fn confirm_responsiveness(context: &NodeContext, node: NodeId) -> bool {
    for _ in 0..MAX_PROBE_COUNT {
        if !context.is_node_responsive(node) {
            break;
        }
        if context.probe_node(node).await {
            return true;
        }
    }
    false
}

impl LostNodes {
    pub fn is_empty(&self) -> bool {
        self.0.lock().nodes.is_empty()
    }

    pub(crate) fn count_nodes(&self) -> usize {
        self.0.lock().nodes.len()
    }

    /// Adds the nodes in the `headers` of a peer, and removes that header.
    pub fn take_header(&self, headers: &mut HeaderMap) {
        let Some(value) = headers.remove(LOST_NODES_HEADER) else { return };
        let ids = value.to_str().into_iter().flat_map(|text| text.split(','));
        let mut state = self.0.lock();
        ids.filter_map(|id| u64::from_str_radix(id, 16).ok()).for_each(|id| state.add_node(NodeId(id)));
    }

    pub fn insert_header(&self, headers: &mut HeaderMap) {
        let ids = Vec::from_iter(self.0.lock().nodes.iter().map(NodeId::to_string));
        if !ids.is_empty() {
            headers.insert(LOST_NODES_HEADER, HeaderValue::try_from(ids.join(",")).expect("ids are ASCII"));
        }
    }

    pub fn mark_long_poll(&self) {
        self.0.lock().is_long_poll = true;
    }

    pub(crate) fn record_loss(&self, node: NodeId) {
        self.0.lock().add_node(node);
    }

    pub fn allows_local_execution(&self, context: &NodeContext) -> bool {
        self.allows_node(context, context.node_id)
    }

    /// Returns whether the request may be executed on `node`.
    fn allows_node(&self, context: &NodeContext, node: NodeId) -> bool {
        self.0.lock().allows_node(context, node)
    }

    /// Fails with [`Error::NoQuorum`] if the request must skip `node`. The caller tries `next_nodes` afterwards.
    pub(crate) async fn check_target(
        &self,
        context: &NodeContext,
        node: NodeId,
        next_nodes: &[NodeId],
    ) -> Result<()> {
        if self.is_empty() {
            Ok(())
        } else {
            Box::pin(self.check_repetition(context, node, next_nodes)).await
        }
    }

    async fn check_repetition(
        &self,
        context: &NodeContext,
        node: NodeId,
        next_nodes: &[NodeId],
    ) -> Result<()> {
        let has_alternative = self.0.lock().allows_any_node(context, next_nodes);
        if !has_alternative && !self.allows_node(context, node) {
            self.remove_responsive_nodes(context).await;
        }
        if !self.allows_node(context, node) {
            let ids = Vec::from_iter(self.0.lock().nodes.iter().map(NodeId::to_string));
            return Err(Error::NoQuorum(format!(
                "node {} failed during the request, which is not repeated because a further failure would end a majority",
                ids.join(" and node ")
            )));
        }
        // A node that has failed together with a lost one must not count as lost too.
        match has_alternative && node != context.node_id && !confirm_responsiveness(context, node).await {
            true => Err(Error::NoQuorum(format!("the replica on node {node} does not answer"))),
            false => Ok(()),
        }
    }

    /// A node answers again after a pause, a restart or the failure of a single connection.
    async fn remove_responsive_nodes(&self, context: &NodeContext) {
        let nodes = {
            let mut state = self.0.lock();
            let count = std::mem::take(&mut state.removable_count);
            state.nodes[..count].to_vec()
        };
        let results = join_all(nodes.iter().map(|node| context.probe_after_delay(*node))).await;
        for (node, _) in nodes.iter().zip(results).filter(|(_, is_responsive)| *is_responsive) {
            self.0.lock().nodes.retain(|other| other != node);
        }
    }

    /// Returns true if `node` is silent or receives nothing, and the request may continue on one of `next_nodes` after
    /// [`Self::record_loss`]. Otherwise the caller waits until its request ends.
    pub(crate) async fn should_abandon_node(
        &self,
        context: &NodeContext,
        node: NodeId,
        next_nodes: &[NodeId],
    ) -> bool {
        if context.probe_after_delay(node).await {
            context.isolated_peers.wait_for_isolation(node).await;
            tracing::debug!(%node, "the replica of a proxied request receives nothing");
        }
        let mut state = self.0.lock().clone();
        state.add_node(node);
        state.allows_any_node(context, next_nodes)
    }
}
