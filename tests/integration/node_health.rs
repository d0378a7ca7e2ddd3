//! What `cluster can-stop`, `/servingz`, repairs and cluster-wide requests do beside an unhealthy node.

use std::time::{Duration, Instant};

use refquorum_dev::Partition;
use serde_json::{Value, json};

use crate::harness::*;

fn read_json(cluster: &TestCluster, node_name: &str, path: &str) -> Value {
    cluster.call_api(node_name, "GET", path, &Value::Null).expect_json(200)
}

fn get_probe_status(cluster: &TestCluster, node_name: &str, path: &str) -> u16 {
    cluster.send_request(node_name, "GET", path, &[], &[]).unwrap().status
}

fn check_stop(cluster: &TestCluster, called_name: &str, stopped_names: &str) -> Value {
    read_json(cluster, called_name, &format!("cluster/can-stop?nodes={stopped_names}"))
}

fn wait_until_east_can_stop(cluster: &TestCluster) {
    wait_until("east can stop", || check_stop(cluster, EAST_1, "east-1,east-2")["can_stop"] == true);
}

fn wait_for_stop_cause(cluster: &TestCluster, called_name: &str, stopped_names: &str, expected_cause: &str) {
    wait_until(&format!("can-stop reports that {expected_cause}"), || {
        let report = check_stop(cluster, called_name, stopped_names);
        report["can_stop"] == false && report["causes"].as_array().unwrap().contains(&json!(expected_cause))
    });
}

/// Returns once `observer_name` knows of the stall. `node_name` must share a group with it.
fn stall_disk(cluster: &TestCluster, node_name: &str, observer_name: &str) -> PreloadedNode {
    let node = PreloadedNode::replace_process(cluster, node_name);
    node.set_disk_state(DiskState::BlockedSyncs);
    // Only a log with an unsynced record can stall.
    let mut index = 0;
    wait_until("the disk is stalled", || {
        index += 1;
        cluster.call_api(observer_name, "PUT", &format!("repos/stall/{index}"), &json!({}));
        get_probe_status(cluster, node_name, "/servingz") == 503
    });
    let other_names = cluster.description.nodes.iter().map(|node| &node.name[..]);
    let other_names: Vec<_> = other_names.filter(|name| *name != node_name).collect();
    let cause = format!("{node_name} has a stalled disk");
    wait_for_stop_cause(cluster, observer_name, &other_names.join(","), &cause);
    node
}

#[test]
fn stop_check_excludes_a_stalled_disk() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let node = stall_disk(&cluster, WEST_1, EAST_1);
    wait_until("the command names the node", || {
        let output = cluster.create_admin_command("cluster can-stop east-1 east-2").output().unwrap();
        !output.status.success()
            && String::from_utf8_lossy(&output.stderr).contains("west-1 has a stalled disk")
    });
    wait_until("one node can stop", || check_stop(&cluster, EAST_1, EAST_1)["can_stop"] == true);
    assert_eq!(get_probe_status(&cluster, WEST_1, "/readyz"), 503);
    assert_eq!(read_json(&cluster, EAST_1, "cluster")["is_settled"], false);
    wait_until("the status shows the stall", || cluster.run_admin("cluster status").contains("stalled"));
    node.set_disk_state(DiskState::Healthy);
    wait_until_east_can_stop(&cluster);
}

#[test]
fn stop_check_needs_a_voter_that_reaches_two_others() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    wait_until_east_can_stop(&cluster);
    cluster.set_partition(Partition::new(&[FAR_1], &[EAST_1, EAST_2])).unwrap();
    wait_for_stop_cause(&cluster, EAST_1, "east-1,east-2", "west-1 does not reach far-1");
    cluster.set_partition(Partition::new(&[FAR_1], &[EAST_1, EAST_2, WEST_2])).unwrap();
    wait_until_east_can_stop(&cluster);
}

#[test]
fn stop_check_excludes_a_node_that_is_shutting_down() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (mut node, remote) = (PreloadedNode::replace_process(&cluster, WEST_1), cluster.create_remote());
    wait_until_east_can_stop(&cluster);
    let local = GitRepository::create_empty();
    let body = build_creation(MAIN, &local.commit_file("file", "1"), &local.create_pack(&["main"]));
    let mut upload = remote.start_upload(WEST_1, &body);
    send_signal(node.process.get_pid(), "TERM");
    wait_for_stop_cause(&cluster, EAST_1, "east-1,east-2", "west-1 is shutting down");
    upload.finish_upload();
    assert!(node.process.wait_for_exit().success());
    assert_contains(&cluster.read_log(WEST_1), "writes no shutdown ticket");
}

/// These failures stop 22% of the groups, but most of 15 evenly spaced ones.
#[test]
fn serving_probe_counts_all_groups() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=3,far=2", "--set=group_count=256"]);
    let fail_nodes = |names: &[&str], expected_status| {
        cluster.kill_nodes(names);
        for name in names {
            wait_for_stop_cause(&cluster, "east-3", "far-1,far-2", &format!("{name} is unreachable"));
        }
        wait_until("/servingz has the expected status", || {
            get_probe_status(&cluster, "east-3", "/servingz") == expected_status
        });
    };
    fail_nodes(&[EAST_2, WEST_2, "west-3"], 200);
    fail_nodes(&[EAST_1, WEST_1], 503);
}

#[test]
fn stalled_member_is_awaited_and_can_be_declared_lost() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let _node = stall_disk(&cluster, FAR_1, WEST_1);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    [EAST_1, EAST_2].iter().for_each(|name| cluster.reboot_node(name).unwrap());
    wait_until("far-1 is awaited", || {
        read_json(&cluster, WEST_1, "cluster")["awaited_nodes"] == json!([FAR_1])
    });
    wait_until("far-1 is declared lost", || {
        cluster.call_api(WEST_1, "POST", "cluster/nodes/far-1/declare-lost", &json!({})).status == 200
    });
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    assert_eq!(remote.wait_for_refs(EAST_1)[MAIN], oid);
}

#[test]
fn repair_moves_no_seat_to_a_stalled_disk() {
    let cluster = TestCluster::start_private(&["--sites=east=2,west=4,far=1", "--set=group_count=32"]);
    let _node = stall_disk(&cluster, "west-3", EAST_1);
    // Any of these may plan the repair.
    for name in [EAST_2, WEST_2, "west-4", FAR_1] {
        wait_for_stop_cause(&cluster, name, "east-1,east-2", "west-3 has a stalled disk");
    }
    let count_seats = |name| cluster.read_node_status(EAST_1, name)["seat_count"].clone();
    let expected_count = count_seats("west-3");
    cluster.kill_nodes(&[WEST_1]);
    wait_until("west-1 is replaced", || {
        cluster.call_api(EAST_1, "POST", "cluster/nodes/west-1/replace", &json!({})).status == 200
    });
    wait_until("all seats of west-1 have moved", || count_seats(WEST_1) == 0);
    assert_eq!(count_seats("west-3"), expected_count);
}

#[test]
fn erasure_and_revocation_do_not_wait_for_a_stalled_disk() {
    /// The time for which a revocation would wait for the first voter of group 0.
    const SEQUENCER_TIMEOUT: Duration = Duration::from_secs(30);
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    let routes = read_json(&cluster, EAST_1, "cluster/routes");
    let [stalled_name, called_name] = [0, 1].map(|index| routes["groups"][0][index].as_str().unwrap());
    let token = remote.issue_token(&[MAIN], 3600).token.clone();
    let _node = stall_disk(&cluster, stalled_name, called_name);
    let start_time = Instant::now();
    cluster.call_api(called_name, "POST", "tokens/revoke", &json!({"token": token})).expect_status(204);
    assert!(start_time.elapsed() < SEQUENCER_TIMEOUT, "elapsed={:?}", start_time.elapsed());
    let response = remote.call_api(called_name, "DELETE", "?purge=true", &Value::Null).expect_status(504);
    assert_contains(&response.text, stalled_name);
    assert_contains(&response.text, "has a stalled disk");
}

/// The names exceed one version horizon, so the purge asks the replicas to delete entries between its parts.
#[test]
fn large_purge_does_not_wait_for_a_stalled_disk() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oids = [local.commit_file("file", "1"), local.commit_file("file", "2")];
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let names: Vec<_> = (0..1500).map(|index| format!("refs/heads/agents/{index:04}/work")).collect();
    for (old_oid, new_oid) in [(None, &oids[0][..]), (Some(&oids[0][..]), &oids[1])] {
        let updates: Vec<_> = names.iter().map(|name| (&name[..], old_oid, Some(new_oid))).collect();
        remote.update_refs(EAST_1, &updates).expect_status(200);
    }
    // The detection of the stall takes longer than the retention.
    let _node = stall_disk(&cluster, FAR_1, EAST_1);
    remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 1})).expect_status(200);
}

#[test]
fn removed_node_refuses_to_describe_the_cluster() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=4"]);
    cluster.run_admin("cluster drain east-1");
    wait_until("east-1 is removed", || {
        cluster.call_api(WEST_1, "DELETE", "cluster/nodes/east-1", &Value::Null).status == 200
    });
    for path in ["cluster", "cluster/routes", "cluster/can-stop?nodes=far-1"] {
        wait_until("east-1 refuses", || {
            let response = cluster.call_api(EAST_1, "GET", path, &Value::Null);
            response.status == 503 && response.text.contains("is not in the cluster map")
        });
    }
}

#[test]
fn removal_through_the_removed_node_succeeds() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=4"]);
    cluster.run_admin("cluster drain east-1");
    let url = &cluster.description.nodes.iter().find(|node| node.name == EAST_1).unwrap().url;
    let mut command = create_command(&["cluster", "remove", EAST_1, "--url", url]);
    let output = expect_success(command.env("REFQUORUM_TOKEN", cluster.sign_admin_token()));
    assert_contains(&output, "east-1 is removed");
    wait_until("five nodes remain", || {
        read_json(&cluster, WEST_1, "cluster")["nodes"].as_array().unwrap().len() == 5
    });
}

#[test]
fn wait_for_a_node_ignores_the_stalled_disk_of_another() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let _node = stall_disk(&cluster, FAR_1, EAST_1);
    assert_contains(&cluster.run_admin("cluster wait west-1 --timeout 1min"), "stalled");
    let output = cluster.create_admin_command("cluster wait far-1 --timeout 1s").output().unwrap();
    assert!(!output.status.success(), "far-1 is not ready");
}

#[test]
fn serving_probe_counts_a_stalled_voter() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let _node = stall_disk(&cluster, FAR_1, WEST_1);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    for name in [EAST_1, EAST_2] {
        wait_for_stop_cause(&cluster, WEST_1, WEST_2, &format!("{name} is unreachable"));
    }
    assert_eq!(get_probe_status(&cluster, WEST_1, "/servingz"), 200);
    assert_eq!(get_probe_status(&cluster, FAR_1, "/servingz"), 503);
}

#[test]
fn ticket_redemption_does_not_wait_for_a_stalled_disk() {
    /// The time for which the two rounds of requests would wait for the stalled peer.
    const GRANT_TIMEOUTS: Duration = Duration::from_secs(10);
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let _node = stall_disk(&cluster, FAR_1, EAST_1);
    cluster.shut_down_node(EAST_1).unwrap();
    let start_time = Instant::now();
    cluster.reboot_node(EAST_1).unwrap();
    wait_until("the ticket is redeemed", || cluster.read_log(EAST_1).contains("the peers have granted"));
    assert!(start_time.elapsed() < GRANT_TIMEOUTS, "elapsed={:?}", start_time.elapsed());
}

/// B923
#[test]
fn stalled_node_passes_its_requests_to_other_replicas() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "first"));
    let _node = stall_disk(&cluster, WEST_2, EAST_1);
    remote.create_commit(WEST_2, &build_file_commit(MAIN, Some(&oid), "second"));
    for route in [&format!("/history/{MAIN}"), "/unclonable-refs?audit=true"] {
        cluster
            .call_api(WEST_2, "GET", &format!("repos/{}{route}", remote.name), &Value::Null)
            .expect_status(200);
    }
    cluster.call_api(WEST_2, "POST", "cluster/nodes/far-1/activate", &json!({})).expect_status(200);
}

/// B1007.
#[test]
fn verification_fails_beside_a_stalled_disk() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "first"));
    let _node = stall_disk(&cluster, WEST_2, EAST_1);
    let output = cluster.create_admin_command(&format!("repo verify {}", remote.name)).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success(), "{text}");
    assert_contains(&text, "degraded");
    assert_contains(&text, WEST_2);
}

/// B923. All disks stall, so no other replica can serve the request.
#[test]
fn request_that_waits_for_the_local_disk_is_refused() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "first"));
    let nodes =
        [EAST_1, EAST_2, WEST_1, WEST_2, FAR_1].map(|name| PreloadedNode::replace_process(&cluster, name));
    remote.wait_until_converged(EAST_1);
    let path = format!("repos/{}/unclonable-refs?audit=true", remote.name);
    let request_audit = || cluster.call_api(EAST_1, "GET", &path, &Value::Null);
    wait_until("the audit succeeds", || request_audit().status == 200);
    nodes.iter().for_each(|node| node.set_disk_state(DiskState::BlockedSyncs));
    let response = request_audit().expect_status(503);
    assert_contains(&response.text, "has a stalled disk");
}
