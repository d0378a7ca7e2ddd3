//! The connections to the other nodes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response};
use refquorum_transport::{
    Body, BoxFuture, Credentials, Frame, Peer, PeerHandler, RequestError, Statistics, Transport,
    TransportError,
};
use refquorum_types::NodeId;

/// Each method has the contract of the method of [`Transport`] with the same name.
pub trait PeerNetwork: Send + Sync {
    fn start_serving(&self, handler: Arc<dyn PeerHandler>);
    fn set_peers(&self, peers: Vec<Peer>);
    fn enqueue_frame(&self, to: NodeId, frame: Frame) -> bool;
    fn flush(&self);
    fn request_heartbeats(&self);
    fn get_round_trip(&self, node: NodeId) -> Option<Duration>;
    fn get_write_delay(&self) -> Duration;
    fn probe_peer(&self, node: NodeId, timeout: Duration) -> BoxFuture<'_, bool>;
    fn send_request(
        &self,
        to: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>>;
    fn reload_credentials(&self, credentials: &Credentials) -> Result<(), TransportError>;
    fn get_local_address(&self) -> SocketAddr;
    fn get_statistics(&self) -> Statistics;
    /// A network without connections has a single protocol version.
    fn retire_protocol_versions(&self, _min_version: u16) {}
    /// A network without connections has nothing to wait for.
    fn drain_connections(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
    fn shutdown(&self) -> BoxFuture<'_, ()>;
}

impl PeerNetwork for Transport {
    fn start_serving(&self, handler: Arc<dyn PeerHandler>) {
        self.start_serving(handler)
    }

    fn set_peers(&self, peers: Vec<Peer>) {
        self.set_peers(peers)
    }

    fn enqueue_frame(&self, to: NodeId, frame: Frame) -> bool {
        self.enqueue_frame(to, frame)
    }

    fn flush(&self) {
        self.flush()
    }

    fn request_heartbeats(&self) {
        self.request_heartbeats()
    }

    fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.get_round_trip(node)
    }

    fn get_write_delay(&self) -> Duration {
        self.get_write_delay()
    }

    fn probe_peer(&self, node: NodeId, timeout: Duration) -> BoxFuture<'_, bool> {
        Box::pin(self.probe_peer(node, timeout))
    }

    fn send_request(
        &self,
        to: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        Box::pin(self.send_request(to, request))
    }

    fn reload_credentials(&self, credentials: &Credentials) -> Result<(), TransportError> {
        self.reload_credentials(credentials)
    }

    fn retire_protocol_versions(&self, min_version: u16) {
        self.retire_protocol_versions(min_version)
    }

    fn get_local_address(&self) -> SocketAddr {
        self.get_local_address()
    }

    fn get_statistics(&self) -> Statistics {
        self.get_statistics()
    }

    fn drain_connections(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.drain_connections())
    }

    fn shutdown(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.shutdown())
    }
}
