//! The cluster map and the assignment of placement groups to nodes.
//!
//! Everything here is a pure function with integer arithmetic, so all nodes compute the same result. An edit changes
//! only the intended state of a node or group. [`ClusterMap::advance_moves`] then moves seats toward it in safe steps.

mod apportionment;
mod cells;
mod constraints;
mod creation;
mod edit;
mod encoding;
mod error;
#[cfg(test)]
mod golden_tests;
mod load;
mod map;
mod members;
mod planning;
mod rebalancing;
mod replacement;
mod site;

pub use constraints::{MoveConstraints, NodeSpace};
pub use error::PlacementError;
pub use map::{ClusterMap, INITIAL_EPOCH, MAX_GROUP_COUNT, Node, NodeDescription, NodeState, Recovery};
pub use members::Predecessor;
pub use planning::{Move, MoveLimits};
pub use rebalancing::ClusterObserver;
pub use replacement::ReplacementPolicy;
