//! A peer network for tests, which fails selected requests.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http::{Request, Response};
use parking_lot::Mutex;
use refquorum_config::NodeConfig;
use refquorum_transport::*;
use refquorum_types::NodeId;

use crate::environment::{PeerNetwork, SystemEnvironment};
use crate::node::{Cluster, read_credentials};

/// Implements methods of [`PeerNetwork`] by those of the field `0`.
macro_rules! forward_methods {
    ($($method:ident($($name:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        fn $method(&self, $($name: $type),*) $(-> $result)? {
            PeerNetwork::$method(&self.0, $($name),*)
        }
    )*};
}
pub(crate) use forward_methods;

/// Each entry is a path whose next request fails.
pub(crate) type PendingFailures = Arc<Mutex<Vec<&'static str>>>;

struct FaultyNetwork(Transport, PendingFailures);

impl PeerNetwork for FaultyNetwork {
    fn send_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        let mut paths = self.1.lock();
        let Some(index) = paths.iter().position(|path| *path == request.uri().path()) else {
            return Box::pin(self.0.send_request(node, request));
        };
        paths.remove(index);
        Box::pin(std::future::ready(Err(RequestError::MaybeSent { node, reason: "connection reset".into() })))
    }

    forward_methods! {
        start_serving(handler: Arc<dyn PeerHandler>);
        set_peers(peers: Vec<Peer>);
        enqueue_frame(to: NodeId, frame: Frame) -> bool;
        flush();
        request_heartbeats();
        get_round_trip(node: NodeId) -> Option<Duration>;
        get_write_delay() -> Duration;
        probe_peer(node: NodeId, timeout: Duration) -> BoxFuture<'_, bool>;
        reload_credentials(credentials: &Credentials) -> Result<(), TransportError>;
        get_local_address() -> SocketAddr;
        get_statistics() -> Statistics;
        shutdown() -> BoxFuture<'_, ()>;
    }
}

pub(crate) async fn start_faulty_node(config: NodeConfig, failures: PendingFailures) -> Arc<Cluster> {
    start_node_with_network(config, |transport| FaultyNetwork(transport, failures)).await
}

pub(crate) async fn start_node_with_network<N: PeerNetwork + 'static>(
    config: NodeConfig,
    create_network: impl FnOnce(Transport) -> N,
) -> Arc<Cluster> {
    start_node_with_timeout(config, None, create_network).await
}

pub(crate) async fn start_node_with_timeout<N: PeerNetwork + 'static>(
    config: NodeConfig,
    silence_timeout: Option<Duration>,
    create_network: impl FnOnce(Transport) -> N,
) -> Arc<Cluster> {
    let credentials = read_credentials(&config).unwrap();
    let mut options = TransportOptions::new(&config.name, config.peer_network.listen_address, credentials);
    options.silence_timeout = silence_timeout.unwrap_or(options.silence_timeout);
    let network = create_network(Transport::bind_listener(options).await.unwrap());
    let environment = SystemEnvironment::start_threads(1).unwrap();
    Cluster::start_in_environment(config, Arc::new(environment), Arc::new(network)).await.unwrap()
}
