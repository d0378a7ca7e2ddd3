//! A pack above the attachment size reaches the other replicas during its upload.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::damaged_objects::build_commit;
use crate::disks::read_counter;
use crate::erasure::Secret;
use crate::harness::*;

const BLOB_SIZE: usize = 1 << 20;
/// A coordinator starts no stream while its peers are unresponsive, so a test starts another upload after this time.
const UPLOAD_INTERVAL: Duration = Duration::from_secs(5);

/// Uploads a commit with `secret` until a peer has it in a file. Returns a function that finishes an upload.
fn start_streamed_upload(
    remote: &Remote,
    node_name: &str,
    secret: &Secret,
) -> impl FnOnce() -> String + use<> {
    let (oid, _, pack) = build_commit(&[secret.0.clone(), generate_random_bytes(BLOB_SIZE)].concat(), None);
    let start_upload =
        || (Instant::now(), remote.start_upload(node_name, &build_creation(MAIN, &oid, &pack)));
    let (mut started_at, mut upload) = start_upload();
    wait_until("a peer has the secret", || {
        if started_at.elapsed() > UPLOAD_INTERVAL {
            (started_at, upload) = start_upload();
        }
        !secret.find_files(remote.cluster, WEST_1).is_empty()
    });
    move || upload.finish_upload()
}

#[test]
fn streams_thin_packs_of_git_to_near_and_far_replicas() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let count_packs = || NODES.map(|node_name| read_counter(&cluster, node_name, "streamed_packs_total"));
    let (initial_counts, mut content) = (count_packs(), Vec::new());
    // The sixth delta of the file is too deep, so the validation appends a whole copy to the uploaded bytes.
    wait_until("each node has stored a streamed pack", || {
        for node_name in [EAST_1, FAR_1].repeat(3) {
            content.extend(generate_random_bytes(200_000));
            local.commit_file("file", &content);
            local.run_git(&["push", &remote.get_url(node_name), "main"]);
        }
        count_packs().iter().zip(&initial_counts).all(|(count, initial_count)| count > initial_count)
    });
    NODES.iter().for_each(|node_name| local.assert_mirrored_at(&remote.get_url(node_name)));
}

#[test]
fn revocation_or_purge_during_an_upload_leaves_no_bytes_on_the_peers() {
    let cluster = TestCluster::start_private(&[]);
    for node_name in [EAST_1, FAR_1] {
        let (remote, secret) = (cluster.create_remote(), Secret::generate_new());
        let lacks_secret = |node_name: &&str| secret.find_files(&cluster, node_name).is_empty();
        let agent = remote.issue_token(&[MAIN], 3600);
        let finish_upload = start_streamed_upload(&agent, node_name, &secret);
        wait_until("the revocation is acknowledged", || {
            cluster.call_api(WEST_2, "POST", "tokens/revoke", &json!({"token": agent.token})).status == 204
        });
        assert_contains(&finish_upload(), "revoked");
        wait_until("no node has the secret", || NODES.iter().all(lacks_secret));

        let finish_upload = start_streamed_upload(&remote, node_name, &secret);
        remote.call_api(WEST_2, "DELETE", "?purge=true", &Value::Null).expect_status(204);
        assert!(NODES.iter().filter(|peer_name| **peer_name != node_name).all(lacks_secret));
        assert_contains(&finish_upload(), "ng refs/heads/main");
        wait_until("no node has the secret", || NODES.iter().all(lacks_secret));
    }
}

#[test]
fn upload_is_stored_only_in_the_repository_that_has_its_name_at_the_end() {
    // The far node usually learns of the rename from its barrier, after the validation has taken the spool file.
    let cluster = TestCluster::start_private(&["--set=group_count=8", "--far-rtt=200ms"]);
    let (remote, secret) = (cluster.create_remote(), Secret::generate_new());
    let finish_upload = start_streamed_upload(&remote, FAR_1, &secret);
    let renamed = cluster.open_remote(&format!("{}-renamed", remote.name));
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    assert_contains(&finish_upload(), "ok refs/heads/main");
    let oid = remote.read_ref(EAST_1, MAIN).unwrap();
    for node_name in NODES {
        wait_until("the node answers the read", || {
            let response = renamed.try_get(node_name, &format!("/commits/{oid}"));
            response.map(|response| response.expect_status(404)).is_some()
        });
    }
}

#[test]
fn commits_beside_a_replica_that_pauses_and_one_that_dies_during_the_upload() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, secret) = (cluster.create_remote(), Secret::generate_new());
    let finish_upload = start_streamed_upload(&remote, EAST_1, &secret);
    cluster.pause_node(WEST_1).unwrap();
    cluster.kill_nodes(&[WEST_2]);
    assert_contains(&finish_upload(), "ok refs/heads/main");
    cluster.resume_node(WEST_1).unwrap();
    cluster.restart_nodes(&[WEST_2]);
    remote.wait_until_converged(EAST_1);
    GitRepository::clone_remote(&[&remote.get_url(WEST_1)]).check_objects();
}

#[test]
fn removes_a_drained_seat_during_an_upload() {
    let mut cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let node = cluster.add_node("west").unwrap();
    cluster.wait_until_ready(&node.name, TIMEOUT).unwrap();
    cluster.description.nodes.push(node);
    cluster.wait_until_settled(EAST_1);
    let (remote, secret) = (cluster.create_remote(), Secret::generate_new());
    let finish_upload = start_streamed_upload(&remote, EAST_1, &secret);
    cluster
        .call_api(EAST_1, "POST", &format!("cluster/nodes/{WEST_1}/drain"), &Value::Null)
        .expect_status(200);
    wait_until("the drained node has removed its data", || {
        let status = cluster.read_node_status(EAST_1, WEST_1);
        status["seat_count"] == 0 && status["retained_group_count"] == 0
    });
    assert_contains(&finish_upload(), "ok refs/heads/main");
}
