//! Nodes and placement groups.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Number of replicas of every repository.
pub const SEAT_COUNT: usize = 5;
/// Number of replicas that form a majority.
pub const QUORUM_SIZE: usize = SEAT_COUNT / 2 + 1;

/// Identifies a node. It is derived from the node name, so it is known before the cluster map is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    pub fn from_name(node_name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(node_name.as_bytes()))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Index of a placement group in the cluster map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// Version of a group's seats. It increases whenever a seat gets a new occupant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// One of the five replica positions of a group, with its occupant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub node: NodeId,
    /// The epoch in which this occupancy began. A node that lost its disk begins a new occupancy.
    pub since_epoch: Epoch,
}

/// The replicas of every repository in one placement group. The five nodes are distinct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub epoch: Epoch,
    pub seats: [Seat; SEAT_COUNT],
}

impl Group {
    /// Returns the index of the seat that `node` occupies.
    pub fn find_seat(&self, node: NodeId) -> Option<usize> {
        self.seats.iter().position(|seat| seat.node == node)
    }
}
