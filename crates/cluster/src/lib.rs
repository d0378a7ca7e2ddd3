//! Runs the replication protocol on a node's storage and transport.
//!
//! [`Cluster`] connects the components of one node. [`Repositories`] resolves a name to a [`Repository`], whose
//! reads and updates are linearizable. The other components keep the replicas complete in the background.
#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod anti_entropy;
mod cluster_clock;
mod cluster_version;
mod cluster_view;
mod collector;
mod context;
mod credential;
mod data_directory;
mod disk_stall;
mod divergence;
mod encoding;
pub mod environment;
mod error;
mod event_log;
mod events;
mod job;
mod landing;
mod maintenance;
mod membership;
mod migration;
mod node;
mod object_transfer;
mod peer_connections;
mod proxy;
mod recovery;
mod repetition;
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

pub use admission::request_limit::{RequestLimit, RequestPermit};
pub use cluster_clock::ExpiryRule;
pub use collector::erasure::ReplicaErasure;
pub use context::NodeContext;
pub use credential::Credential;
pub use divergence::{
    DivergedReplica, DivergenceDescription, Divergences, RelatedRefsAction, ResolutionReport,
    SYSTEM_DIVERGENCE_ID,
};
pub use environment::BackgroundRuntime;
pub use error::{Error, Result, StartError};
pub use event_log::event::{Event, EventKind};
pub use events::{EventCursor, EventPage, Events};
pub use landing::{LandingRequest, LandingResult, Landings};
pub use membership::{
    ClusterStatus, DedicatedGroup, Initialization, MembershipDriver, NodeCommand, NodeReport, NodeStatus,
    StopCheck, initialize_node, request_founding,
};
pub use node::Cluster;
pub use object_transfer::attachment::MAX_INLINE_PACK_SIZE;
pub use object_transfer::pack_stream::PackStreams;
pub use object_transfer::repair::wait_for_index_damage;
pub use peer_connections::{ConnectionPermit, ConnectionUse};
pub use proxy::{Forwarded, LostNodes, Proxy, ProxyHandler, ProxyLimit, UndeclaredWrite};
pub use recovery::command::{RecoveryReport, RelatedRefsChoice};
pub use recovery::unreadable_refs::{RelatedRef, UnreadableRef};
pub use refquorum_membership::token_id;
pub use refquorum_replication::Selector;
pub use refquorum_storage::Pin;
pub use repetition::detect_repetition;
pub use replica_host::intents::ProxiedWrite;
pub use replica_host::read_scope::collect_reads;
pub use repository::audit::UnclonableRef;
pub use repository::transfer::WriteVersions;
pub use repository::{
    CatalogRequest, ConfirmedRepository, ForkSource, FormerAttempt, HistoryCursor, HistoryPage, KeyedWrite,
    MAX_BRANCH_TIP_COUNT, PurgeScope, ReceivedTip, RefChange, RefError, RefSnapshot, RefUpdate,
    RelativeNames, Relatives, RenamedPage, ReplicaDescription, ReplicaState, Repositories, Repository,
    RepositoryPage, RepositorySettings, Serial, Writer,
};
pub use tables::registers::catalog::{ImportCheckpoint, MutableSettings};
pub use tables::registers::protected_refs::ProtectedRefs;
pub use tables::registers::receipts::{Receipt, RequestDigest};
