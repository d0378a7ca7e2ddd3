//! Errors of the public interface.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use refquorum_types::NodeId;

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot listen for peers on {address}: {source}")]
    Bind { address: SocketAddr, source: io::Error },
    #[error("invalid {input}: {reason}")]
    InvalidCredentials { input: &'static str, reason: String },
    #[error(
        "invalid heartbeat_interval={heartbeat_interval:?}: expected at least 1 ms and at most a quarter of \
         silence_timeout={silence_timeout:?}"
    )]
    InvalidHeartbeatInterval { heartbeat_interval: Duration, silence_timeout: Duration },
}

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The peer did not receive the request, so it is safe to send it elsewhere.
    #[error("request to node {node} was not sent: {reason}")]
    NotSent { node: NodeId, reason: String },
    /// The peer may have received and executed the request.
    #[error("request to node {node} failed and may have been executed: {reason}")]
    MaybeSent { node: NodeId, reason: String },
}

impl RequestError {
    pub fn may_have_been_sent(&self) -> bool {
        matches!(self, Self::MaybeSent { .. })
    }
}
