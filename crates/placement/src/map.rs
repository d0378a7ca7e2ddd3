//! The cluster map and its lookups.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::encoding::UnknownFields;
use refquorum_types::{ClusterVersion, Epoch, Group, GroupId, NodeId, RepositoryName, SEAT_COUNT};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::EncodedMap;
use crate::{Move, PlacementError, Predecessor};

pub const MAX_GROUP_COUNT: u32 = 65536;
/// The epoch of every group and seat of a new cluster.
pub const INITIAL_EPOCH: Epoch = Epoch(1);

/// What an operator states about a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub name: String,
    pub site: String,
    /// `host:port`.
    pub peer_address: String,
    /// Relative capacity, at least 1. The nodes of a site hold seats in proportion to it.
    pub weight: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    Active,
    /// The node still votes, and its seats move to other nodes.
    Draining,
    /// The node is presumed lost, and its seats are refilled from the other replicas.
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub name: String,
    pub site: String,
    pub peer_address: String,
    pub weight: u32,
    pub state: NodeState,
    /// Identifies the current disk. The node chooses a new one whenever it cannot prove that the disk is current.
    pub storage_id: u64,
}

impl Node {
    /// Returns an active node.
    pub(crate) fn from_description(
        description: NodeDescription,
        storage_id: u64,
    ) -> Result<Self, PlacementError> {
        let NodeDescription { name, site, peer_address, weight } = description;
        let violations = [
            (name.is_empty(), "name is empty"),
            (site.is_empty(), "site is empty"),
            (peer_address.is_empty(), "peer_address is empty"),
            (weight == 0, "weight is 0, expected at least 1"),
        ];
        if let Some((_, reason)) = violations.into_iter().find(|&(is_violated, _)| is_violated) {
            return Err(PlacementError::InvalidNode { name, reason });
        }
        Ok(Self {
            id: NodeId::from_name(&name),
            name,
            site,
            peer_address,
            weight,
            state: NodeState::Active,
            storage_id,
        })
    }
}

/// The restart of a group that had lost its majority.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The epoch in which all five seats began a new occupancy.
    pub epoch: Epoch,
    /// Random. Only data of this generation is ever merged.
    pub generation: u64,
    /// The nodes whose earlier data starts the generation, with their storage ids. `None` once a majority has voted.
    pub sources: Option<BTreeMap<NodeId, u64>>,
}

/// The nodes of a cluster and the seats of its placement groups. Change it only through its methods.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedMap", try_from = "EncodedMap")]
pub struct ClusterMap {
    /// Random. In the result of `create_initial`, a hash of the node names, sites and weights and the group count.
    pub cluster_id: u64,
    /// Starts at 1 and increases with each edit.
    pub version: u64,
    /// Sorted by name.
    pub nodes: Vec<Node>,
    /// Indexed by `GroupId`. The length never changes.
    pub groups: Vec<Group>,
    /// The nodes that are reserved for a group. Its seats may not have moved to them yet.
    pub dedicated_groups: BTreeMap<GroupId, [NodeId; SEAT_COUNT]>,
    /// The moves whose destinations make a first copy of the group. They have not changed a seat yet.
    pub pending_moves: BTreeMap<GroupId, Move>,
    /// The latest recovery of each group that has had one.
    pub recoveries: BTreeMap<GroupId, Recovery>,
    /// The earlier occupants of the seats whose present occupants are not known to have a complete copy, oldest first.
    pub predecessors: BTreeMap<GroupId, Vec<Predecessor>>,
    /// The nodes that an operator has declared lost. No merge waits for them.
    pub lost_nodes: BTreeSet<NodeId>,
    /// The number of times that the pending declarations of each node were withdrawn.
    pub withdrawal_counts: BTreeMap<NodeId, u64>,
    /// The nodes whose damaged files may hold the only copy of an update that a recovery has discarded.
    pub salvage_nodes: BTreeSet<NodeId>,
    /// The last version that took effect without a write of the map's register, or 0.
    pub bypass_version: u64,
    /// The generations of all recoveries of group 0 from which this map descends, oldest first.
    pub lineage: Vec<u64>,
    /// The active version, which every voter obeys.
    pub cluster_version: ClusterVersion,
    /// The disk format and the oldest peer protocol of a node with this map. At least `cluster_version`.
    pub prepared_version: ClusterVersion,
    /// 0 for a cluster without cells.
    pub cell_count: u32,
    /// Empty with fewer than two cells.
    pub(crate) node_cells: BTreeMap<NodeId, u32>,
    /// Those of `lost_nodes` in whose site another one has returned. Their seats wait for `replacement_timeout`.
    pub(crate) returning_nodes: BTreeSet<NodeId>,
    /// Those of `lost_nodes` that an operator has replaced. Their seats wait for no timeout.
    pub(crate) replaced_nodes: BTreeSet<NodeId>,
    /// The nodes that an operator has removed since cluster version 8. None joins or is served until `activate_node`.
    pub removed_nodes: BTreeSet<NodeId>,
    /// The generation of the latest recovery that may have lost revocations since cluster version 8, or 0. If it is
    /// set, an issued token is valid only with it.
    pub token_generation: u64,
    pub(crate) node_indexes: BTreeMap<NodeId, usize>,
    /// A node stores and forwards the map of a newer version unchanged.
    pub(crate) unknown_fields: UnknownFields,
}

impl ClusterMap {
    /// Returns a map without groups.
    pub(crate) fn from_nodes(
        cluster_id: u64,
        version: u64,
        nodes: Vec<Node>,
    ) -> Result<Self, PlacementError> {
        let (groups, dedicated_groups, pending_moves, recoveries, node_indexes) = Default::default();
        let mut map = Self {
            cluster_id,
            version,
            nodes,
            groups,
            dedicated_groups,
            pending_moves,
            recoveries,
            predecessors: BTreeMap::new(),
            lost_nodes: BTreeSet::new(),
            withdrawal_counts: BTreeMap::new(),
            salvage_nodes: BTreeSet::new(),
            bypass_version: 0,
            lineage: Vec::new(),
            cluster_version: ClusterVersion::default(),
            prepared_version: ClusterVersion::default(),
            cell_count: 0,
            node_cells: BTreeMap::new(),
            returning_nodes: BTreeSet::new(),
            replaced_nodes: BTreeSet::new(),
            removed_nodes: BTreeSet::new(),
            token_generation: 0,
            node_indexes,
            unknown_fields: UnknownFields::default(),
        };
        map.index_nodes()?;
        Ok(map)
    }

    /// Sorts `nodes` and rebuilds `node_indexes`.
    pub(crate) fn index_nodes(&mut self) -> Result<(), PlacementError> {
        self.nodes.sort_by(|left, right| left.name.cmp(&right.name));
        self.node_indexes.clear();
        for (index, node) in self.nodes.iter().enumerate() {
            if self.node_indexes.insert(node.id, index).is_some() {
                return Err(PlacementError::DuplicateNode { name: node.name.clone() });
            }
        }
        Ok(())
    }

    /// Returns the group for `name`. It is the same in every version of the map.
    pub fn get_group_for_name(&self, name: &RepositoryName) -> GroupId {
        GroupId((xxh3_64(name.as_str().as_bytes()) % self.groups.len() as u64) as u32)
    }

    pub fn get_group(&self, group: GroupId) -> Option<&Group> {
        self.groups.get(group.0 as usize)
    }

    pub fn get_node(&self, node: NodeId) -> Option<&Node> {
        self.node_indexes.get(&node).map(|&index| &self.nodes[index])
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        (0..).map(GroupId).zip(&self.groups)
    }

    /// Returns the groups in which `node` has a seat.
    pub fn iterate_groups_of_node(&self, node: NodeId) -> impl Iterator<Item = (GroupId, &Group)> {
        self.iterate_groups().filter(move |(_, group)| group.find_seat(node).is_some())
    }

    /// Returns the name of `node`, or its id if the map does not list it.
    pub fn get_node_name(&self, node: NodeId) -> String {
        self.get_node(node).map_or_else(|| node.to_string(), |node| node.name.clone())
    }

    /// Returns the index in `nodes` of the occupant of each seat.
    pub(crate) fn get_occupant_indexes(&self, group: &Group) -> [usize; SEAT_COUNT] {
        group.seats.map(|seat| self.node_indexes[&seat.node])
    }
}

pub(crate) fn validate_group_count(group_count: usize) -> Result<(), PlacementError> {
    match (1..=MAX_GROUP_COUNT as usize).contains(&group_count) {
        true => Ok(()),
        false => Err(PlacementError::InvalidGroupCount { group_count }),
    }
}

pub(crate) fn has_duplicate(nodes: &[NodeId; SEAT_COUNT]) -> bool {
    (1..SEAT_COUNT).any(|index| nodes[..index].contains(&nodes[index]))
}
