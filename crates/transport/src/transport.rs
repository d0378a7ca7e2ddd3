//! The public handle.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response};
use refquorum_types::NodeId;

use crate::{
    Body, Credentials, Frame, Peer, PeerHandler, RequestError, Statistics, TransportError, TransportOptions,
};

/// A node's connections to its peers. Clones share the same connections. Every method may be called from any thread.
#[derive(Clone)]
pub struct Transport {}

impl Transport {
    /// Validates the credentials and binds the peer port. All tasks of the transport run on the current runtime.
    pub async fn bind(options: TransportOptions) -> Result<Self, TransportError> {
        todo!()
    }

    /// Starts to accept and open connections. Panics if it is called twice.
    pub fn start(&self, handler: Arc<dyn PeerHandler>) {
        todo!()
    }

    /// Replaces the peer list, before or after `start`. An entry for this node is ignored.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        todo!()
    }

    /// Uses `credentials` for new connections.
    pub fn reload_credentials(&self, credentials: &Credentials) -> Result<(), TransportError> {
        todo!()
    }

    pub fn get_local_address(&self) -> SocketAddr {
        todo!()
    }

    /// Queues `frame` and wakes a task that writes it. Returns false if the frame was dropped. It never blocks.
    pub fn send(&self, to: NodeId, frame: Frame) -> bool {
        todo!()
    }

    /// Like `send`, but wakes no task: the caller calls `flush` after it has released its locks. This is faster.
    pub fn enqueue(&self, to: NodeId, frame: Frame) -> bool {
        todo!()
    }

    /// Writes the queued frames of all peers from the calling thread, without blocking. Cheap if nothing is queued.
    pub fn flush(&self) {
        todo!()
    }

    /// Returns the recent minimum round trip to `node`, or `None` if it is disconnected or unresponsive.
    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        todo!()
    }

    /// Sends `request`, whose URI is a path and query, to a node in the peer list.
    pub async fn request(&self, to: NodeId, request: Request<Body>) -> Result<Response<Body>, RequestError> {
        todo!()
    }

    pub fn get_statistics(&self) -> Statistics {
        todo!()
    }

    /// Closes the port and all connections, and releases the handler.
    pub async fn shutdown(&self) {
        todo!()
    }
}
