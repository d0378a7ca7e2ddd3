//! Enters a new node, a new disk, or a changed address or weight in the cluster map.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use refquorum_placement::{ClusterMap, Node, NodeDescription, NodeState, PlacementError};
use refquorum_types::{NodeId, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::Error;
use crate::rpc::{Rpc, RpcResult, Service};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Asks the receiver to commit a map that describes the caller. It is idempotent.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegisterNode {
    cluster_id: u64,
    description: NodeDescription,
    storage_id: u64,
    /// The caller chose `storage_id` after it lost its disk, so the epochs rise after the loss.
    is_new_storage: bool,
}

fn matches_description(node: &Node, description: &NodeDescription) -> bool {
    (&node.site, &node.peer_address, node.weight)
        == (&description.site, &description.peer_address, description.weight)
}

impl RegisterNode {
    /// Returns the next version of `map`, or `None` if there is nothing to change.
    pub(super) fn edit_map(&self, map: &ClusterMap) -> Result<Option<ClusterMap>, PlacementError> {
        let node = map.get_node(NodeId::from_name(&self.description.name));
        let is_same_storage = node.is_some_and(|node| node.storage_id == self.storage_id);
        if !is_same_storage && !self.is_new_storage {
            return Ok(None);
        }
        let Some(node) = node else {
            return map.add_node(self.description.clone(), self.storage_id).map(Some);
        };
        if is_same_storage && matches_description(node, &self.description) {
            return Ok(None);
        }
        let mut map = map.update_node(self.description.clone())?;
        if !is_same_storage {
            map = map.replace_storage(node.id, self.storage_id)?;
            if node.state == NodeState::Dead {
                map = map.activate_node(node.id)?;
            }
        }
        Ok(Some(map))
    }
}

impl Rpc for RegisterNode {
    const PATH: &'static str = "/register-node";
    type Service = MembershipDriver;
    type Response = ();

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<()> {
        let name = &self.description.name;
        if NodeId::from_name(name) != caller {
            return Err(format!("the certificate of the caller does not name node {name:?}").into());
        }
        let (expected, actual) = (driver.context.require_map()?.cluster_id, self.cluster_id);
        if expected != actual {
            return Err(
                format!("node {name:?} has cluster_id={actual:016x}, expected {expected:016x}").into()
            );
        }
        driver.update_map(|map| self.edit_map(map).map_err(Error::from)).await?;
        Ok(())
    }
}

impl MembershipDriver {
    /// Returns the request that this node has to make under the adopted map, if any.
    pub(super) fn build_registration(&self) -> Option<RegisterNode> {
        let (config, view) = (&self.context.config, self.context.membership.view.load());
        let description = NodeDescription {
            name: config.name.clone(),
            site: config.site.clone(),
            peer_address: config.peer_network.advertised_address.clone(),
            weight: config.find_own_peer_entry().map_or(config.weight, |peer| peer.weight),
        };
        let (map, identity) = (view.state.map.as_ref()?, view.state.identity);
        let is_outdated =
            map.get_node(self.context.node_id).is_some_and(|node| !matches_description(node, &description));
        (!identity.is_registered || is_outdated).then_some(RegisterNode {
            cluster_id: map.cluster_id,
            description,
            storage_id: identity.storage_id,
            is_new_storage: !identity.is_registered,
        })
    }

    pub(super) async fn run_registration(self: Arc<Self>) {
        let membership = &self.context.membership;
        let (mut view_changes, mut warned_at) = (membership.view_changes.subscribe(), Instant::now());
        loop {
            let is_unregistered = membership.get_map().is_none() || self.build_registration().is_some();
            let peers: Vec<_> = self.list_peers().iter().map(|peer| NodeId::from_name(&peer.name)).collect();
            // Peers send no heartbeats to a node that their map does not list, so it has to ask.
            if is_unregistered || !peers.iter().any(|peer| self.context.is_node_responsive(*peer)) {
                let voter =
                    self.context.list_responsive_replicas(RepositoryId::SYSTEM.group).first().copied();
                let peer = voter.or_else(|| peers.choose(&mut rand::rng()).copied());
                if let Some(peer) = peer
                    && let Err(error) = self.register_through_peer(peer).await
                    && is_unregistered
                    && warned_at.elapsed() >= WARNING_INTERVAL
                {
                    tracing::warn!(%error, "cannot join the cluster yet; a new cluster needs `refquorum init`");
                    warned_at = Instant::now();
                }
            }
            let interval = if is_unregistered { RETRY_INTERVAL } else { IDLE_INTERVAL };
            tokio::time::timeout(interval, view_changes.changed()).await.ok();
        }
    }

    async fn register_through_peer(self: &Arc<Self>, peer: NodeId) -> RpcResult<()> {
        self.fetch_state(peer).await?;
        if let Some(request) = self.build_registration() {
            self.call_node(peer, request).await?;
            self.fetch_state(peer).await?;
        }
        Ok(())
    }
}
