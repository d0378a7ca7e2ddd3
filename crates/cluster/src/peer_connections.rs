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
