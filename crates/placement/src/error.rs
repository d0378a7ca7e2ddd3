//! Errors of map creation, edits and decoding.

use refquorum_types::{GroupId, NodeId, SEAT_COUNT};

use crate::{MAX_GROUP_COUNT, Move};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlacementError {
    #[error("a cluster needs at least {SEAT_COUNT} nodes, one for each replica, but node_count={node_count}")]
    TooFewNodes { node_count: usize },
    #[error("invalid group_count={group_count}: expected 1 to {MAX_GROUP_COUNT}")]
    InvalidGroupCount { group_count: usize },
    #[error("invalid node {name:?}: {reason}")]
    InvalidNode { name: String, reason: &'static str },
    #[error("node {name:?} is already in the cluster map")]
    DuplicateNode { name: String },
    #[error("node {0} is not in the cluster map")]
    UnknownNode(NodeId),
    #[error("site {site:?} is not in the cluster map, and seats do not move between sites")]
    UnknownSite { site: String },
    #[error("group {} is not in the cluster map", .0.0)]
    UnknownGroup(GroupId),
    #[error(
        "site {site:?} would have {node_count} active, undedicated nodes for {seat_count} seats of each group"
    )]
    InsufficientSite { site: String, node_count: usize, seat_count: usize },
    #[error("node {name:?} still holds {seat_count} seats: drain it or mark it dead, and wait for the moves")]
    NodeHoldsSeats { name: String, seat_count: usize },
    #[error(
        "node {name:?} still holds a replica of {group_count} groups, because its successors do not vote yet: \
         start or replace them, and wait for their copies"
    )]
    SuccessorsDoNotVote { name: String, group_count: usize },
    #[error("node {name:?} is dedicated to group {}: release the group first", group.0)]
    NodeIsDedicated { name: String, group: GroupId },
    #[error("group {} needs distinct nodes in the sites {expected:?}, but they are in {actual:?}", group.0)]
    SiteMismatch { group: GroupId, expected: Vec<String>, actual: Vec<String> },
    #[error("group {} is not dedicated", .0.0)]
    GroupNotDedicated(GroupId),
    #[error("invalid {seat_move:?}: {reason}")]
    InvalidMove { seat_move: Move, reason: &'static str },
    #[error("invalid cluster map encoding: {0}")]
    InvalidEncoding(String),
}
