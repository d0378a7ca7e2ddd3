//! Duplicates of keyed ref writes whose repository has lost its name.

use serde_json::{Value, json};

use crate::harness::*;
use crate::idempotency::send_keyed;

const BRANCH: &str = "refs/heads/work";

#[test]
fn duplicate_gets_the_first_result_after_a_rename_or_a_deletion() {
    let cluster = TestCluster::get_shared();
    for is_rename in [true, false] {
        let remote = cluster.create_remote();
        let base = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
        let source = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&base), "source"));
        let transaction = json!({"updates": [{"name": BRANCH, "old_oid": null, "new_oid": base}]});
        let requests = [
            ("/commits", build_file_commit("refs/heads/other", None, "file")),
            ("/ref-transactions", transaction),
            ("/merges", json!({"target": BRANCH, "source_oid": source})),
        ];
        let send_requests = |node_name| {
            requests.each_ref().map(|(suffix, body)| {
                let response = send_keyed(&remote, node_name, "key", "POST", suffix, body);
                assert!(response.status < 300, "suffix={suffix}, text={}", response.text);
                serde_json::from_str::<Value>(&response.text).unwrap()
            })
        };
        let expected = send_requests(EAST_1);
        // These evict the receipts of the transaction and the merge into the archive.
        let next_source = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&source), "next"));
        let merge = json!({"target": BRANCH, "source_oid": next_source});
        send_keyed(&remote, EAST_1, "key", "POST", "/merges", &merge).expect_status(201);
        let rewrite = json!({"updates": [{"name": BRANCH, "old_oid": next_source, "new_oid": next_source}]});
        for index in 0..33 {
            send_keyed(&remote, EAST_1, &index.to_string(), "POST", "/ref-transactions", &rewrite)
                .expect_status(200);
        }
        let new_name = json!({"name": format!("{}-renamed", remote.name)});
        match is_rename {
            true => remote.call_api(EAST_1, "POST", "/rename", &new_name).expect_status(200),
            false => remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204),
        };
        let send_new_request = || send_keyed(&remote, WEST_1, "new-key", "POST", "/commits", &requests[0].1);
        assert_eq!(send_requests(FAR_1), expected);
        send_new_request().expect_status(404);
        remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
        for node_name in [EAST_1, WEST_1] {
            assert_eq!(send_requests(node_name), expected);
        }
        assert!(remote.list_refs(WEST_1).is_empty());
        send_new_request().expect_status(201);
    }
}

#[test]
fn purged_owner_blocks_no_keyed_write() {
    let cluster = TestCluster::get_shared();
    let (remote, commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "file"));
    let send_commit = |key| send_keyed(&remote, WEST_1, key, "POST", "/commits", &commit);
    send_commit("key").expect_status(201);
    wait_until("the purge succeeds", || {
        remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).status < 500
    });
    send_commit("new-key").expect_status(404);
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    send_commit("new-key").expect_status(201);
}
