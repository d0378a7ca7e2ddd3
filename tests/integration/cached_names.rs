//! A node that has missed a rename or deletion neither answers nor writes through the name that it has cached.

use serde_json::{Value, json};

use crate::harness::*;

/// The far node learns of a change 100 ms after its acknowledgement.
const LAGGING_CLUSTER: &[&str] = &["--set", "group_count=8", "--far-rtt", "200ms"];

/// Renames the repository once the far node has cached its name.
fn rename_cached_repository<'a>(remote: &Remote<'a>) -> Remote<'a> {
    remote.wait_until_converged(EAST_1);
    remote.wait_for_refs(FAR_1);
    let renamed = remote.cluster.open_remote(&format!("{}-renamed", remote.name));
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    renamed
}

fn post_until_answered(remote: &Remote, suffix: &str, request: &Value) -> Response {
    let mut response = None;
    wait_until("the request is not refused", || {
        !response.insert(remote.call_api(FAR_1, "POST", suffix, request)).is_refused()
    });
    response.unwrap()
}

#[test]
fn collection_keeps_the_history_of_the_earlier_owner() {
    let cluster = TestCluster::start_private(LAGGING_CLUSTER);
    let remote = cluster.create_remote();
    let first_oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&first_oid), "2"));
    let renamed = rename_cached_repository(&remote);
    post_until_answered(&remote, "/gc", &json!({"retention_seconds": 0})).expect_status(404);
    renamed.wait_until_converged(EAST_1);
    assert_contains(
        &renamed.send_get(EAST_1, &format!("/history/{MAIN}")).expect_status(200).text,
        &first_oid,
    );
}

#[test]
fn commit_stores_no_object_in_the_earlier_owner() {
    let cluster = TestCluster::start_private(LAGGING_CLUSTER);
    let remote = cluster.create_remote();
    let renamed = rename_cached_repository(&remote);
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    let response = post_until_answered(&remote, "/commits", &build_file_commit(MAIN, None, "secret"));
    let tree = response.expect_json(201)["tree"].take();
    let suffix = format!("/files/file?revision={}", tree.as_str().unwrap());
    wait_until("the far node answers", || {
        renamed.try_get(FAR_1, &suffix).map(|response| response.expect_status(404)).is_some()
    });
}

#[test]
fn isolated_node_answers_nothing_from_the_earlier_owner() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8"]);
    let remote = cluster.create_remote();
    remote.wait_for_refs(FAR_1);
    cluster.partition_nodes(&[FAR_1]).unwrap();
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    remote.call_api(EAST_1, "PUT", "", &json!({"object_format": "sha256"})).expect_status(201);
    for suffix in [&format!("/{MAIN}?wait_seconds=1&known_oid={}", "1".repeat(64)), "/unclonable-refs"] {
        assert_eq!(remote.send_get(FAR_1, suffix).expect_error(503), "no_quorum");
    }
}
