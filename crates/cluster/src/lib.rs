//! Runs the replication protocol on a node's storage and transport.
//!
//! [`Cluster`] connects the components of one node. [`Repositories`] resolves a name to a [`Repository`], whose
//! reads and updates are linearizable. The other components keep the replicas complete in the background.
#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod anti_entropy;
mod cluster_clock;
mod cluster_version;
mod context;
mod credential;
mod disk_stall;
mod divergence;
mod encoding;
pub mod environment;
mod error;
mod maintenance;
mod membership;
mod node;
mod object_transfer;
mod proxy;
mod recovery;
mod replica_host;
mod repository;
mod retention;
mod rpc;
mod seat_copy;
mod tables;
#[cfg(test)]
mod test_network;
#[cfg(test)]
mod test_node;

pub use cluster_clock::ExpiryRule;
pub use context::NodeContext;
pub use credential::Credential;
pub use divergence::{
    DivergedReplica, DivergenceDescription, Divergences, RelatedRefsAction, ResolutionReport,
    SYSTEM_DIVERGENCE_ID,
};
pub use environment::BackgroundRuntime;
pub use error::{Error, Result, StartError};
pub use membership::*;
pub use node::Cluster;
pub use object_transfer::repair::wait_for_index_damage;
pub use proxy::*;
pub use refquorum_membership::token_id;
pub use refquorum_replication::Selector;
pub use refquorum_storage::Pin;
pub use repository::*;
