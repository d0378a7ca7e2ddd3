//! The operator's restart of groups that have lost three disks.

use std::path::Path;

use serde_json::{Value, json};

use crate::damaged_objects::{
    build_commit, leave_only_damaged_source, push_content, recover_groups, stop_and_damage_node,
};
use crate::harness::*;

const SIDE: &str = "refs/heads/side";

fn copy_directory(source: &Path, destination: &Path) {
    expect_success(std::process::Command::new("cp").arg("-aT").args([source, destination]));
}

/// Starts the nodes, and waits until they have the map and `observer_name` reaches them.
pub fn start_nodes(cluster: &TestCluster, node_names: &[&str], observer_name: &str) {
    node_names.iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    for node_name in node_names {
        wait_until("the node has a map", || {
            cluster.read_node_status(observer_name, node_name)["map_version"].as_u64() > Some(0)
        });
    }
}

/// Repeats the request while the nodes have different maps.
pub fn post_recovery(cluster: &TestCluster, node_name: &str, request: &Value) -> Response {
    let mut response = None;
    wait_until("the recovery is not refused", || {
        !response.insert(cluster.call_api(node_name, "POST", "cluster/recover", request)).is_refused()
    });
    response.unwrap()
}

#[test]
fn recovers_from_two_disks_only_after_confirmation() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8"]);
    let workload = Workload::create_repositories(&cluster, 3);
    assert_contains(&cluster.run_admin("cluster recover --accept-data-loss"), "nothing was changed");
    for remote in &workload.remotes {
        remote.wait_until_converged(EAST_1);
    }
    // Of the two intact nodes, only east-1 has this push.
    cluster.kill_node(FAR_1).unwrap();
    wait_until("a push is acknowledged", || workload.push_commit(0, WEST_1).is_some());
    workload.assert_complete(EAST_1);
    cluster.erase_nodes(&[EAST_2, WEST_1, WEST_2]);
    start_nodes(&cluster, &[FAR_1], EAST_1);
    assert_contains(
        &post_recovery(&cluster, EAST_1, &json!({})).expect_status(422).text,
        "needs 3 running nodes",
    );
    start_nodes(&cluster, &[EAST_2, WEST_1, WEST_2], EAST_1);

    let output = expect_failure(&mut cluster.create_admin_command("cluster recover"));
    for expected in ["east-1, far-1", "Acknowledged updates", "restart 8 groups", "--accept-data-loss"] {
        assert_contains(&output, expected);
    }
    assert!(workload.remotes[0].send_get(EAST_1, "/refs").is_refused());
    cluster.run_admin("cluster recover --accept-data-loss");
    cluster.wait_until_settled(EAST_1);

    // The register of the map works again, and the new replicas are complete by themselves.
    cluster.erase_nodes(&[EAST_1, FAR_1]);
    workload.assert_complete(WEST_1);
    cluster.restart_nodes(&[EAST_1, FAR_1]);
    workload.run_under_load(&NODES, || workload.wait_for_pushes());
    workload.assert_complete(FAR_1);
}

#[test]
fn returning_node_discards_the_updates_that_a_recovery_excluded() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let workload = Workload::create_repositories(&cluster, 1);
    let remote = &workload.remotes[0];
    remote.wait_until_converged(EAST_1);
    let expected_refs = remote.list_refs(FAR_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    wait_until("a push is acknowledged", || workload.push_commit(0, EAST_1).is_some());
    let excluded_refs = remote.list_refs(EAST_1);
    cluster.kill_node(EAST_1).unwrap();
    cluster.erase_nodes(&[EAST_2, WEST_1]);
    start_nodes(&cluster, &[FAR_1, WEST_2, EAST_2, WEST_1], FAR_1);

    let request = json!({"accept_data_loss": true});
    assert_contains(&post_recovery(&cluster, FAR_1, &request).expect_status(422).text, "list it as lost");
    let request = json!({"accept_data_loss": true, "lost_nodes": [EAST_1]});
    let report = post_recovery(&cluster, FAR_1, &request).expect_json(200);
    assert_eq!(
        report["groups"],
        json!([{"group": 0, "intact_replica_count": 2, "sources": [FAR_1, WEST_2], "absent_repository_count": 0}])
    );
    assert_eq!(remote.wait_for_refs(WEST_1), expected_refs);

    cluster.restart_nodes(&[EAST_1]);
    remote.wait_until_converged(FAR_1);
    for node_name in NODES {
        assert_eq!(remote.wait_for_refs(node_name), expected_refs, "node_name={node_name}");
    }

    // Stock Git reads the bundle, and no purge succeeds while it exists.
    let find_entry = |path: &Path| path.read_dir().unwrap().next().unwrap().unwrap().path();
    let directory = find_entry(&cluster.get_node(EAST_1).data_directory.join("excluded"));
    let local = GitRepository::create_empty();
    local.run_git(&["fetch", find_entry(&directory).to_str().unwrap(), "refs/*:refs/saved/*"]);
    local.check_objects();
    let saved_oids: Vec<_> = local.list_refs().into_values().collect();
    assert!(excluded_refs.values().all(|oid| saved_oids.contains(oid)), "{excluded_refs:?}, {saved_oids:?}");
    cluster.wait_until_settled(FAR_1);
    let purge_repository = || remote.call_api(FAR_1, "DELETE", "?purge=true", &Value::Null);
    assert_contains(
        &purge_repository().expect_status(504).text,
        directory.file_name().unwrap().to_str().unwrap(),
    );
    std::fs::remove_dir_all(&directory).unwrap();
    purge_repository().expect_status(204);
}

#[test]
fn recovers_only_the_blocked_groups_of_a_larger_cluster() {
    let cluster = TestCluster::start_private(&["--sites=east=4,west=4,far=2", "--set", "group_count=8"]);
    let find_replicas = |remote: &Remote<'_>| -> Vec<String> {
        serde_json::from_value(remote.send_get(EAST_1, "").expect_json(200)["replicas"].take()).unwrap()
    };
    let workload = Workload::create_repositories(&cluster, 4);
    for remote in &workload.remotes {
        remote.wait_until_converged(EAST_1);
    }
    let replicas = find_replicas(&workload.remotes[0]);
    let replicas: Vec<&str> = replicas.iter().map(String::as_str).collect();
    let (lost_nodes, intact_node) = (&replicas[..3], replicas[4]);
    cluster.erase_nodes(lost_nodes);
    start_nodes(&cluster, lost_nodes, intact_node);
    let report = post_recovery(&cluster, intact_node, &json!({"accept_data_loss": true})).expect_json(200);
    assert!((1..8).contains(&report["groups"].as_array().unwrap().len()), "{report}");
    cluster.wait_until_settled(intact_node);
    workload.assert_complete(lost_nodes[0]);
}

#[test]
fn copies_no_history_of_a_purged_repository_from_a_backup() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = crate::erasure::push_secret(&remote, &local);
    remote.wait_until_converged(EAST_1);
    crate::erasure::rewind_main(&remote, &local);
    remote.wait_until_converged(EAST_1);
    let (backup_directory, data_directory) = (create_directory(), &cluster.get_node(WEST_1).data_directory);
    cluster.kill_nodes(&[WEST_1]);
    copy_directory(data_directory, backup_directory.path());
    cluster.restart_nodes(&[WEST_1]);
    wait_until("the purge is complete", || {
        remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).status == 204
    });

    cluster.erase_nodes(&[EAST_1, WEST_1, WEST_2]);
    copy_directory(backup_directory.path(), data_directory);
    start_nodes(&cluster, &[EAST_1, WEST_1, WEST_2], EAST_2);
    post_recovery(&cluster, EAST_2, &json!({"accept_data_loss": true})).expect_status(200);
    cluster.wait_until_settled(EAST_2);
    for node_name in [EAST_1, EAST_2, WEST_2, FAR_1] {
        assert!(secret.find_files(&cluster, node_name).is_empty(), "node={node_name} has the secret");
    }
    wait_until("west-1 has erased the secret", || secret.find_files(&cluster, WEST_1).is_empty());
}

#[test]
fn reversion_keeps_a_part_of_a_push_only_after_confirmation() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(2000));
    let base_oid = push_content(&remote, MAIN, None, b"base");
    let [first_oid, second_oid] = ["first", "second"]
        .map(|name| push_content(&remote, &format!("refs/heads/{name}"), None, name.as_bytes()));
    // No history entry keeps a value whose replacement east-1 has missed.
    let creations = [SIDE, "refs/heads/base"].map(|name| (name, None, Some(&*base_oid)));
    remote.update_refs(EAST_1, &creations).expect_status(200);
    remote.wait_until_converged(EAST_1);
    stop_and_damage_node(&cluster, &[]);
    wait_until("side has a value that east-1 misses", || {
        remote.update_refs(WEST_1, &[(SIDE, Some(&base_oid), Some(&first_oid))]);
        remote.wait_for_refs(WEST_1)[SIDE] == first_oid
    });
    let (lost_oid, _, pack) = build_commit(&content, None);
    let commands =
        [(MAIN, Some(&*base_oid), Some(&*lost_oid)), (SIDE, Some(&*first_oid), Some(&*second_oid))];
    wait_until("the atomic push has committed", || {
        remote.try_raw_push(WEST_1, "atomic", &commands, &pack).ok();
        NODES[1..].iter().all(|node_name| remote.wait_for_refs(node_name)[MAIN] == lost_oid)
    });
    // No Accept stays queued for east-1.
    for node_name in &NODES[1..] {
        send_signal(cluster.get_node(node_name).pid.unwrap(), "TERM");
        cluster.wait_until_stopped(node_name);
    }
    cluster.restart_nodes(&NODES);
    remote.wait_until_converged(EAST_1);
    leave_only_damaged_source(&cluster, &[&content]);

    let mut request = json!({"accept_data_loss": true, "related_refs": "revert"});
    wait_until("the recovery demands a confirmation", || {
        let response = cluster.call_api(EAST_1, "POST", "cluster/recover", &request);
        assert_ne!(response.status, 200, "{}", response.text);
        response.text.contains("--keep-unrevertible-refs")
    });
    request["keep_unrevertible_refs"] = true.into();
    assert_eq!(recover_groups(&cluster, &request)["unreadable_refs"][0]["oid"], lost_oid);
    cluster.wait_until_settled(EAST_1);
    let refs = remote.wait_for_refs(EAST_1);
    assert_eq!([&refs[MAIN], &refs[SIDE]], [&base_oid, &second_oid]);
}

#[test]
fn excluded_node_saves_the_parent_of_an_erased_value_that_no_source_can_read() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(2000));
    let parent_oid = push_content(&remote, SIDE, None, &content);
    let erased_oid = push_content(&remote, SIDE, Some(&parent_oid), b"secret");
    remote.wait_until_converged(EAST_1);
    let (backup_directory, data_directory) = (create_directory(), &cluster.get_node(FAR_1).data_directory);
    send_signal(cluster.get_node(FAR_1).pid.unwrap(), "TERM");
    cluster.wait_until_stopped(FAR_1);
    copy_directory(data_directory, backup_directory.path());
    cluster.restart_nodes(&[FAR_1]);
    let updates = [(MAIN, None, Some(&*parent_oid)), (SIDE, Some(&*erased_oid), None)];
    remote.update_refs(EAST_1, &updates).expect_status(200);
    remote.wait_until_converged(EAST_1);
    wait_until("the erasure is complete", || {
        remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true})).status == 200
    });

    stop_and_damage_node(&cluster, &[&content]);
    cluster.erase_nodes(&NODES[1..]);
    [EAST_1, EAST_2, WEST_1, WEST_2].iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    // Only the copies of the first recovery reveal the damage.
    wait_until("a recovery has deleted main", || {
        let output = cluster
            .create_admin_command("cluster recover --lost far-1 --accept-data-loss --related-refs keep")
            .output();
        String::from_utf8_lossy(&output.unwrap().stdout).contains(&parent_oid)
    });
    wait_until("the repository is readable", || {
        remote
            .try_get(WEST_1, "/refs")
            .is_some_and(|response| response.status == 200 && !response.text.contains(MAIN))
    });
    copy_directory(backup_directory.path(), data_directory);
    cluster.restart_nodes(&[FAR_1]);
    cluster.wait_until_settled(EAST_1);
    let find_entry = |path: &Path| path.read_dir().unwrap().next().unwrap().unwrap().path();
    let (path, local) =
        (find_entry(&find_entry(&data_directory.join("excluded"))), GitRepository::create_empty());
    local.run_git(&["fetch", path.to_str().unwrap(), "refs/*:refs/saved/*"]);
    local.check_objects();
    local.run_git(&["cat-file", "-e", &parent_oid]);
}
