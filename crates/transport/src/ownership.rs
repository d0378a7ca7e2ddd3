//! Keeps an HTTP connection whose certificate is no longer trusted, if its peer confirms it over a new connection.
//!
//! The two ends of a TLS connection derive the same id, and nobody else does. The holder of a leaked key therefore
//! has no connection that the real node lists.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::{Request, Response};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::sync::OnceCell;

use crate::Body;
use crate::body::create_full_body;
use crate::client::open_connection;
use crate::progress::{Progress, ProgressMeter};
use crate::shared::Shared;

/// Asks the receiver for the ids of its HTTP connections with the sender.
pub(crate) const CONNECTION_IDS_PATH: &str = "/connection-ids";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-refquorum-connection-id";
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type ConnectionId = [u8; 32];

/// The open HTTP connections of this node, in both directions.
#[derive(Default)]
pub(crate) struct ConnectionRegistry(Mutex<HashMap<(NodeId, ConnectionId), Arc<ProgressMeter>>>);

impl ConnectionRegistry {
    /// The connection `id` must be registered.
    pub fn get_meter(&self, node: NodeId, id: ConnectionId) -> Arc<ProgressMeter> {
        self.0.lock()[&(node, id)].clone()
    }

    pub fn list_progress(&self, node: NodeId) -> Vec<(ConnectionId, Progress)> {
        let connections = self.0.lock();
        let selected = connections.iter().filter(|((other, _), _)| *other == node);
        selected.map(|((_, id), meter)| (*id, meter.get_progress())).collect()
    }
}

pub(crate) fn derive_connection_id<T>(tls: &rustls::ConnectionCommon<T>) -> io::Result<ConnectionId> {
    tls.export_keying_material([0; 32], EXPORTER_LABEL, None).map_err(io::Error::other)
}

/// The answer of each peer under one set of credentials. It is empty if the request has failed.
#[derive(Default)]
pub(crate) struct Confirmations(Mutex<HashMap<NodeId, Arc<OnceCell<HashSet<ConnectionId>>>>>);

/// Lists one connection in the [`ConnectionRegistry`] until it is dropped.
pub(crate) struct RegisteredConnection {
    shared: Arc<Shared>,
    node: NodeId,
    id: ConnectionId,
}

impl RegisteredConnection {
    pub fn new<T>(shared: &Arc<Shared>, node: NodeId, tls: &rustls::ConnectionCommon<T>) -> io::Result<Self> {
        let id = derive_connection_id(tls)?;
        shared.connections.0.lock().insert((node, id), Arc::default());
        Ok(Self { shared: shared.clone(), node, id })
    }

    /// Returns whether the peer lists this connection. Boxed, because it opens a connection that may call it.
    pub fn confirm_ownership<'a>(&'a self, confirmations: &Confirmations) -> BoxFuture<'a, bool> {
        let peer_ids = confirmations.0.lock().entry(self.node).or_default().clone();
        let fetch_ids = || async {
            let content = fetch_content(&self.shared, self.node, CONNECTION_IDS_PATH).await;
            content.unwrap_or_default().as_chunks().0.iter().copied().collect()
        };
        async move { peer_ids.get_or_init(fetch_ids).await.contains(&self.id) }.boxed()
    }
}

impl Drop for RegisteredConnection {
    fn drop(&mut self) {
        self.shared.connections.0.lock().remove(&(self.node, self.id));
    }
}

/// Returns the response of `node` to `path`. A pooled connection could be lost or have an untrusted certificate, so
/// this opens a new one.
pub(crate) async fn fetch_content(shared: &Arc<Shared>, node: NodeId, path: &str) -> Option<Bytes> {
    let send_request = async {
        let mut connection = open_connection(shared, &shared.get_link(node)?).await.ok()?;
        let request = Request::post(path).body(create_full_body("")).expect("the path is valid");
        Some(connection.sender.send_request(request).await.ok()?.into_body().collect().await.ok()?.to_bytes())
    };
    tokio::time::timeout(FETCH_TIMEOUT, send_request).await.ok()?
}

pub(crate) fn serve_connection_ids(shared: &Shared, node: NodeId) -> Response<Body> {
    let ids = shared.connections.list_progress(node).into_iter().flat_map(|(id, _)| id);
    Response::new(create_full_body(ids.collect::<Vec<u8>>()))
}
