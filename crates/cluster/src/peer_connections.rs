//! Bounds the peer connections that the requests of clients hold, in both directions.

use std::sync::Arc;

use refquorum_types::NodeId;
use rustix::process::{Resource, getrlimit};

use crate::{Error, NodeContext, Result};

/// These connections may take this fraction of the descriptor limit. Client connections take up to 9/16, and uploads 1/8.
const DESCRIPTOR_DIVISOR: u64 = 8;
/// Landings leave this fraction of the connections to transfers. Long polls leave as much again, half of it only to landings.
const RESERVE_DIVISOR: u64 = 4;

/// As the extension of a proxied request, it replaces the default.
#[derive(Clone, Copy, Default)]
pub enum ConnectionUse {
    #[default]
    Transfer,
    /// It can hold its connection for minutes in a queue.
    Landing,
    /// A read of an event log for one consumer. One event can wake all long polls at once.
    EventRead,
    LongPoll,
    /// A request to the site's reader of the cluster's feed. Without a connection, the called node serves it itself, so it
    /// leaves half of the long polls' share to those that would be refused.
    ClusterPage,
}

/// Counts one connection until it is dropped.
pub struct ConnectionPermit {
    _reference: Arc<()>,
}

/// Each further reference is a permit.
#[derive(Default)]
pub(crate) struct PeerConnections(Arc<()>);

impl NodeContext {
    pub fn reserve_peer_connection(&self, connection_use: ConnectionUse) -> Result<ConnectionPermit> {
        let total_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTOR_DIVISOR;
        let reserved_count = total_count / RESERVE_DIVISOR;
        let max_count = match connection_use {
            ConnectionUse::Transfer => total_count,
            ConnectionUse::Landing => total_count - reserved_count,
            ConnectionUse::EventRead => total_count - reserved_count - reserved_count / 2,
            ConnectionUse::LongPoll => total_count - 2 * reserved_count,
            ConnectionUse::ClusterPage => total_count - 3 * reserved_count,
        };
        let reference = self.peer_connections.0.clone();
        match Arc::strong_count(&reference) as u64 - 1 <= max_count {
            true => Ok(ConnectionPermit { _reference: reference }),
            false => Err(Error::Overloaded(format!(
                "requests hold {max_count} peer connections of this node, their share of the descriptor limit"
            ))),
        }
    }

    /// Like [`Self::reserve_peer_connection`], for a request from or to `node`. Returns `None` if that is this node.
    pub(crate) fn reserve_connection_with(
        &self,
        node: NodeId,
        connection_use: ConnectionUse,
    ) -> Result<Option<ConnectionPermit>> {
        (node != self.node_id).then(|| self.reserve_peer_connection(connection_use)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    /// B981
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn requests_for_the_cluster_feed_leave_connections_to_proxied_long_polls() {
        let node = TestNode::start_node().await;
        let reserve_all = |connection_use| {
            Vec::from_iter(std::iter::from_fn(|| {
                node.cluster.context.reserve_peer_connection(connection_use).ok()
            }))
        };
        let page_permits = reserve_all(ConnectionUse::ClusterPage);
        let poll_permits = reserve_all(ConnectionUse::LongPoll);
        assert!(!page_permits.is_empty());
        let (page_count, poll_count) = (page_permits.len(), poll_permits.len());
        assert!(
            poll_count + RESERVE_DIVISOR as usize > page_count,
            "page_count={page_count}, poll_count={poll_count}"
        );
    }
}
