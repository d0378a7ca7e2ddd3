//! This node's copy of the cluster map, and the seats in which it votes.

use std::sync::Arc;

use refquorum_config::NodeConfig;
use refquorum_placement::{ClusterMap, NodeDescription};
use refquorum_storage::Storage;
use refquorum_transport::Peer;
use refquorum_types::{Group, GroupId, NodeId};

use crate::node::{build_storage_options, read_metadata};
use crate::rpc::encode_value;
use crate::{Cluster, StartError};

const MAP_KEY: &[u8] = b"cluster_map";

pub(crate) struct Membership {
    node_id: NodeId,
    map: Arc<ClusterMap>,
}

/// Creates the cluster on one founding node. Every founding node runs it once, with the same `peers`.
pub fn initialize_node(config: &NodeConfig) -> Result<(), StartError> {
    let storage = Storage::open(build_storage_options(config))?;
    if storage.get_metadata(MAP_KEY)?.is_some() {
        return Err(StartError::Membership(format!(
            "{} is already initialized",
            config.data_directory.display()
        )));
    }
    let nodes = config.peers.iter().map(|peer| NodeDescription {
        name: peer.name.clone(),
        site: peer.site.clone(),
        peer_address: peer.address.clone(),
        weight: peer.weight,
    });
    let map = ClusterMap::create(nodes.collect(), config.group_count)?;
    storage.block_until_indexed(storage.put_metadata(MAP_KEY, Some(&encode_value(&map))))?;
    storage.shutdown();
    Ok(())
}

impl Membership {
    pub fn load(storage: &Storage, node_id: NodeId) -> Result<Self, StartError> {
        let map = read_metadata(storage, MAP_KEY)?;
        let map =
            map.ok_or_else(|| StartError::Membership("the data directory is not initialized".into()))?;
        Ok(Self { node_id, map: Arc::new(map) })
    }

    /// Returns a number that changes whenever the result of [`Self::get_voting_group`] may.
    pub fn get_revision(&self) -> u64 {
        self.map.version
    }

    /// Returns the durably adopted map, or `None` before the node has joined.
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        Some(self.map.clone())
    }

    /// Identifies this node's disk, and with it the meaning of its log positions.
    pub fn get_storage_id(&self) -> u64 {
        self.map.get_node(self.node_id).map_or(0, |node| node.storage_id)
    }

    /// Returns the seats of `group` if this node votes in it.
    pub fn get_voting_group(&self, group: GroupId) -> Option<Group> {
        self.map.get_group(group).copied().filter(|group| group.find_seat(self.node_id).is_some())
    }

    pub fn list_voting_groups(&self) -> Vec<GroupId> {
        self.map.iterate_groups_of_node(self.node_id).map(|(id, _)| id).collect()
    }
}

impl Cluster {
    pub(crate) fn start_membership(self: &Arc<Self>) {
        let nodes = self.shared.membership.map.nodes.iter();
        let peers = nodes.map(|node| Peer { name: node.name.clone(), address: node.peer_address.clone() });
        self.shared.transport.set_peers(peers.collect());
    }

    /// Returns whether the node votes in every seat that it holds, and reaches a majority of each group.
    pub fn is_ready(&self) -> bool {
        let groups = self.shared.membership.list_voting_groups();
        groups
            .into_iter()
            .all(|group| self.list_responsive_replicas(group).len() + 1 >= refquorum_types::QUORUM_SIZE)
    }

    pub(crate) fn is_node_responsive(&self, node: NodeId) -> bool {
        node == self.shared.node_id || self.shared.transport.get_round_trip(node).is_some()
    }

    pub(crate) fn count_unresponsive_peers(&self) -> usize {
        self.shared.membership.map.nodes.iter().filter(|node| !self.is_node_responsive(node.id)).count()
    }

    /// Returns the other responsive replicas of `group`, nearest first.
    pub(crate) fn list_responsive_replicas(&self, group: GroupId) -> Vec<NodeId> {
        let seats = self.shared.membership.map.get_group(group).into_iter().flat_map(|group| group.seats);
        let peers = seats.map(|seat| seat.node).filter(|node| *node != self.shared.node_id);
        let mut peers: Vec<_> =
            peers.filter_map(|node| Some((self.shared.transport.get_round_trip(node)?, node))).collect();
        peers.sort_unstable();
        peers.into_iter().map(|(_, node)| node).collect()
    }
}
