use std::io::Write;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use http::{Request, Response};
use http_body_util::{BodyStream, StreamBody};
use parking_lot::Mutex;
use refquorum_git::{ObjectKind, PackWriter, SpoolFile, hash_object};
use refquorum_transport::body::box_body;
use refquorum_transport::*;
use refquorum_types::{ObjectFormat, ObjectId, RefName};
use tokio::sync::watch;

use super::*;
use crate::environment::PeerNetwork;
use crate::object_transfer::pack_stream::PACK_STREAM_PATH;
use crate::repository::confirmed::MAX_STORED_SIZE_NAME;
use crate::test_network::{forward_methods, start_node_with_timeout};
use crate::test_node::{CONDITION_TIMEOUT, TestNode, wait_until};
use crate::{MutableSettings, RefError};

/// A receiver needs a file for a blob of this size.
const BLOB_SIZE: usize = 1 << 20;
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(1);
const FAR_ROUND_TRIP: Duration = Duration::from_millis(25);

/// What happens to the stream to a peer after its first 600,000 bytes.
#[derive(Default)]
struct Faults {
    failing_peers: Vec<NodeId>,
    stalled_peers: Vec<NodeId>,
}

struct NetworkState {
    /// The time that every node reports for every peer.
    round_trip: Duration,
    faults: watch::Sender<Faults>,
    request_paths: Mutex<Vec<String>>,
}

struct StreamNetwork(Transport, Arc<NetworkState>);

impl PeerNetwork for StreamNetwork {
    fn send_request(
        &self,
        node: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        self.1.request_paths.lock().push(request.uri().path().into());
        if request.uri().path() != PACK_STREAM_PATH {
            return Box::pin(self.0.send_request(node, request));
        }
        let (faults, mut size) = (self.1.faults.subscribe(), 0);
        let pass_frame = move |frame: Result<hyper::body::Frame<Bytes>, BodyError>| {
            let (mut faults, is_affected) = (faults.clone(), size > 600_000);
            size += frame.as_ref().map_or(0, |frame| frame.data_ref().unwrap().len());
            async move {
                let is_open = |faults: &Faults| !is_affected || !faults.stalled_peers.contains(&node);
                let fails = faults.wait_for(is_open).await?.failing_peers.contains(&node);
                if is_affected && fails { Err("connection reset".into()) } else { frame }
            }
        };
        let request = request.map(|body| box_body(StreamBody::new(BodyStream::new(body).then(pass_frame))));
        Box::pin(self.0.send_request(node, request))
    }

    forward_methods! {
        start_serving(handler: Arc<dyn PeerHandler>);
        set_peers(peers: Vec<Peer>);
        enqueue_frame(to: NodeId, frame: Frame) -> bool;
        flush();
        request_heartbeats();
        get_write_delay() -> Duration;
        probe_peer(node: NodeId, timeout: Duration) -> BoxFuture<'_, bool>;
        reload_credentials(credentials: &Credentials) -> Result<(), TransportError>;
        get_local_address() -> SocketAddr;
        get_statistics() -> Statistics;
        shutdown() -> BoxFuture<'_, ()>;
    }

    fn get_round_trip(&self, _node: NodeId) -> Option<Duration> {
        Some(self.1.round_trip)
    }
}

/// The first node coordinates each push.
struct Fixture {
    replicas: Vec<Repository>,
    nodes: Vec<TestNode>,
    network: Arc<NetworkState>,
    credential: Credential,
}

/// The upload of a tag of a new blob.
struct Upload {
    oid: ObjectId,
    updates: Vec<RefUpdate>,
    file: SpoolFile,
    streams: Arc<PackStreams>,
}

fn build_blob_pack() -> (ObjectId, Vec<u8>) {
    let (mut writer, mut blob) = (PackWriter::new(ObjectFormat::Sha1), vec![0; BLOB_SIZE]);
    rand::fill(&mut blob[..]);
    writer.add_object(ObjectKind::Blob, &blob);
    (hash_object(ObjectFormat::Sha1, ObjectKind::Blob, &blob).unwrap(), writer.finish_pack().unwrap())
}

fn build_creation(oid: ObjectId) -> RefUpdate {
    RefUpdate { name: RefName::from_trusted(&format!("refs/tags/{oid}")), old_oid: None, new_oid: Some(oid) }
}

impl Fixture {
    async fn start_cluster(round_trip: Duration) -> Self {
        let (faults, request_paths) = Default::default();
        let network = Arc::new(NetworkState { round_trip, faults, request_paths });
        let create_network = |transport| StreamNetwork(transport, network.clone());
        // A loaded machine must not fail a stream.
        let start_node =
            async |config| start_node_with_timeout(config, Some(CONDITION_TIMEOUT), create_network).await;
        let nodes = TestNode::start_cluster_with(start_node).await;
        let replicas = TestNode::create_repository(&nodes).await;
        for replica in &replicas {
            let list_peers = || replica.repositories.context.list_responsive_replicas(replica.get_id().group);
            wait_until("the node knows of four voting peers", || list_peers().len() == 4).await;
        }
        Self { credential: TestNode::issue_credential(&nodes).skip_expiry_checks(), replicas, nodes, network }
    }

    fn list_peers(&self) -> Vec<NodeId> {
        self.nodes[1..].iter().map(|node| node.cluster.context.node_id).collect()
    }

    async fn open_coordinator(&self) -> Repository {
        self.nodes[0].cluster.repositories.open_repository(self.replicas[0].get_name(), 2).await.unwrap()
    }

    async fn start_upload(&self) -> Upload {
        let (oid, pack) = build_blob_pack();
        let updates = vec![build_creation(oid)];
        let coordinator = self.open_coordinator().await;
        // On a loaded machine, a peer can be unresponsive for a moment, and would then get no stream.
        let list_peers =
            || coordinator.repositories.context.list_responsive_replicas(coordinator.get_id().group);
        wait_until("four peers are responsive", || list_peers().len() == 4).await;
        let streams = coordinator.start_pack_streams(self.credential, &updates).unwrap();
        let mut file = self.nodes[0].cluster.context.create_spool_file().unwrap();
        for chunk in pack.chunks(100_000) {
            file.write_all(chunk).unwrap();
            streams.record_upload(file.get_content());
        }
        Upload { oid, updates, file, streams: Arc::new(streams) }
    }

    async fn finish_upload(&self, upload: Upload) -> Result<Vec<Result<(), RefError>>> {
        let (writer, pack) = (Writer::new(self.credential, None), PackData::File(upload.file));
        *writer.pack_streams.lock() = Some(upload.streams);
        self.open_coordinator().await.update_refs(&writer, &upload.updates, true, Some(pack)).await
    }

    /// Sends the manifest as a coordinator would whose barrier has not ended. Returns the outcome of each stream.
    async fn send_unconfirmed_manifest(&self, upload: Upload, conditions: StreamConditions) -> Vec<bool> {
        let reservation =
            self.nodes[0].cluster.context.memory_budget.create_reservation(ShortagePolicy::Fail);
        let result =
            self.replicas[0].validate_pack(PackData::File(upload.file), u64::MAX, false, &reservation);
        let end = StreamEnd { tips: vec![upload.oid], haves: Vec::new(), conditions: Some(conditions) };
        upload.streams.prepare_manifest(&result.unwrap().ok().unwrap().pack, end).unwrap();
        assert!(upload.streams.send_manifest());
        self.wait_for_outcomes(&upload.streams).await
    }

    async fn wait_for_outcomes(&self, streams: &PackStreams) -> Vec<bool> {
        let outcomes = self.list_peers().into_iter().map(|peer| streams.wait_for_outcome(peer));
        futures_util::future::join_all(outcomes).await
    }

    async fn change_settings(&self, edit_settings: impl Fn(&mut MutableSettings)) {
        let (repositories, name) = (&self.nodes[0].cluster.repositories, self.replicas[0].get_name());
        repositories.update_settings(Credential::for_node(), name, None, edit_settings).await.unwrap();
    }

    fn count_copies(&self, oid: ObjectId) -> usize {
        self.replicas
            .iter()
            .filter(|replica| replica.get_reader().find_header(&oid).unwrap().is_some())
            .count()
    }

    fn count_pulls(&self) -> usize {
        self.network.request_paths.lock().iter().filter(|path| *path == "/pushed-pack").count()
    }

    fn count_peer_spool_files(&self) -> usize {
        let count_files = |replica: &Repository| {
            std::fs::read_dir(&replica.repositories.transfer.pack_limits.temporary_directory).unwrap().count()
        };
        self.replicas[1..].iter().map(count_files).sum()
    }

    async fn wait_for_spool_files(&self, expected_count: usize) {
        let description = format!("the peers have {expected_count} spool files");
        wait_until(&description, || self.count_peer_spool_files() == expected_count).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_a_pack_without_a_pull_and_deletes_an_abandoned_one() {
    for round_trip in [NEAR_ROUND_TRIP, FAR_ROUND_TRIP] {
        let fixture = Fixture::start_cluster(round_trip).await;
        let (upload, abandoned_upload) = (fixture.start_upload().await, fixture.start_upload().await);
        let (oid, streams) = (upload.oid, upload.streams.clone());
        fixture.wait_for_spool_files(8).await;
        drop(abandoned_upload);
        assert_eq!(fixture.finish_upload(upload).await.unwrap(), [Ok(())]);
        assert_eq!(fixture.wait_for_outcomes(&streams).await, [true; 4]);
        assert_eq!((fixture.count_copies(oid), fixture.count_pulls()), (5, 0));
        fixture.wait_for_spool_files(0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pulls_a_pack_whose_streams_have_failed() {
    let fixture = Fixture::start_cluster(NEAR_ROUND_TRIP).await;
    fixture.network.faults.send_modify(|faults| faults.failing_peers = fixture.list_peers());
    let upload = fixture.start_upload().await;
    let oid = upload.oid;
    assert_eq!(fixture.finish_upload(upload).await.unwrap(), [Ok(())]);
    assert!(fixture.count_copies(oid) >= QUORUM_SIZE && fixture.count_pulls() >= QUORUM_SIZE - 1);
    fixture.wait_for_spool_files(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_beside_two_stalled_peers_and_bounds_their_streams() {
    let fixture = Fixture::start_cluster(NEAR_ROUND_TRIP).await;
    fixture.network.faults.send_modify(|faults| faults.stalled_peers = fixture.list_peers().split_off(2));
    let upload = fixture.start_upload().await;
    assert_eq!((fixture.finish_upload(upload).await.unwrap(), fixture.count_pulls()), (vec![Ok(())], 0));

    // A stream of the first push may still have one of the 16 permits of its peer.
    let (coordinator, updates) = (fixture.open_coordinator().await, [build_creation(build_blob_pack().0)]);
    let start_streams = || coordinator.start_pack_streams(fixture.credential, &updates);
    let idle_streams: Vec<_> = std::iter::from_fn(start_streams).take(100).collect();
    assert!((15..=16).contains(&idle_streams.len()), "stream_count={}", idle_streams.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_nothing_for_a_token_that_is_revoked_before_or_during_the_upload() {
    for round_trip in [NEAR_ROUND_TRIP, FAR_ROUND_TRIP] {
        let fixture = Fixture::start_cluster(round_trip).await;
        let uploads = [fixture.start_upload().await, fixture.start_upload().await];
        let oids = uploads.each_ref().map(|upload| upload.oid);
        fixture.wait_for_spool_files(8).await;
        fixture.nodes[1].revoke_credential(fixture.credential).await;
        let [first_upload, second_upload] = uploads;
        let result = fixture.finish_upload(first_upload).await;
        assert!(matches!(result, Err(Error::RevokedToken)), "result={result:?}");
        let conditions = fixture.replicas[0].build_conditions(fixture.credential);
        assert_eq!(fixture.send_unconfirmed_manifest(second_upload, conditions).await, [false; 4]);

        // These streams end although their upload continues.
        let late_upload = fixture.start_upload().await;
        assert_eq!(fixture.wait_for_outcomes(&late_upload.streams).await, [false; 4]);
        fixture.wait_for_spool_files(0).await;
        assert_eq!(oids.map(|oid| fixture.count_copies(oid)), [0; 2]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stores_no_pack_above_the_size_limit_on_a_peer() {
    let fixture = Fixture::start_cluster(FAR_ROUND_TRIP).await;
    let uploads = [fixture.start_upload().await, fixture.start_upload().await];
    let oids = uploads.each_ref().map(|upload| upload.oid);
    let outdated_conditions = fixture.replicas[0].build_conditions(fixture.credential);
    fixture.wait_for_spool_files(8).await;
    fixture.change_settings(|settings| settings.max_stored_size = Some(1000)).await;
    let [first_upload, second_upload] = uploads;
    assert_eq!(fixture.send_unconfirmed_manifest(first_upload, outdated_conditions).await, [false; 4]);
    let result = fixture.finish_upload(second_upload).await;
    let is_rejected =
        matches!(result, Err(Error::Git(GitError::LimitExceeded { name: MAX_STORED_SIZE_NAME, .. })));
    assert!(is_rejected, "result={result:?}");
    fixture.wait_for_spool_files(0).await;
    assert_eq!(oids.map(|oid| fixture.count_copies(oid)), [0; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shutdown_of_a_peer_does_not_wait_for_an_upload() {
    let fixture = Fixture::start_cluster(NEAR_ROUND_TRIP).await;
    let upload = fixture.start_upload().await;
    fixture.wait_for_spool_files(4).await;
    tokio::time::timeout(CONDITION_TIMEOUT, fixture.nodes[1].cluster.drain_peer_requests()).await.unwrap();
    fixture.wait_for_spool_files(3).await;
    assert_eq!(fixture.finish_upload(upload).await.unwrap(), [Ok(())]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn erasure_ends_the_streams_that_precede_it() {
    let fixture = Fixture::start_cluster(NEAR_ROUND_TRIP).await;
    let (_stalled_upload, mut delayed_upload) = (fixture.start_upload().await, fixture.start_upload().await);
    let (coordinator, (sender, receiver)) = (&fixture.replicas[0], tokio::sync::oneshot::channel());
    let (transfer, confirmation) =
        (&coordinator.repositories.transfer, receiver.map(|result| result.is_ok()));
    fixture.wait_for_spool_files(8).await;
    delayed_upload.streams =
        transfer.start_pack_streams(&coordinator.handle.transfer, None, confirmation).unwrap().into();

    let confirmed = fixture.open_coordinator().await.confirm_write(Credential::for_node()).await.unwrap();
    confirmed.erase_garbage(Some(Duration::ZERO)).await.unwrap();
    assert_eq!(fixture.count_peer_spool_files(), 0);

    // This stream arrives with the earlier erasure count.
    sender.send(()).unwrap();
    let conditions = coordinator.build_conditions(fixture.credential);
    assert_eq!(fixture.send_unconfirmed_manifest(delayed_upload, conditions).await, [false; 4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_the_new_values_outside_the_pack_before_the_proposal() {
    let fixture = Fixture::start_cluster(FAR_ROUND_TRIP).await;
    let ((stored_oid, pack), context) = (build_blob_pack(), &fixture.nodes[0].cluster.context);
    let confirmed = fixture.open_coordinator().await.confirm_write(Credential::for_node()).await.unwrap();
    let reservation = context.memory_budget.create_reservation(ShortagePolicy::Fail);
    let pack = confirmed.validate_pack(PackData::Memory(pack.into()), u64::MAX, false, &reservation);
    let _stored_pack = confirmed.store_pack(pack.unwrap().ok().unwrap(), &[]).unwrap();
    // The peers cannot fetch from the coordinator while the test holds their permits.
    let mut permits = Vec::new();
    for replica in &fixture.replicas[1..] {
        let wait_for_permit = || replica.repositories.transfer.wait_for_fetch_permit(context.node_id);
        permits.extend(std::iter::from_fn(|| tokio::task::unconstrained(wait_for_permit()).now_or_never()));
    }
    let mut upload = fixture.start_upload().await;
    upload.updates.push(build_creation(stored_oid));
    let release_permits = async {
        let has_request = || fixture.network.request_paths.lock().iter().any(|path| path == "/pull-objects");
        wait_until("the coordinator requests the copies", has_request).await;
        assert_eq!(confirmed.read_all_refs().await.unwrap().iterate_prefix("refs/tags/").count(), 0);
        drop(permits);
    };
    let (results, ()) = tokio::join!(fixture.finish_upload(upload), release_permits);
    assert_eq!((results.unwrap(), fixture.count_pulls()), (vec![Ok(()); 2], 0));
}
