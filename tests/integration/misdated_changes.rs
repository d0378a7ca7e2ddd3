//! A wrong time of day on all nodes neither shortens nor prolongs a retention.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};

use crate::harness::*;

const OFFSET_SECONDS: i64 = 15 * 24 * 3600;

/// Also waits for all peer connections, because a clock that is behind by `OFFSET_SECONDS` rejects the certificates.
fn replace_processes(cluster: &TestCluster) -> [PreloadedNode; NODES.len()] {
    let nodes = NODES.map(|node_name| PreloadedNode::replace_process(cluster, node_name));
    for node_name in NODES {
        wait_until("the node reaches all peers", || {
            NODES.iter().all(|peer| cluster.read_node_status(node_name, peer)["is_reachable"] == true)
        });
    }
    nodes
}

/// Shifts all clocks, and waits until `EAST_1` dates its changes by them.
fn shift_clocks(nodes: &[PreloadedNode], remote: &Remote, offset_seconds: i64) {
    nodes.iter().for_each(|node| node.set_clock_offset(offset_seconds));
    wait_until("changes are dated by the shifted clocks", || {
        create_deleted_value(remote);
        let page = remote.send_get(EAST_1, "/history/refs/heads/work?limit=1").expect_json(200);
        let unix_seconds = page["changes"][0]["unix_milliseconds"].as_i64().unwrap() / 1000;
        (unix_seconds - offset_seconds - UNIX_EPOCH.elapsed().unwrap().as_secs().cast_signed()).abs() < 600
    });
}

fn create_deleted_value(remote: &Remote) -> String {
    let (name, content) = ("refs/heads/work", format!("{:?}", generate_random_bytes(8)));
    let oid = remote.create_commit(EAST_1, &build_file_commit(name, None, &content));
    remote.update_refs(EAST_1, &[(name, Some(&oid), None)]).expect_status(200);
    oid
}

#[test]
fn erasure_follows_the_ages_of_misdated_changes() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let nodes = replace_processes(&cluster);
    for offset_seconds in [-OFFSET_SECONDS, OFFSET_SECONDS] {
        let remote = cluster.create_remote();
        let agent = remote.issue_token(&["refs/*"], 2 * OFFSET_SECONDS as u64);
        shift_clocks(&nodes, &agent, offset_seconds);
        let oid = create_deleted_value(&agent);
        shift_clocks(&nodes, &agent, 0);
        // The age of the change is the input of this test.
        std::thread::sleep(Duration::from_secs(3));
        let first_status = if offset_seconds < 0 { 503 } else { 200 };
        for (retention_seconds, erasure_status, read_status) in [(3600, first_status, 200), (1, 200, 404)] {
            let request = json!({"retention_seconds": retention_seconds, "erase": true});
            remote.call_api(EAST_1, "POST", "/gc", &request).expect_status(erasure_status);
            for node_name in NODES {
                agent.send_get(node_name, &format!("/commits/{oid}")).expect_status(read_status);
            }
        }
    }
}

#[test]
fn jump_of_all_clocks_expires_no_value_repository_or_receipt() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let nodes = replace_processes(&cluster);
    let [remote, deleted_remote] = [(); 2].map(|()| cluster.create_remote());
    let build_request = |name: &str| {
        let mut request = build_file_commit(name, None, name);
        request["idempotency_key"] = json!("key");
        request
    };
    shift_clocks(&nodes, &remote, -OFFSET_SECONDS);
    let oid = remote.create_commit(EAST_1, &build_request("refs/heads/a"));
    remote.update_refs(EAST_1, &[("refs/heads/a", Some(&oid), None)]).expect_status(200);
    deleted_remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    shift_clocks(&nodes, &remote, 0);

    // The creation of a register of receipts deletes the expired ones of other refs.
    remote.create_commit(EAST_1, &build_request("refs/heads/b"));
    remote.call_api(EAST_1, "POST", "/gc", &json!({"erase": true})).expect_status(200);
    remote.send_get(WEST_1, &format!("/commits/{oid}")).expect_status(200);
    let response = remote.call_api(EAST_1, "POST", "/commits", &build_request("refs/heads/a"));
    assert_eq!(response.expect_json(200)["oid"], oid);
    deleted_remote.call_api(EAST_1, "POST", "/undelete", &Value::Null).expect_status(200);
}
