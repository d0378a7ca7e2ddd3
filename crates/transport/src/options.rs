//! The inputs of a transport.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::PROTOCOL_VERSIONS;

/// The PEM-encoded key material of one node.
#[derive(Clone)]
pub struct Credentials {
    /// One or more CA certificates. A peer is trusted if any of them issued its certificate.
    pub ca_bundle_pem: String,
    /// The node certificate, with the node name as a DNS subject alternative name, then any intermediates.
    pub certificate_chain_pem: String,
    pub private_key_pem: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub name: String,
    /// `host:port`. The host is resolved for each connection.
    pub address: String,
}

#[derive(Clone)]
pub struct TransportOptions {
    pub node_name: String,
    pub listen_address: SocketAddr,
    pub credentials: Credentials,
    /// A connection uses the newest version that both nodes have.
    pub protocol_versions: RangeInclusive<u16>,
    /// Five peers get a heartbeat per interval, in turn. So does a peer that is in use and has sent nothing.
    pub heartbeat_interval: Duration,
    /// Once a peer has owed a response for this long, frames for it are dropped and its requests fail.
    pub silence_timeout: Duration,
    /// Limit on the queued frames of one peer. The frame that crosses the limit is still accepted.
    pub max_queue_bytes: usize,
    /// Runs the frame connections and their handlers, so that they never wait behind a node's other tasks.
    /// The default is the runtime of the HTTP connections.
    pub frame_runtime: Option<tokio::runtime::Handle>,
}

impl TransportOptions {
    /// Returns options with a 50 ms heartbeat interval, a 1 s silence timeout and 32 MiB queues.
    pub fn new(node_name: impl Into<String>, listen_address: SocketAddr, credentials: Credentials) -> Self {
        Self {
            node_name: node_name.into(),
            listen_address,
            credentials,
            protocol_versions: PROTOCOL_VERSIONS,
            heartbeat_interval: Duration::from_millis(50),
            silence_timeout: Duration::from_secs(1),
            max_queue_bytes: 32 << 20,
            frame_runtime: None,
        }
    }
}
