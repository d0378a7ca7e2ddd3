//! The status of a response matches the effect of its request.

use serde_json::{Value, json};

use crate::harness::*;

fn build_keyed_request(ref_name: &str, old_oid: Option<&str>, key: &str) -> Value {
    let mut request = build_file_commit(ref_name, old_oid, key);
    request["idempotency_key"] = json!(key);
    request
}

#[test]
fn rejects_a_keyed_commit_to_a_disallowed_name() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let request = build_keyed_request("refs/heads/HEAD", None, "key");
    let digest = remote.wait_until_converged(EAST_1);
    for node_name in NODES {
        assert_eq!(
            remote.call_api(node_name, "POST", "/commits", &request).expect_error(422),
            "invalid_request"
        );
    }
    assert_eq!(remote.wait_until_converged(EAST_1), digest);
}

#[test]
fn rejects_a_reused_key_with_a_stale_old_oid() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let parent_oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
    let mut request = build_keyed_request("refs/heads/work", None, "key");
    request["parent_oid"] = json!(parent_oid);
    let oid = remote.create_commit(EAST_1, &request);
    remote.update_refs(EAST_1, &[("refs/heads/work", Some(&oid), None)]).expect_status(200);
    request["old_oid"] = json!(parent_oid);
    assert_eq!(remote.call_api(EAST_1, "POST", "/commits", &request).expect_error(409), "stale_ref");
}

#[test]
fn answers_every_duplicate_after_many_keyed_commits_and_a_deletion() {
    let cluster = TestCluster::get_shared();
    let (remote, name) = (cluster.create_remote(), "refs/heads/work");
    let mut commits: Vec<(Value, String)> = Vec::new();
    for index in 0..40 {
        let request = build_keyed_request(name, commits.last().map(|(_, oid)| &**oid), &index.to_string());
        let oid = remote.create_commit(EAST_1, &request);
        commits.push((request, oid));
    }
    remote.update_refs(EAST_1, &[(name, Some(&commits[39].1), None)]).expect_status(200);
    for ((request, oid), node_name) in commits.iter().zip(NODES.iter().cycle()) {
        assert_eq!(remote.call_api(node_name, "POST", "/commits", request).expect_json(200)["oid"], **oid);
    }
    remote.assert_refs(&[]);
}

#[test]
fn rejects_input_that_a_route_would_ignore() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    for (method, suffix, body) in [
        ("DELETE", "?purge=true", json!({"deleted_only": true})),
        ("DELETE", "?purge=true&deleted_only=false&deleted_only=true", Value::Null),
        ("POST", "/undelete", json!({"name": "other/name"})),
        ("GET", "/refs", json!({"prefix": "refs/tags/"})),
    ] {
        let response = remote.call_api(EAST_1, method, suffix, &body);
        assert_eq!(response.expect_error(422), "invalid_request", "{method} {suffix}");
    }
    remote.call_api(EAST_1, "DELETE", "", &json!({})).expect_status(204);
}

#[test]
fn never_rejects_a_collection_that_has_dropped_history() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8", "--far-rtt", "300ms"]);
    let remote = cluster.create_remote();
    let first_oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&first_oid), "2"));
    remote.wait_until_converged(EAST_1);
    let token = cluster.sign_admin_token();
    std::thread::scope(|scope| {
        // The erasure waits for the far node after it has dropped the history.
        let collection = scope.spawn(|| {
            let (path, request) =
                (format!("repos/{}/gc", remote.name), json!({"retention_seconds": 0, "erase": true}));
            cluster.call_api_with_token(&token, EAST_1, "POST", &path, &request)
        });
        wait_until("the history is dropped", || {
            let response = remote.try_get(EAST_1, &format!("/history/{MAIN}"));
            response.is_some_and(|response| !response.text.contains(&first_oid))
        });
        cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": token})).expect_status(204);
        collection.join().unwrap().expect_status(200);
    });
}
