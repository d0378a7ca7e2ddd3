//! The rejection of a keyed ref transaction, commit or merge is final. A later attempt stands for a delayed one.

use serde_json::{Value, json};

use crate::harness::*;
use crate::idempotency::send_keyed;

const BRANCH: &str = "refs/heads/work";

fn send_update(remote: &Remote, node_name: &str, key: &str, (name, old_oid, new_oid): RefUpdate) -> Response {
    let body = json!({"updates": [{"name": name, "old_oid": old_oid, "new_oid": new_oid}]});
    send_keyed(remote, node_name, key, "POST", "/ref-transactions", &body)
}

#[track_caller]
fn assert_rejected_key(response: Response) {
    assert_contains(&response.expect_status(422).text, "use a new key");
}

#[test]
fn stale_request_has_no_effect_once_the_ref_has_its_old_value() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "file"));
    let (deletion, commit) = ((BRANCH, Some(&*oid), None), build_file_commit(BRANCH, Some(&oid), "other"));
    let send_commit = |node_name, key| send_keyed(&remote, node_name, key, "POST", "/commits", &commit);
    for node_name in [EAST_1, WEST_1] {
        assert_eq!(send_update(&remote, node_name, "key", deletion).expect_error(409), "stale_ref");
        assert_eq!(send_commit(node_name, "key").expect_error(409), "stale_ref");
    }
    remote.update_refs(EAST_1, &[(BRANCH, None, Some(&oid))]).expect_status(200);
    for node_name in [EAST_1, FAR_1] {
        assert_rejected_key(send_update(&remote, node_name, "key", deletion));
        assert_rejected_key(send_commit(node_name, "key"));
    }
    assert_eq!(remote.read_ref(WEST_1, BRANCH), Some(oid.clone()));
    for _ in 0..2 {
        send_update(&remote, WEST_1, "new-key", deletion).expect_status(200);
    }
}

#[test]
fn request_has_no_effect_once_its_missing_object_is_stored() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let (remote, oid) = (cluster.create_remote(), local.commit_file("file", "base"));
    let (creation, mut commit) = ((BRANCH, None, Some(&*oid)), build_file_commit(BRANCH, None, "other"));
    commit["parent_oid"] = Value::from(&*oid);
    let send_commit = || send_keyed(&remote, WEST_1, "key", "POST", "/commits", &commit);
    assert_eq!(send_update(&remote, EAST_1, "key", creation).expect_error(422), "missing_object");
    send_commit().expect_status(422);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    assert_rejected_key(send_update(&remote, EAST_1, "key", creation));
    assert_rejected_key(send_commit());
    assert_eq!(remote.read_ref(WEST_1, BRANCH), None);
}

#[test]
fn rejection_survives_a_seat_copy_and_the_loss_of_two_replicas() {
    let cluster = TestCluster::start_private(&["--set=group_count=4"]);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "file"));
    let deletion = (BRANCH, Some(&*oid), None);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    send_update(&remote, EAST_1, "key", deletion).expect_status(409);
    cluster.restart_nodes(&[WEST_2, FAR_1]);
    cluster.wait_until_settled(EAST_1);
    cluster.erase_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(WEST_1);
    remote.update_refs(EAST_1, &[(BRANCH, None, Some(&oid))]).expect_status(200);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    assert_rejected_key(send_update(&remote, WEST_2, "key", deletion));
}

#[test]
fn rejected_merge_has_no_effect_once_its_target_exists() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let base = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
    let source = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&base), "source"));
    let send_merge = |node_name, key, dry_run| {
        let body =
            json!({"target": BRANCH, "source_oid": source, "idempotency_key": key, "dry_run": dry_run});
        remote.call_api(node_name, "POST", "/merges", &body)
    };
    for (key, dry_run) in [("key", false), ("key", false), ("other-key", true)] {
        assert_eq!(send_merge(EAST_1, key, dry_run).expect_error(404), "ref_not_found");
    }
    remote.update_refs(EAST_1, &[(BRANCH, None, Some(&base))]).expect_status(200);
    assert_rejected_key(send_merge(WEST_1, "key", false));
    assert_eq!(remote.read_ref(WEST_1, BRANCH), Some(base.clone()));
    send_merge(FAR_1, "other-key", false).expect_status(201);
}

#[test]
fn request_has_no_effect_once_its_write_rule_or_limit_is_lifted() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&["refs/heads/*"], 600);
    // Each key has other objects, because `max_stored_size` does not reject stored ones.
    let send_commit =
        |key| send_keyed(&agent, WEST_1, key, "POST", "/commits", &build_file_commit(BRANCH, None, key));
    for (field, value, default, status) in
        [("read_only", json!(true), json!(false), 403), ("max_stored_size", json!(1), Value::Null, 422)]
    {
        remote.call_api(EAST_1, "PATCH", "", &json!({field: value})).expect_status(200);
        send_commit(field).expect_status(status);
        remote.call_api(EAST_1, "PATCH", "", &json!({field: default})).expect_status(200);
        assert_rejected_key(send_commit(field));
    }
    send_commit("new-key").expect_status(201);
}

#[test]
fn rejected_request_has_no_effect_in_a_later_repository_of_the_name() {
    let cluster = TestCluster::get_shared();
    let (remote, commit) = (cluster.create_remote(), build_file_commit(BRANCH, None, "file"));
    let send_commit = |node_name, key| send_keyed(&remote, node_name, key, "POST", "/commits", &commit);
    remote.create_commit(EAST_1, &commit);
    assert_eq!(send_commit(EAST_1, "stale").expect_error(409), "stale_ref");
    for query in ["", "?purge=true"] {
        wait_until("the deletion succeeds", || {
            remote.call_api(EAST_1, "DELETE", query, &Value::Null).status < 500
        });
        assert_eq!(send_commit(EAST_1, "missing").expect_error(404), "repository_not_found");
        remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
        for key in ["stale", "missing"] {
            assert_rejected_key(send_commit(WEST_1, key));
        }
        assert!(remote.list_refs(WEST_1).is_empty());
    }
    send_commit(FAR_1, "new-key").expect_status(201);
}
