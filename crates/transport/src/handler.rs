//! The callbacks through which a node receives peer traffic.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::{Request, Response, Uri};
use refquorum_types::NodeId;

use crate::Body;

/// Receives peer traffic. Every method runs on a runtime thread and must not block. `from` is authenticated.
pub trait PeerHandler: Send + Sync + 'static {
    /// Handles one frame from a node in the peer list, in sending order.
    ///
    /// `header` and `attachment` keep only this frame in memory. The transport calls `Transport::flush` after each
    /// batch of frames, so a reply needs only `Transport::enqueue_frame`.
    fn handle_frame(&self, from: NodeId, header: Bytes, attachment: Bytes);

    /// Returns the payload of the next heartbeat to `to`.
    fn build_heartbeat(&self, to: NodeId) -> Bytes;

    /// Handles a payload that `build_heartbeat` returned on `from`.
    fn handle_heartbeat(&self, from: NodeId, payload: Bytes);

    /// Handles a request from any node with a valid certificate, whether or not it is in the peer list.
    ///
    /// The future is dropped if the connection closes before the response, except for a `ShortRequest`.
    fn handle_request(&self, from: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>>;

    /// Starts `task`, which awaits the response to the `ShortRequest` for `uri`, and sends it.
    fn spawn_short_request(&self, _uri: &Uri, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}
