//! A cluster in which two nodes imitate a newer release.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::BodyExt;
use refquorum_config::NodeConfig;
use refquorum_transport::body::create_full_body;
use refquorum_transport::*;
use refquorum_types::{Epoch, NodeId, ObjectFormat, RefName, RepositoryId, RepositoryName};

use crate::encoding::{decode_prefix, encode_value};
use crate::environment::{PeerNetwork, SystemEnvironment};
use crate::node::{Cluster, read_credentials};
use crate::replica_host::register::{CoordinatedRead, ReadRegister, SwapRegister};
use crate::rpc::Rpc;
use crate::test_network::forward_methods;
use crate::test_node::{TestNode, wait_until};
use crate::{Credential, RepositorySettings};

/// Adds an unknown field to each of the first containers of an encoded value.
fn add_fields(value: &[u8]) -> Bytes {
    let (mut table, base): (Vec<(u64, u32, &[u8])>, _) =
        value.strip_prefix(&[0x80, 0]).map_or((Vec::new(), value), |bytes| decode_prefix(bytes).unwrap());
    table.extend((0..16).map(|container_number| (container_number, 99, &b"new"[..])));
    table.sort_unstable();
    [&[0x80, 0], &encode_value(&table)[..], base].concat().into()
}

/// Adds fields to every frame, heartbeat and request that it sends.
struct NewerRelease<T>(T);

impl PeerHandler for NewerRelease<Arc<dyn PeerHandler>> {
    fn handle_frame(&self, from: NodeId, header: Bytes, attachment: Bytes) {
        self.0.handle_frame(from, header, attachment)
    }

    fn build_heartbeat(&self, to: NodeId) -> Bytes {
        add_fields(&self.0.build_heartbeat(to))
    }

    fn handle_heartbeat(&self, from: NodeId, payload: Bytes) {
        self.0.handle_heartbeat(from, payload)
    }

    fn handle_request(&self, from: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        self.0.handle_request(from, request)
    }
}

impl PeerNetwork for NewerRelease<Transport> {
    fn start_serving(&self, handler: Arc<dyn PeerHandler>) {
        self.0.start_serving(Arc::new(NewerRelease(handler)))
    }

    /// A message of an unknown kind precedes each frame.
    fn enqueue_frame(&self, to: NodeId, frame: Frame) -> bool {
        self.0.enqueue_frame(to, Frame::from_header(encode_value(&(RepositoryId::SYSTEM, Epoch(1), 99_u32))));
        self.0.enqueue_frame(to, Frame { header: add_fields(&frame.header), ..frame })
    }

    fn send_request(
        &self,
        to: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        Box::pin(async move {
            let (parts, body) = request.into_parts();
            let body = create_full_body(add_fields(&body.collect().await.unwrap().to_bytes()));
            self.0.send_request(to, Request::from_parts(parts, body)).await
        })
    }

    forward_methods! {
        set_peers(peers: Vec<Peer>);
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

/// Starts "a" and "b" as the newer release.
async fn start_node(config: NodeConfig) -> Arc<Cluster> {
    if config.name.as_str() > "b" {
        return Cluster::start_node(config).await.unwrap();
    }
    let options = TransportOptions {
        protocol_versions: *PROTOCOL_VERSIONS.start()..=PROTOCOL_VERSIONS.end() + 1,
        ..TransportOptions::new(
            &config.name,
            config.peer_network.listen_address,
            read_credentials(&config).unwrap(),
        )
    };
    let network = NewerRelease(Transport::bind_listener(options).await.unwrap());
    let environment = SystemEnvironment::start_threads(1).unwrap();
    Cluster::start_in_environment(config, Arc::new(environment), Arc::new(network)).await.unwrap()
}

async fn create_repository(node: &TestNode, name: &str) -> RepositoryName {
    let name = RepositoryName::parse_str(name).unwrap();
    let default_branch = RefName::from_trusted("refs/heads/main");
    let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
    node.cluster.repositories.create_repository(Credential::for_node(), &name, settings).await.unwrap();
    name
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_with_a_majority_of_two_releases() {
    let nodes = TestNode::start_cluster_with(start_node).await;
    for node in &nodes[3..] {
        node.cluster.context.transport.shutdown().await;
    }
    for (creator, renamer) in [(0, 2), (2, 0)] {
        let name = create_repository(&nodes[creator], "owner/name").await;
        let new_name = RepositoryName::parse_str(&format!("owner/{creator}")).unwrap();
        nodes[renamer]
            .cluster
            .repositories
            .rename_repository(Credential::for_node(), &name, &new_name)
            .await
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_an_unknown_request_as_not_executed() {
    let nodes = TestNode::start_cluster_with(start_node).await;
    let (context, peer) = (&nodes[0].cluster.context, NodeId::from_name("c"));
    context.post_value(peer, CoordinatedRead::PATH, &(RepositoryId::SYSTEM, "map", true)).await.unwrap();
    let unknown_repository = (RepositoryId::SYSTEM.group, 99_u32);
    for (path, expected) in [("/future", "unknown path"), (CoordinatedRead::PATH, "variant_index=99")] {
        let error = context.post_value(peer, path, &(unknown_repository, "map")).await.unwrap_err();
        assert!(!error.may_have_been_sent() && error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn adopts_a_newer_map_whole_and_does_not_replace_it() {
    let nodes = TestNode::start_cluster_with(start_node).await;
    let get_map = |node: &TestNode| node.cluster.context.membership.get_map().unwrap();
    let mut map = Arc::unwrap_or_clone(get_map(&nodes[0]));
    map.version += 1;
    let bytes = add_fields(&encode_value(&map));
    let (replicas, name) = (&nodes[0].cluster.replicas, RefName::from_trusted("map"));
    let read_request = ReadRegister { repository: RepositoryId::SYSTEM, name: name.clone() };
    let swap_request = SwapRegister {
        repository: RepositoryId::SYSTEM,
        name,
        expected: replicas.read_register(read_request.clone()).await.unwrap(),
        new: Some(bytes.clone()),
        removes_descendants: false,
    };
    assert!(replicas.swap_register(Credential::for_node(), swap_request).await.unwrap());
    wait_until("every node has the map", || nodes.iter().all(|node| encode_value(&get_map(node)) == bytes))
        .await;

    let node_names = ["a", "b", "c", "d", "e"].map(String::from);
    let error = nodes[2]
        .cluster
        .membership
        .dedicate_group(Credential::for_node(), RepositoryId::SYSTEM.group, Some(&node_names))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("only an upgraded node can change it"), "{error}");
    assert_eq!(replicas.read_register(read_request).await.unwrap(), Some(bytes));
}
