//! The serialized form of the cluster map, in which a seat takes two or three bytes.

use refquorum_types::{Epoch, Group, GroupId, NodeId, SEAT_COUNT, Seat};
use serde::{Deserialize, Serialize};

use crate::map::{has_duplicate, validate_group_count};
use crate::{ClusterMap, Node, NodeDescription, NodeState, PlacementError};

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedMap {
    cluster_id: u64,
    version: u64,
    /// Each node with its state and storage id.
    nodes: Vec<(NodeDescription, NodeState, u64)>,
    groups: Vec<EncodedGroup>,
    dedicated_groups: Vec<(GroupId, [NodeIndex; SEAT_COUNT])>,
}

type NodeIndex = u32;

#[derive(Serialize, Deserialize)]
struct EncodedGroup {
    epoch: Epoch,
    nodes: [NodeIndex; SEAT_COUNT],
    since_epochs: [Epoch; SEAT_COUNT],
}

impl ClusterMap {
    /// Returns the postcard encoding.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("every sequence of a cluster map has a known length")
    }

    /// Parses and validates the result of `encode`.
    pub fn decode(bytes: &[u8]) -> Result<Self, PlacementError> {
        postcard::from_bytes_exact::<EncodedMap>(bytes)
            .map_err(|error| PlacementError::InvalidEncoding(error.to_string()))?
            .try_into()
    }
}

impl From<ClusterMap> for EncodedMap {
    fn from(map: ClusterMap) -> Self {
        let get_index = |node: NodeId| map.node_indexes[&node] as NodeIndex;
        let groups = map.groups.iter().map(|group| EncodedGroup {
            epoch: group.epoch,
            nodes: group.seats.map(|seat| get_index(seat.node)),
            since_epochs: group.seats.map(|seat| seat.since_epoch),
        });
        let nodes = map.nodes.into_iter().map(
            |Node { name, site, peer_address, weight, state, storage_id, .. }| {
                (NodeDescription { name, site, peer_address, weight }, state, storage_id)
            },
        );
        Self {
            cluster_id: map.cluster_id,
            version: map.version,
            nodes: nodes.collect(),
            groups: groups.collect(),
            dedicated_groups: map
                .dedicated_groups
                .iter()
                .map(|(&group, nodes)| (group, nodes.map(get_index)))
                .collect(),
        }
    }
}

impl TryFrom<EncodedMap> for ClusterMap {
    type Error = PlacementError;

    fn try_from(encoded: EncodedMap) -> Result<Self, PlacementError> {
        validate_group_count(encoded.groups.len())?;
        let mut nodes = Vec::new();
        for (description, state, storage_id) in encoded.nodes {
            nodes.push(Node { state, ..Node::from_description(description, storage_id)? });
        }
        let node_ids: Vec<_> = nodes.iter().map(|node| node.id).collect();
        let mut map = Self::from_nodes(encoded.cluster_id, encoded.version, nodes)?;
        for EncodedGroup { epoch, nodes, since_epochs } in encoded.groups {
            if since_epochs.iter().any(|&since_epoch| since_epoch > epoch) {
                return Err(PlacementError::InvalidEncoding(format!(
                    "since_epochs={since_epochs:?} exceed {epoch:?}"
                )));
            }
            let nodes = resolve_nodes(&node_ids, nodes)?;
            let seats =
                std::array::from_fn(|index| Seat { node: nodes[index], since_epoch: since_epochs[index] });
            map.groups.push(Group { epoch, seats });
        }
        for (group, nodes) in encoded.dedicated_groups {
            map.get_group(group).ok_or(PlacementError::UnknownGroup(group))?;
            map.dedicated_groups.insert(group, resolve_nodes(&node_ids, nodes)?);
        }
        Ok(map)
    }
}

fn resolve_nodes(
    node_ids: &[NodeId],
    indexes: [NodeIndex; SEAT_COUNT],
) -> Result<[NodeId; SEAT_COUNT], PlacementError> {
    let is_in_range = indexes.iter().all(|&index| (index as usize) < node_ids.len());
    let nodes = is_in_range.then(|| indexes.map(|index| node_ids[index as usize]));
    nodes.filter(|nodes| !has_duplicate(nodes)).ok_or_else(|| {
        let node_count = node_ids.len();
        PlacementError::InvalidEncoding(format!(
            "node indexes {indexes:?} are not distinct and below {node_count}"
        ))
    })
}
