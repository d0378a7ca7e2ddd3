//! A repetition that races with its first attempt on another landing replica.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use http::{Request, Response};
use refquorum_transport::*;
use tokio::sync::RwLock;

use super::tests::{build_file_commit, build_request, create_main};
use super::*;
use crate::environment::PeerNetwork;
use crate::test_network::{forward_methods, start_node_with_network};
use crate::test_node::{TestNode, wait_until};

/// Delays a node's searches for receipts while `lock` is held for writing.
#[derive(Default)]
struct SearchGate {
    lock: RwLock<()>,
    has_search: AtomicBool,
}

struct GatedNetwork(Transport, Arc<SearchGate>);

impl PeerNetwork for GatedNetwork {
    fn send_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, std::result::Result<Response<Body>, RequestError>> {
        Box::pin(async move {
            if request.uri().path() == "/find-versioned-receipts" {
                self.1.has_search.store(true, Ordering::SeqCst);
                drop(self.1.lock.read().await);
            }
            self.0.send_request(node, request).await
        })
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
        reload_credentials(credentials: &Credentials) -> std::result::Result<(), TransportError>;
        get_local_address() -> SocketAddr;
        get_statistics() -> Statistics;
        shutdown() -> BoxFuture<'_, ()>;
    }
}

/// Lands a child of `base` that adds `path`, with `node` as the landing replica.
async fn land_file(node: &TestNode, replica: &Repository, base: ObjectId, path: &str) -> LandingResult {
    let (oid, Some(PackData::Memory(pack))) = build_file_commit(replica, Some(base), path) else {
        panic!("the pack is not in memory")
    };
    let message = LandChange {
        name: replica.get_name().clone(),
        repository: replica.get_id().clone(),
        token_key: replica.get_token_key(),
        writer: RemoteWriter::new(TestNode::build_writer()),
        request: build_request(oid),
        pack: Some(pack),
    };
    let outcome = Box::pin(node.cluster.landings.land_locally(message, node.cluster.context.node_id)).await;
    outcome.unwrap().map_err(Error::from).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepts_a_repetition_whose_receipt_is_newer_than_its_read_of_the_branch() {
    let gates = parking_lot::Mutex::new(Vec::new());
    let nodes = TestNode::start_cluster_with(async |config| {
        let gate = Arc::new(SearchGate::default());
        gates.lock().push(gate.clone());
        start_node_with_network(config, |transport| GatedNetwork(transport, gate)).await
    })
    .await;
    let ((replicas, base), gate) = (create_main(&nodes).await, gates.lock()[0].clone());
    // A branch without a register of receipts needs no search.
    land_file(&nodes[1], &replicas[1], base, "earlier").await;

    let guard = gate.lock.write().await;
    let land_first_attempt = async {
        wait_until("the repetition has read the branch", || gate.has_search.load(Ordering::SeqCst)).await;
        let result = land_file(&nodes[1], &replicas[1], base, "file").await;
        // Later batches evict the receipt into the archive.
        for path in ["later-1", "later-2"] {
            land_file(&nodes[1], &replicas[1], base, path).await;
        }
        drop(guard);
        result
    };
    let results = tokio::join!(land_first_attempt, land_file(&nodes[0], &replicas[0], base, "file"));
    assert!(
        matches!(results, (LandingResult::Landed { new_oid, .. }, LandingResult::Unchanged(oid)) if oid == new_oid),
        "results={results:?}"
    );
}
