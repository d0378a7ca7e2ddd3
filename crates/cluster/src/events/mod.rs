//! Serves the event feeds of repositories and of the cluster. See `docs/events.md`.
//!
//! `source` answers for the log of one node. A `feed` follows the logs of all nodes of its `topology` for the consumers
//! of one scope. A `page` advances a `cursor` in these logs, and removes the `duplicates`.

mod cursor;
mod duplicates;
mod feed;
mod jobs;
mod names;
mod page;
mod reader;
mod settlement;
mod source;
#[cfg(test)]
mod tests;
mod topology;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tokio::sync::watch;

pub use self::cursor::EventCursor;
use self::feed::Feeds;
pub(crate) use self::jobs::start_jobs;
use self::names::CreationNames;
pub use self::reader::EventPage;
use self::settlement::Settlements;
use crate::NodeContext;
use crate::replica_host::ReplicaHost;
use crate::rpc::{Router, Service};

pub struct Events {
    context: Arc<NodeContext>,
    replicas: Arc<ReplicaHost>,
    feeds: Feeds,
    creation_names: CreationNames,
    settlements: Settlements,
    /// Set by each request for this node's part of the cluster's feed.
    has_cluster_reader: AtomicBool,
    is_stopping: watch::Sender<bool>,
}

impl Service for Events {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<reader::ReadClusterPage>(self);
        router.add_rpc::<source::FindEvents>(self);
        router.add_rpc::<source::ReadEventLog>(self);
        router.add_rpc::<source::WaitForEvent>(self);
    }
}

impl Events {
    pub(crate) fn new(replicas: Arc<ReplicaHost>) -> Self {
        let (feeds, creation_names, settlements, has_cluster_reader, is_stopping) = Default::default();
        Self {
            context: replicas.context.clone(),
            replicas,
            feeds,
            creation_names,
            settlements,
            has_cluster_reader,
            is_stopping,
        }
    }
}
