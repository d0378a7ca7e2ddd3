//! Runs the replication protocol on a node's storage and transport.
//!
//! [`Cluster`] is one node's handle on the cluster. It resolves a name to a [`Repository`], whose reads
//! and updates are linearizable. Everything else here keeps the replicas complete in the background.

mod admission;
mod anti_entropy;
mod attachment;
mod catalog;
mod change_feed;
mod claims;
mod clone_tips;
mod collection;
mod concurrency_limit;
mod error;
mod history;
mod inspection;
mod listing;
mod membership;
mod metrics;
mod node;
mod peer;
mod peer_history;
mod proxy;
mod push;
mod pushed_pack;
mod receipts;
mod register;
mod repair;
mod replicas;
mod repository;
mod rpc;
mod runtimes;
mod snapshot;
#[cfg(test)]
mod test_node;
mod transfer;
mod transfer_division;
mod transfer_plan;
mod validation;

pub use catalog::RepositorySettings;
pub use claims::ProxiedWrite;
pub use clone_tips::ReceivedTip;
pub use error::{Error, Result, StartError};
pub use history::HistoryEntry;
pub use inspection::{ReplicaDescription, ReplicaState};
pub use listing::RepositoryPage;
pub use membership::{
    ClusterStatus, DedicatedGroup, NodeCommand, NodeReport, NodeStatus, RecoveredGroup, RecoveryReport,
    initialize_node,
};
pub use node::Cluster;
pub use proxy::{Forwarded, ProxyHandler};
pub use push::{MAX_INLINE_PACK_SIZE, RefError, RefUpdate};
pub use receipts::{Receipt, RequestDigest};
pub use refquorum_replication::Selector;
pub use refquorum_storage::Pin;
pub use repair::wait_for_index_damage;
pub use repository::Repository;
pub use runtimes::BackgroundRuntime;
pub use snapshot::RefSnapshot;
