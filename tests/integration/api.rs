//! The JSON API and the status routes.

use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn creates_deletes_and_recreates_a_repository() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.open_remote("tests/lifecycle"), GitRepository::create_empty());
    assert_eq!(remote.send_get(FAR_1, "").expect_error(404), "repository_not_found");
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    remote.call_api(WEST_1, "PUT", "", &Value::Null).expect_error(409);
    let description = remote.send_get(FAR_1, "").expect_json(200);
    assert_eq!(
        (&description["name"], &description["default_branch"]),
        (&json!("tests/lifecycle"), &json!("main"))
    );
    let replicas = description["replicas"].as_array().unwrap();
    assert!(replicas.len() == 5 && NODES.iter().all(|name| replicas.contains(&json!(name))), "{description}");

    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_2), "main"]);
    remote.assert_refs(&[(MAIN, &oid)]);
    remote.call_api(WEST_2, "DELETE", "", &Value::Null).expect_status(204);
    for node_name in NODES {
        assert_eq!(remote.send_get(node_name, "/refs/heads/main").expect_error(404), "repository_not_found");
    }
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_error(404);

    remote.call_api(FAR_1, "PUT", "", &Value::Null).expect_status(201);
    remote.assert_refs(&[]);
    remote.update_refs(EAST_2, &[(MAIN, None, Some(&oid))]).expect_error(422);
}

#[test]
fn reads_and_lists_refs_with_special_characters() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (oid, name) = (local.commit_file("file", "1"), "refs/heads/a/%41#+\"é");
    local.run_git(&["push", &remote.get_url(EAST_1), "main", &format!("main:{name}"), "main:refs/heads/ab"]);
    let entry = json!({"name": name, "oid": oid});
    assert_eq!(remote.send_get(WEST_1, "/refs/heads/a/%2541%23+%22%C3%A9").expect_json(200), entry);
    assert_eq!(
        remote.send_get(FAR_1, "/refs?prefix=refs/heads/a/").expect_json(200),
        json!({"refs": [entry]})
    );
    assert_eq!(
        remote.send_get(FAR_1, "/refs?prefix=refs%2Fheads%2Fa").expect_json(200)["refs"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    assert_eq!(remote.read_ref(EAST_2, "refs/heads/a"), None);
}

#[test]
fn applies_ref_transactions_atomically() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let [first_oid, second_oid] = ["1", "2"].map(|content| local.commit_file("file", content));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let (first, second) = (Some(&*first_oid), Some(&*second_oid));
    let (branch, unknown_oid) = ("refs/heads/branch", "1".repeat(40));
    remote.update_refs(FAR_1, &[(MAIN, second, first), (branch, None, second)]).expect_status(200);

    let valid_update = (MAIN, first, second);
    assert_eq!(
        remote.update_refs(WEST_1, &[valid_update, (branch, first, None)]).expect_error(409),
        "stale_ref"
    );
    let cases = [
        (("refs/heads/branch/child", None, first), 409),
        (("refs/heads/a..b", None, first), 422),
        (("refs/heads/new", None, Some(&*unknown_oid)), 422),
    ];
    for (update, expected_status) in cases {
        remote.update_refs(WEST_1, &[valid_update, update]).expect_error(expected_status);
    }
    remote.call_api(WEST_1, "POST", "/ref-transactions", &json!({"updates": 1})).expect_error(422);
    remote.assert_refs(&[(MAIN, &first_oid), (branch, &second_oid)]);

    remote.update_refs(EAST_2, &[valid_update, (branch, second, None)]).expect_status(200);
    remote.assert_refs(&[(MAIN, &second_oid)]);
}

#[test]
fn replicas_converge_to_one_digest() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut digests = Vec::new();
    for content in ["1", "2"] {
        local.commit_file("file", content);
        local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
        digests.push(remote.wait_until_converged(WEST_1));
    }
    assert_ne!(digests[0], digests[1]);
}

#[test]
fn collects_only_unreachable_objects() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let main_oid = local.commit_file("file", "1");
    local.commit_file("garbage", "2");
    local.run_git(&["push", &remote.get_url(EAST_1), "main~1:refs/heads/main", "main:refs/heads/garbage"]);
    local.run_git(&["push", &remote.get_url(EAST_1), ":garbage"]);
    local.run_git(&["reset", "--hard", &main_oid]);
    let collect_objects =
        |body| remote.call_api(EAST_1, "POST", "/gc", &body).expect_json(200)["removed_object_count"].clone();
    assert_eq!(collect_objects(Value::Null), 0);
    assert_eq!(collect_objects(json!({"retention_seconds": 0})), 3);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

#[test]
fn serves_status_routes_without_a_token() {
    let cluster = TestCluster::get_shared();
    let send_get = |path| cluster.send_request(FAR_1, "GET", path, &[], &[]).unwrap();
    send_get("/healthz").expect_status(200);
    send_get("/readyz").expect_status(200);
    assert_contains(&send_get("/metrics").expect_status(200).text, "# TYPE ");
}

#[test]
fn rejects_an_array_as_the_body() {
    let cluster = TestCluster::get_shared();
    let response = cluster.create_remote().call_api(EAST_1, "PATCH", "", &json!([1]));
    assert_eq!(response.expect_error(422), "invalid_request");
}

#[test]
fn rejects_an_invalid_mode_of_a_deletion() {
    let cluster = TestCluster::get_shared();
    let (remote, mut request) = (cluster.create_remote(), build_file_commit(MAIN, None, "1"));
    request["old_oid"] = remote.create_commit(EAST_1, &request).into();
    request["changes"] = json!([{"path": request["changes"][0]["path"], "delete": true, "mode": "zz"}]);
    assert_contains(
        &remote.call_api(EAST_1, "POST", "/commits", &request).expect_status(422).text,
        "expected mode",
    );
}

#[test]
fn accepts_each_mode_of_a_tree_listing_in_a_deletion() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    for (mode, write_status) in
        [("100644", 201), ("100755", 201), ("120000", 201), ("040000", 422), ("40000", 422), ("160000", 422)]
    {
        let mut request = build_file_commit(&format!("refs/heads/{mode}"), None, "1");
        request["changes"] = json!([{"path": "directory/file", "content": "1"}]);
        request["old_oid"] = remote.create_commit(EAST_1, &request).into();
        request["changes"] = json!([{"path": "directory", "delete": true, "mode": mode}]);
        request["old_oid"] = remote.create_commit(EAST_1, &request).into();
        request["changes"] = json!([{"path": "file", "content": "1", "mode": mode}]);
        remote.call_api(EAST_1, "POST", "/commits", &request).expect_status(write_status);
    }
}

#[test]
fn rejects_an_array_as_a_nested_object() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let mut responses = Vec::new();
    for (field, array) in [
        ("author", json!(["A", "a@example.com"])),
        ("committer", json!(["A", "a@example.com"])),
        ("changes", json!([["file", "1", null, false, null]])),
    ] {
        let mut request = build_file_commit(&format!("refs/heads/{field}"), None, "1");
        request[field] = array;
        responses.push(remote.call_api(EAST_1, "POST", "/commits", &request));
    }
    let mut request = build_file_commit(MAIN, None, "1");
    request["committer"] = json!(null);
    let request = json!({"updates": [["refs/heads/a", null, remote.create_commit(EAST_1, &request)]]});
    responses.push(remote.call_api(EAST_1, "POST", "/ref-transactions", &request));
    let request = json!({"revocations": [["1".repeat(32), 1]]});
    responses.push(cluster.call_api(EAST_1, "POST", "tokens/revoke", &request));
    assert_eq!(responses.iter().map(|response| response.status).collect::<Vec<_>>(), [422; 5]);
    responses.iter().for_each(|response| assert_contains(&response.text, "expected an object"));
}

#[test]
fn describes_one_size_limit_per_settings_version() {
    let cluster = TestCluster::get_shared();
    let (remote, limits) = (cluster.create_remote(), std::sync::Mutex::new(std::collections::HashMap::new()));
    let is_finished = std::sync::atomic::AtomicBool::new(false);
    let read_descriptions = |node_name| {
        while !is_finished.load(std::sync::atomic::Ordering::Relaxed) {
            let response = remote.send_get(node_name, "");
            if response.status == 200 {
                let mut description = response.expect_json(200);
                let [version, limit] =
                    ["settings_version", "max_stored_size"].map(|field| description[field].take());
                assert_eq!(*limits.lock().unwrap().entry(version).or_insert(limit.clone()), limit);
            }
        }
    };
    std::thread::scope(|scope| {
        for node_name in [EAST_1, EAST_2, WEST_1, WEST_2] {
            scope.spawn(move || read_descriptions(node_name));
        }
        let writer = scope.spawn(|| {
            for limit in 1..=200 {
                remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": limit}));
            }
        });
        let result = writer.join();
        is_finished.store(true, std::sync::atomic::Ordering::Relaxed);
        result.unwrap();
    });
}
