//! Duplicates of keyed commits that neither the register of receipts nor the ref's history has.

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
