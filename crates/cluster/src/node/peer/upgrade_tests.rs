//! A cluster of version 6 in which only the tags of messages tell of a newer map.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use refquorum_membership::{StateUpdate, Versions};
use refquorum_placement::ClusterMap;
use refquorum_transport::*;
use refquorum_types::{ClusterVersion, NodeId};

use super::Heartbeat;
use crate::encoding::{decode_value, encode_value};
use crate::environment::PeerNetwork;
use crate::membership::administration::DescribeNode;
use crate::membership::synchronization::FetchState;
use crate::rpc::{Rpc, Service};
use crate::test_network::{forward_methods, start_node_with_network};
use crate::test_node::TestNode;

/// Sends the heartbeats of release 0.6.0. Once its flag is set, it sends only state fetches and the test's messages.
struct FilteredNode<T>(T, Arc<AtomicBool>);

impl PeerHandler for FilteredNode<Arc<dyn PeerHandler>> {
    fn handle_frame(&self, from: NodeId, header: Bytes, attachment: Bytes) {
        self.0.handle_frame(from, header, attachment)
    }

    fn build_heartbeat(&self, to: NodeId) -> Bytes {
        let mut heartbeat: Heartbeat = decode_value(&self.0.build_heartbeat(to)).unwrap();
        let report = &mut heartbeat.membership;
        (report.supported_version, report.versions) = Default::default();
        report.map_version = report.map_version.min(1);
        encode_value(&heartbeat).into()
    }

    fn handle_heartbeat(&self, from: NodeId, payload: Bytes) {
        self.0.handle_heartbeat(from, payload)
    }

    fn handle_request(&self, from: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        self.0.handle_request(from, request)
    }
}

impl PeerNetwork for FilteredNode<Transport> {
    fn start_serving(&self, handler: Arc<dyn PeerHandler>) {
        self.0.start_serving(Arc::new(FilteredNode(handler, self.1.clone())))
    }

    fn enqueue_frame(&self, to: NodeId, frame: Frame) -> bool {
        !self.1.load(Ordering::Relaxed) && self.0.enqueue_frame(to, frame)
    }

    fn send_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        let is_exempt = [FetchState::PATH, DescribeNode::PATH].contains(&request.uri().path());
        let check_filter = move || match self.1.load(Ordering::Relaxed) && !is_exempt {
            true => Err(RequestError::MaybeSent { node, reason: "filtered".into() }),
            false => Ok(()),
        };
        Box::pin(async move {
            check_filter()?;
            let result = self.0.send_request(node, request).await;
            check_filter().and(result)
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

async fn start_filtered_cluster() -> Vec<TestNode> {
    let is_filtering = Arc::new(AtomicBool::new(false));
    let nodes = TestNode::start_cluster_with(async |config| {
        start_node_with_network(config, |transport| FilteredNode(transport, is_filtering.clone())).await
    })
    .await;
    is_filtering.store(true, Ordering::Relaxed);
    assert!(nodes.iter().all(|node| read_versions(node) == [6, 6, 6]));
    nodes
}

/// Returns the disk format, the prepared version and the active version.
fn read_versions(node: &TestNode) -> [u16; 3] {
    let Versions { prepared, active } = node.cluster.context.membership.get_versions();
    let marker = std::fs::read(node.cluster.context.config.data_directory.join("FORMAT")).unwrap();
    [marker["refquorum".len()].into(), prepared.0, active.0]
}

/// Changes the map of `node` alone.
async fn edit_map(node: &TestNode, edit: impl FnOnce(&ClusterMap) -> ClusterMap) {
    let map = edit(&node.cluster.context.require_map().unwrap());
    let update = StateUpdate { cluster_id: map.cluster_id, map: Some(map.into()), ..StateUpdate::default() };
    node.cluster.membership.adopt_update(update).await;
}

/// Returns the map version under which `receiver` has executed the request.
async fn send_request(caller: &TestNode, receiver: &TestNode) -> Result<u64, RequestError> {
    Ok(caller.cluster.membership.call_node(receiver.cluster.context.node_id, DescribeNode).await?.map_version)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn adopts_the_versions_of_a_request_and_of_a_response_first() {
    let nodes = start_filtered_cluster().await;
    let prepare_map: fn(&ClusterMap) -> ClusterMap = |map| map.prepare_version(ClusterVersion::V7);
    let steps = [(prepare_map, 2, [7, 7, 6]), (|map| map.activate_version(ClusterVersion::V7), 3, [7, 7, 7])];
    for (edit, expected_map_version, expected) in steps {
        edit_map(&nodes[0], edit).await;
        assert_eq!(send_request(&nodes[0], &nodes[1]).await.unwrap(), expected_map_version);
        send_request(&nodes[2], &nodes[1]).await.unwrap();
        assert_eq!([&nodes[1], &nodes[2]].map(read_versions), [expected; 2]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_the_request_of_a_node_that_has_missed_the_upgrade() {
    let nodes = start_filtered_cluster().await;
    edit_map(&nodes[0], |map| map.activate_version(ClusterVersion::V7)).await;
    let error = send_request(&nodes[1], &nodes[0]).await.unwrap_err();
    assert!(!error.may_have_been_sent() && error.to_string().contains("missed an upgrade"), "{error}");
    assert_eq!(read_versions(&nodes[1]), [7, 7, 7]);
    send_request(&nodes[1], &nodes[0]).await.unwrap();
}
