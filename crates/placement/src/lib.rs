//! The cluster map and the assignment of placement groups to nodes.
//!
//! Everything here is deterministic and has no I/O. An edit changes only the intended state of a node or group, from
//! which `layout` derives the intended occupants. [`ClusterMap::advance_moves`] moves seats toward them in safe steps.

mod apportionment;
mod balance;
mod cells;
mod creation;
mod edit;
mod encoding;
mod error;
mod layout;
mod map;
mod members;
mod planning;
mod rebalancing;
mod replacement;
mod site;
mod usage;

pub use error::PlacementError;
pub use map::{ClusterMap, INITIAL_EPOCH, MAX_GROUP_COUNT, Node, NodeDescription, NodeState, Recovery};
pub use members::Predecessor;
pub use planning::{Move, MoveLimits};
pub use rebalancing::ClusterObserver;
pub use replacement::ReplacementPolicy;
pub use usage::{GroupUsage, NodeCapacity, SUSTAINED_SAMPLE_COUNT, Usage, UsageFilter};
