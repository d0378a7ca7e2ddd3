//! The frames between a sender and a receiver whose maps the test replaces.

use parking_lot::Mutex;
use refquorum_membership::State;
use refquorum_placement::ClusterMap;

use super::*;
use crate::test_node::{TestNode, wait_until};

#[derive(Default)]
struct FrameLog(Mutex<Vec<Bytes>>);

impl PeerHandler for FrameLog {
    fn handle_frame(&self, _: NodeId, header: Bytes, _: Bytes) {
        self.0.lock().push(header);
    }

    fn build_heartbeat(&self, _: NodeId) -> Bytes {
        unreachable!()
    }

    fn handle_heartbeat(&self, _: NodeId, _: Bytes) {}

    fn handle_request(&self, _: NodeId, _: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        unreachable!()
    }
}

fn build_view(map: &ClusterMap) -> Arc<View> {
    Arc::new(View::new(NodeId(0), 0, State { map: Some(map.clone().into()), ..State::default() }, false))
}

fn create_gate(node: &TestNode, map: &ClusterMap) -> Arc<Gate> {
    Arc::new(Gate {
        network: node.cluster.context.transport.clone(),
        environment: node.cluster.context.environment.clone(),
        view: Arc::new(build_view(map).into()),
        view_changes: watch::Sender::new(()),
        newer_peer: watch::Sender::new(None),
        peers: Arc::default(),
        frame_permits: Arc::new(Semaphore::new(1)),
    })
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Delivered,
    Deferred,
    Dropped,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn defers_the_frames_of_later_versions_and_drops_those_of_fenced_senders() {
    let (node, [sender, receiver]) = (TestNode::start_node().await, ["b", "c"].map(NodeId::from_name));
    let mut old = ClusterMap::clone(&node.cluster.context.require_map().unwrap());
    (old.prepared_version, old.cluster_version) = Default::default();
    let prepared = old.prepare_version(ClusterVersion::V7);
    let (active, without_sender) =
        (prepared.activate_version(ClusterVersion::V7), prepared.mark_node_dead(sender).unwrap());
    // The maps of the sender's last report, of the sender, of the receiver's last report, and of the receiver.
    let cases = [
        ([&old, &old, &old, &old], Outcome::Delivered),
        ([&old, &old, &old, &prepared], Outcome::Delivered),
        ([&old, &old, &old, &without_sender], Outcome::Dropped),
        ([&old, &old, &old, &active], Outcome::Dropped),
        ([&old, &prepared, &old, &old], Outcome::Deferred),
        ([&prepared, &active, &prepared, &prepared], Outcome::Deferred),
        ([&prepared, &prepared, &active, &active], Outcome::Delivered),
        ([&old, &active, &active, &active], Outcome::Delivered),
        ([&active, &active, &active, &old], Outcome::Deferred),
        ([&active, &active, &active, &active], Outcome::Delivered),
    ];
    for (index, ([sender_report, sender_map, receiver_report, receiver_map], expected)) in
        cases.into_iter().enumerate()
    {
        let [sender_gate, gate] = [sender_map, receiver_map].map(|map| create_gate(&node, map));
        let [sender_versions, receiver_versions] = [sender_report, receiver_report].map(Versions::from_map);
        let build_state = |versions, announced_versions| move |_| PeerState { versions, announced_versions };
        gate.peers.update_state(sender, build_state(sender_versions, receiver_versions));
        sender_gate.peers.update_state(receiver, build_state(receiver_versions, sender_versions));
        let log = Arc::new(FrameLog::default());
        let header = sender_gate.add_frame_tag(receiver, "header".into());
        GatedHandler { gate: gate.clone(), inner: log.clone() }.handle_frame(sender, header, Bytes::new());
        let mut actual = if log.0.lock().is_empty() { Outcome::Dropped } else { Outcome::Delivered };
        if gate.frame_permits.available_permits() == 0 {
            wait_until("the map is requested", || *gate.newer_peer.borrow() == Some(sender)).await;
            assert!(log.0.lock().is_empty(), "index={index}");
            gate.view.store(build_view(sender_map));
            gate.view_changes.send_replace(());
            wait_until("the frame is delivered", || !log.0.lock().is_empty()).await;
            actual = Outcome::Deferred;
        }
        assert_eq!(actual, expected, "index={index}");
        assert!(log.0.lock().iter().all(|header| header == "header"), "index={index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tags_a_request_once_the_report_of_its_receiver_may_be_outdated() {
    let nodes = TestNode::start_cluster().await;
    let (gate, receiver) =
        (create_gate(&nodes[0], &nodes[0].cluster.context.require_map().unwrap()), &nodes[1].cluster.context);
    let versions = gate.get_versions();
    gate.peers.update_state(receiver.node_id, |_| PeerState { versions, announced_versions: versions });
    wait_until("requests have no tag", || gate.select_request_tag(receiver.node_id).is_none()).await;
    receiver.transport.shutdown().await;
    wait_until("requests have a tag", || gate.select_request_tag(receiver.node_id) == Some(versions)).await;
}
