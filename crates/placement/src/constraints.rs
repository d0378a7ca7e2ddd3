//! The inputs of a plan that the map does not record: disk contents and downtimes.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{GroupId, NodeId};

/// The disk of one node.
#[derive(Clone, Debug, Default)]
pub struct NodeSpace {
    /// The free space above the disk reserve.
    pub free_bytes: u64,
    /// The local size of each group, including partial copies.
    pub group_bytes: BTreeMap<GroupId, u64>,
    /// The groups of which the node has an intact replica, with or without a seat.
    pub intact_groups: BTreeSet<GroupId>,
}

/// The default has no timeouts that have expired, and unlimited disks.
#[derive(Clone, Debug, Default)]
pub struct MoveConstraints {
    /// With `Some`, a node without an entry receives no seat.
    pub spaces: Option<BTreeMap<NodeId, NodeSpace>>,
    /// The nodes that have been unreachable for `replacement_timeout`.
    pub expired_nodes: BTreeSet<NodeId>,
    /// The seats to repair although their occupants are not dead.
    pub failed_seats: BTreeSet<(GroupId, NodeId)>,
}

impl MoveConstraints {
    pub(crate) fn get_space(&self, node: NodeId) -> Option<&NodeSpace> {
        self.spaces.as_ref()?.get(&node)
    }

    /// Returns the size of the largest replica of each group.
    pub(crate) fn compute_group_sizes(&self) -> BTreeMap<GroupId, u64> {
        let mut sizes = BTreeMap::new();
        for (&group, &byte_count) in self.spaces.iter().flatten().flat_map(|(_, space)| &space.group_bytes) {
            let size = sizes.entry(group).or_default();
            *size = byte_count.max(*size);
        }
        sizes
    }
}
