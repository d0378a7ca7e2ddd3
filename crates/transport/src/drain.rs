//! Ends the inbound HTTP connections before a shutdown, without failing a request.
//!
//! Only the sender knows that no request is in transit and that a response has arrived, so the sender closes each
//! connection. A refused handshake tells it that its request was not sent.

use std::sync::Arc;

use futures_util::future::join_all;
use http::{Request, Response};
use refquorum_types::NodeId;
use tokio::sync::watch;

use crate::Body;
use crate::body::create_full_body;
use crate::client::send_request;
use crate::shared::Shared;

/// Asks the receiver to close each of its connections to the sender after the current response.
pub(crate) const DRAIN_PATH: &str = "/drain-connections";

/// Its value is whether the drain has started. Each inbound HTTP connection holds a receiver.
#[derive(Default)]
pub(crate) struct Drain(watch::Sender<bool>);

impl Drain {
    /// Returns a value that delays the end of the drain until it is dropped, or `None` once the drain has started.
    pub fn register_connection(&self) -> Option<watch::Receiver<bool>> {
        Some(self.0.subscribe()).filter(|receiver| !*receiver.borrow())
    }
}

pub(crate) fn serve_drain_request(shared: &Shared, node: NodeId) -> Response<Body> {
    shared.get_link(node).inspect(|link| link.pool.remove_connections());
    Response::new(create_full_body(""))
}

pub(crate) async fn drain_connections(shared: &Arc<Shared>) {
    shared.drain.0.send_replace(true);
    let links: Vec<_> = shared.links.read().values().cloned().collect();
    let notify_peer = async |link| {
        let request = Request::post(DRAIN_PATH).body(create_full_body("")).expect("the path is valid");
        drop(send_request(shared, link, request).await);
        // A peer that drains too has refused the request, and cannot send its own.
        link.pool.remove_connections();
    };
    tokio::select! {
        () = shared.drain.0.closed() => {}
        _ = join_all(links.iter().map(notify_peer)) => shared.drain.0.closed().await,
    }
}
