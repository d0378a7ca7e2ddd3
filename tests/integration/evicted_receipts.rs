//! Duplicates of keyed commits whose receipts a node could evict or expire.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use crate::harness::*;

const BRANCH: &str = "refs/heads/work";

/// Creates 36 keyed commits on a branch, deletes it, and returns the requests with their oids.
fn create_deleted_commits(remote: &Remote) -> Vec<(Value, String)> {
    let mut commits: Vec<(Value, String)> = Vec::new();
    for index in 0..36 {
        let mut request =
            build_file_commit(BRANCH, commits.last().map(|(_, oid)| &**oid), &index.to_string());
        request["idempotency_key"] = json!(index.to_string());
        let oid = remote.create_commit(EAST_1, &request);
        commits.push((request, oid));
    }
    remote.update_refs(EAST_1, &[(BRANCH, Some(&commits[35].1), None)]).expect_status(200);
    commits
}

fn assert_duplicates(remote: &Remote, node_name: &str, commits: &[(Value, String)]) {
    for (request, oid) in &commits[..6] {
        wait_until("the duplicate is answered", || {
            let response = remote.call_api(node_name, "POST", "/commits", request);
            let is_answered = !response.is_refused();
            assert!(!is_answered || response.expect_json(200)["oid"] == **oid, "request={request}");
            is_answered
        });
    }
    assert_eq!(remote.wait_for_refs(node_name).get(BRANCH), None);
}

#[test]
fn answers_duplicates_after_an_erasure_of_their_commits() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    let commits = create_deleted_commits(&remote);
    remote
        .call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true}))
        .expect_status(200);
    assert_duplicates(&remote, WEST_1, &commits);
}

#[test]
fn answers_duplicates_from_a_rebuilt_replica_and_two_that_missed_the_commits() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=0s"]);
    let remote = cluster.create_remote();
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    let commits = create_deleted_commits(&remote);
    cluster.restart_nodes(&[WEST_2, FAR_1]);
    cluster.wait_until_settled(EAST_1);
    cluster.erase_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(WEST_1);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    assert_duplicates(&remote, WEST_2, &commits);
}

#[test]
fn wrong_clock_of_a_starting_node_expires_no_receipt() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    let build_request = |name: &str| {
        let mut request = build_file_commit(name, None, name);
        request["idempotency_key"] = json!("key");
        request
    };
    let oid = remote.create_commit(EAST_1, &build_request(BRANCH));
    remote.update_refs(EAST_1, &[(BRANCH, Some(&oid), None)]).expect_status(200);
    remote.wait_until_converged(EAST_1);
    let agent = remote.issue_token(&["refs/*"], 100 * 3600);
    cluster.kill_nodes(&[WEST_1]);
    cluster.partition_nodes(&[WEST_1]).unwrap();
    let node = PreloadedNode::spawn_process(&cluster, WEST_1, 0);
    node.set_clock_offset(48 * 3600);
    wait_until("the node listens", || remote.try_get(WEST_1, "/replicas").is_some());
    std::thread::scope(|scope| {
        // The creation of a register of receipts deletes the expired ones of other refs.
        let request = build_request("refs/heads/other");
        scope.spawn(move || {
            wait_until("the commit succeeds", || {
                agent.call_api(WEST_1, "POST", "/commits", &request).status < 300
            })
        });
        // Meanwhile, that request arrives and waits for a majority.
        remote.create_commit(FAR_1, &build_file_commit(MAIN, None, "main"));
        cluster.heal_partition().unwrap();
    });
    assert_eq!(
        remote.call_api(EAST_1, "POST", "/commits", &build_request(BRANCH)).expect_json(200)["oid"],
        oid
    );
}

#[test]
fn answers_a_duplicate_whose_old_oid_a_reused_key_has_created_again() {
    let cluster = TestCluster::get_shared();
    let (remote, mut attempt_index, mut state) = (cluster.create_remote(), 0, None);
    let build_request = |name: &str, old_oid: &str, key: &str| {
        let mut request = build_file_commit(name, Some(old_oid), key);
        request["idempotency_key"] = json!(key);
        request
    };
    wait_until("three commits fall into one second", || {
        attempt_index += 1;
        let name = format!("{BRANCH}-{attempt_index}");
        let base_oid = remote.create_commit(EAST_1, &build_file_commit(&name, None, "base"));
        let mut first_request = build_request(&name, &base_oid, "first");
        let first_oid = remote.create_commit(EAST_1, &first_request);
        let request = build_request(&name, &first_oid, "second");
        let oid = remote.create_commit(EAST_1, &request);
        (first_request["old_oid"], first_request["parent_oid"]) = (json!(oid), json!(base_oid));
        let is_equal = remote.create_commit(EAST_1, &first_request) == first_oid;
        state = Some((name, first_oid, request, oid));
        is_equal
    });
    let (name, first_oid, request, oid) = state.unwrap();
    let last_oid = (0..31).fold(first_oid.clone(), |old_oid, index| {
        remote.create_commit(EAST_1, &build_request(&name, &old_oid, &index.to_string()))
    });
    remote.update_refs(EAST_1, &[(&name, Some(&last_oid), Some(&first_oid))]).expect_status(200);
    assert_eq!(remote.call_api(EAST_1, "POST", "/commits", &request).expect_json(200)["oid"], oid);
}

#[test]
fn answers_a_duplicate_whose_old_oid_the_newest_receipt_has_created_again() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, node) = (cluster.create_remote(), PreloadedNode::replace_process(&cluster, EAST_1));
    let build_request = |old_oid: &str, key: &str| {
        let mut request = build_file_commit(BRANCH, Some(old_oid), key);
        request["idempotency_key"] = json!(key);
        request
    };
    let base_oid = remote.create_commit(EAST_1, &build_file_commit(BRANCH, None, "base"));
    let mut first_request = build_request(&base_oid, "first");
    let first_oid = remote.create_commit(EAST_1, &first_request);
    let request = build_request(&first_oid, "second");
    let expected_oid = remote.create_commit(EAST_1, &request);
    let mut last_oid = (0..32).fold(expected_oid.clone(), |old_oid, index| {
        remote.create_commit(EAST_1, &build_request(&old_oid, &index.to_string()))
    });
    let commit = remote.send_get(EAST_1, &format!("/commits/{first_oid}")).expect_json(200);
    let commit_time: i64 = commit["committer"].as_str().unwrap().rsplit(' ').nth(1).unwrap().parse().unwrap();
    wait_until("the reused key creates the first commit again", || {
        node.set_clock_offset(commit_time - UNIX_EPOCH.elapsed().unwrap().as_secs().cast_signed());
        (first_request["old_oid"], first_request["parent_oid"]) = (json!(last_oid), json!(base_oid));
        last_oid = remote.create_commit(EAST_1, &first_request);
        last_oid == first_oid
    });
    assert_eq!(remote.call_api(EAST_1, "POST", "/commits", &request).expect_json(200)["oid"], expected_oid);
    remote.create_commit(EAST_1, &build_request(&first_oid, "last"));
    assert_eq!(remote.call_api(WEST_1, "POST", "/commits", &request).expect_json(200)["oid"], expected_oid);
}

#[test]
fn commits_a_new_request_although_its_ref_had_an_equal_commit() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let base_oid = create_deleted_commits(&remote).pop().unwrap().1;
    let mut request = build_file_commit("refs/heads/other", None, "task");
    (request["parent_oid"], request["idempotency_key"]) = (json!(base_oid), json!("task"));
    let other_oid = remote.create_commit(EAST_1, &request);
    remote.update_refs(EAST_1, &[(BRANCH, None, Some(&other_oid))]).expect_status(200);
    remote.update_refs(EAST_1, &[(BRANCH, Some(&other_oid), None)]).expect_status(200);
    request["ref"] = json!(BRANCH);
    let oid = remote.create_commit(EAST_1, &request);
    assert_eq!(remote.list_refs(WEST_1)[BRANCH], oid);
}
