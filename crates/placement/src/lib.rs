//! The cluster map and the assignment of placement groups to nodes.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::time::Duration;

use refquorum_types::{Group, GroupId, NodeId, RepositoryName, SEAT_COUNT};

pub const DEFAULT_GROUP_COUNT: u32 = 4096;

/// What an operator states about a node.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct NodeDescription {
    pub name: String,
    pub site: String,
    pub peer_address: String,
    pub weight: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum NodeState {
    Active,
    Draining,
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub name: String,
    pub site: String,
    pub peer_address: String,
    pub weight: u32,
    pub state: NodeState,
    /// Identifies the current disk. It is 0 for the nodes that created the cluster.
    pub storage_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterMap {
    /// A hash of the initial node names, sites, weights and the group count.
    pub cluster_id: u64,
    /// Starts at 1.
    pub version: u64,
    /// Sorted by name.
    pub nodes: Vec<Node>,
    pub groups: Vec<Group>,
    pub dedicated_groups: BTreeMap<GroupId, [NodeId; SEAT_COUNT]>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlacementError {}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub group: GroupId,
    pub seat_index: usize,
    pub from: NodeId,
    pub to: NodeId,
}

/// Both limits include the copies in progress: the seats of nodes that are not dead and do not vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveLimits {
    pub max_moves: usize,
    pub max_moves_per_node: usize,
}
impl Default for MoveLimits {
    fn default() -> Self {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacementPolicy {
    pub dead_timeout: Duration,
    pub max_failed_percent: u32,
}
impl Default for ReplacementPolicy {
    fn default() -> Self {
        todo!()
    }
}

impl ClusterMap {
    pub fn create(nodes: Vec<NodeDescription>, group_count: u32) -> Result<Self, PlacementError> {
        todo!()
    }
    /// Returns the compact encoding. The serde implementations use it too.
    pub fn encode(&self) -> Vec<u8> {
        todo!()
    }
    pub fn decode(bytes: &[u8]) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn get_group_for_name(&self, name: &RepositoryName) -> GroupId {
        todo!()
    }
    pub fn get_group(&self, group: GroupId) -> Option<&Group> {
        todo!()
    }
    pub fn get_node(&self, node: NodeId) -> Option<&Node> {
        todo!()
    }
    pub fn iterate_groups_of_node(&self, node: NodeId) -> impl Iterator<Item = (GroupId, &Group)> {
        std::iter::empty()
    }
    pub fn replace_storage(&self, node: NodeId, storage_id: u64) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn add_node(&self, description: NodeDescription, storage_id: u64) -> Result<Self, PlacementError> {
        todo!()
    }
    /// Changes the peer address or weight.
    pub fn update_node(&self, description: NodeDescription) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn drain_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn mark_node_dead(&self, node: NodeId) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn activate_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        todo!()
    }
    /// Fails while the node holds a seat.
    pub fn remove_node(&self, node: NodeId) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn dedicate_group(
        &self,
        group: GroupId,
        nodes: [NodeId; SEAT_COUNT],
    ) -> Result<Self, PlacementError> {
        todo!()
    }
    pub fn release_group(&self, group: GroupId) -> Result<Self, PlacementError> {
        todo!()
    }
    /// `is_seat_voting` receives a group and a seat index.
    pub fn plan_moves(
        &self,
        is_seat_voting: impl Fn(GroupId, usize) -> bool,
        limits: MoveLimits,
    ) -> Vec<Move> {
        todo!()
    }
    pub fn apply_moves(&self, moves: &[Move]) -> Result<Self, PlacementError> {
        todo!()
    }
    /// Returns the nodes to pass to `mark_node_dead`. `get_downtime` returns `None` for a reachable node.
    pub fn select_dead_nodes(
        &self,
        get_downtime: impl Fn(NodeId) -> Option<Duration>,
        policy: ReplacementPolicy,
    ) -> Vec<NodeId> {
        todo!()
    }
}
impl serde::Serialize for ClusterMap {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        todo!()
    }
}
impl<'de> serde::Deserialize<'de> for ClusterMap {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        todo!()
    }
}
