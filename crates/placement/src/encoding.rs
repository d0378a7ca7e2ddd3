//! The serialized form of the cluster map, in which a seat takes two or three bytes.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::encoding::{UnknownFields, decode_value, encode_value};
use refquorum_types::{ClusterVersion, Epoch, Group, GroupId, NodeId, SEAT_COUNT, Seat};
use serde::{Deserialize, Serialize};

use crate::map::{has_duplicate, validate_group_count};
use crate::{ClusterMap, Move, Node, NodeDescription, NodeState, PlacementError, Predecessor, Recovery};

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedMap {
    cluster_id: u64,
    version: u64,
    /// Each node with its state and storage id.
    nodes: Vec<(NodeDescription, NodeState, u64)>,
    groups: Vec<EncodedGroup>,
    dedicated_groups: Vec<(GroupId, [NodeIndex; SEAT_COUNT])>,
    /// Each with its seat index and destination.
    pending_moves: Vec<(GroupId, usize, NodeIndex)>,
    /// The nodes are the sources in the format of 0.1.0. They lack storage ids, and are ignored.
    recoveries: Vec<(GroupId, Epoch, Vec<NodeIndex>)>,
    #[serde(with = "refquorum_types::added_field")]
    generations: BTreeMap<GroupId, u64>,
    #[serde(with = "refquorum_types::added_field")]
    recovery_sources: BTreeMap<GroupId, BTreeMap<NodeId, u64>>,
    #[serde(with = "refquorum_types::added_field")]
    predecessors: BTreeMap<GroupId, Vec<Predecessor>>,
    #[serde(with = "refquorum_types::added_field")]
    lost_nodes: BTreeSet<NodeId>,
    #[serde(with = "refquorum_types::added_field")]
    salvage_nodes: BTreeSet<NodeId>,
    #[serde(with = "refquorum_types::added_field")]
    bypass_version: u64,
    #[serde(with = "refquorum_types::added_field")]
    lineage: Vec<u64>,
    #[serde(with = "refquorum_types::added_field")]
    withdrawal_counts: BTreeMap<NodeId, u64>,
    #[serde(with = "refquorum_types::added_field")]
    cluster_version: ClusterVersion,
    #[serde(with = "refquorum_types::added_field")]
    prepared_version: ClusterVersion,
    #[serde(with = "refquorum_types::added_field")]
    cell_count: u32,
    #[serde(with = "refquorum_types::added_field")]
    node_cells: BTreeMap<NodeId, u32>,
    #[serde(with = "refquorum_types::added_field")]
    returning_nodes: BTreeSet<NodeId>,
    #[serde(with = "refquorum_types::added_field")]
    replaced_nodes: BTreeSet<NodeId>,
    #[serde(with = "refquorum_types::added_field")]
    removed_nodes: BTreeSet<NodeId>,
    #[serde(with = "refquorum_types::added_field")]
    token_generation: u64,
    unknown_fields: UnknownFields,
}

type NodeIndex = u32;

#[derive(Serialize, Deserialize)]
struct EncodedGroup {
    epoch: Epoch,
    nodes: [NodeIndex; SEAT_COUNT],
    since_epochs: [Epoch; SEAT_COUNT],
}

impl ClusterMap {
    pub fn encode_bytes(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Parses and validates the result of `encode_bytes`.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, PlacementError> {
        decode_value::<EncodedMap>(bytes)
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
        let pending_moves = map
            .pending_moves
            .values()
            .map(|pending| (pending.group, pending.seat_index, get_index(pending.to)));
        let recoveries = map.recoveries.iter();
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
            pending_moves: pending_moves.collect(),
            recoveries: recoveries.clone().map(|(id, recovery)| (*id, recovery.epoch, Vec::new())).collect(),
            generations: recoveries.clone().map(|(id, recovery)| (*id, recovery.generation)).collect(),
            recovery_sources: recoveries
                .filter_map(|(id, recovery)| Some((*id, recovery.sources.clone()?)))
                .collect(),
            predecessors: map.predecessors,
            lost_nodes: map.lost_nodes,
            salvage_nodes: map.salvage_nodes,
            bypass_version: map.bypass_version,
            lineage: map.lineage,
            withdrawal_counts: map.withdrawal_counts,
            cluster_version: map.cluster_version,
            prepared_version: map.prepared_version,
            cell_count: map.cell_count,
            node_cells: map.node_cells,
            returning_nodes: map.returning_nodes,
            replaced_nodes: map.replaced_nodes,
            removed_nodes: map.removed_nodes,
            token_generation: map.token_generation,
            unknown_fields: map.unknown_fields,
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
        for (group, seat_index, destination) in encoded.pending_moves {
            let seat = map.get_group(group).and_then(|group| group.seats.get(seat_index));
            let seat = seat.ok_or_else(|| {
                PlacementError::InvalidEncoding(format!("{group:?} has no seat_index={seat_index}"))
            })?;
            let (from, to) = (seat.node, resolve_node(&node_ids, destination)?);
            map.pending_moves.insert(group, Move { group, seat_index, from, to });
        }
        for (group, epoch, _) in encoded.recoveries {
            map.get_group(group).ok_or(PlacementError::UnknownGroup(group))?;
            let generation = encoded.generations.get(&group).copied().unwrap_or(0);
            let sources = encoded.recovery_sources.get(&group).cloned();
            map.recoveries.insert(group, Recovery { epoch, generation, sources });
        }
        for (&group, predecessors) in &encoded.predecessors {
            map.get_group(group).ok_or(PlacementError::UnknownGroup(group))?;
            if predecessors.iter().any(|old| old.seat_index >= SEAT_COUNT || map.get_node(old.node).is_none())
            {
                return Err(PlacementError::InvalidEncoding(format!(
                    "{group:?} has invalid {predecessors:?}"
                )));
            }
        }
        map.predecessors = encoded.predecessors;
        map.lost_nodes = encoded.lost_nodes;
        map.salvage_nodes = encoded.salvage_nodes;
        map.bypass_version = encoded.bypass_version;
        map.lineage = encoded.lineage;
        map.withdrawal_counts = encoded.withdrawal_counts;
        map.cluster_version = encoded.cluster_version;
        map.prepared_version = encoded.prepared_version;
        let cell_count = encoded.cell_count;
        if cell_count as usize > map.groups.len()
            || encoded.node_cells.values().any(|cell| *cell >= cell_count)
        {
            return Err(PlacementError::InvalidEncoding(format!(
                "cell_count={cell_count} exceeds the group count, or does not exceed the cell of a node"
            )));
        }
        map.cell_count = encoded.cell_count;
        map.node_cells = encoded.node_cells;
        map.returning_nodes = encoded.returning_nodes;
        map.replaced_nodes = encoded.replaced_nodes;
        map.removed_nodes = encoded.removed_nodes;
        map.token_generation = encoded.token_generation;
        map.unknown_fields = encoded.unknown_fields;
        Ok(map)
    }
}

fn resolve_node(node_ids: &[NodeId], index: NodeIndex) -> Result<NodeId, PlacementError> {
    node_ids.get(index as usize).copied().ok_or_else(|| {
        PlacementError::InvalidEncoding(format!("node index {index} is not below {}", node_ids.len()))
    })
}

fn resolve_nodes(
    node_ids: &[NodeId],
    indexes: [NodeIndex; SEAT_COUNT],
) -> Result<[NodeId; SEAT_COUNT], PlacementError> {
    let mut nodes = [NodeId(0); SEAT_COUNT];
    for (node, index) in nodes.iter_mut().zip(indexes) {
        *node = resolve_node(node_ids, index)?;
    }
    match has_duplicate(&nodes) {
        true => Err(PlacementError::InvalidEncoding(format!("node indexes {indexes:?} are not distinct"))),
        false => Ok(nodes),
    }
}
