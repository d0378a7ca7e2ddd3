//! The status of a response matches the effect of its request.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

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
fn one_clock_expires_no_receipt() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8"]);
    let node = PreloadedNode::replace_process(&cluster, WEST_1);
    let (remote, name) = (cluster.create_remote(), "refs/heads/work");
    let request = build_keyed_request(name, None, "first");
    let first_oid = remote.create_commit(EAST_1, &request);
    remote.wait_until_converged(EAST_1);
    let agent = remote.issue_token(&[name], 100 * 3600);
    node.set_clock_offset(25 * 3600);
    let second_oid = agent.create_commit(WEST_1, &build_keyed_request(name, Some(&first_oid), "second"));
    remote.update_refs(EAST_1, &[(name, Some(&second_oid), None)]).expect_status(200);
    assert_eq!(remote.call_api(EAST_1, "POST", "/commits", &request).expect_json(200)["oid"], first_oid);
}

#[test]
fn keyed_commits_to_one_ref_use_a_bounded_size() {
    // The scope has room for the receipts of one ref, but not for one register per commit.
    let arguments =
        ["--set=group_count=8", "--set=limits.max_refs_size=8MiB", "--set=limits.max_scope_percent=1"];
    let cluster = TestCluster::start_private(&arguments);
    let remote = cluster.create_remote();
    let prefix = format!("refs/heads/{}", vec!["a".repeat(200); 4].join("/"));
    let (agent, name, mut oid) =
        (remote.issue_token(&[&format!("{prefix}/*")], 3600), format!("{prefix}/work"), None);
    for index in 0..150 {
        oid = Some(
            agent.create_commit(EAST_1, &build_keyed_request(&name, oid.as_deref(), &index.to_string())),
        );
    }
}

#[test]
fn names_the_cause_of_a_failed_commit() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let mut request = build_file_commit(MAIN, None, "1");
    request["changes"][0]["path"] = json!("directory/file");
    let oid = remote.create_commit(EAST_1, &request);
    let post_commit = |request: &Value| remote.call_api(WEST_1, "POST", "/commits", request);
    let (unknown_oid, mut request) = ("1".repeat(40), build_file_commit(MAIN, Some(&oid), "2"));
    assert_eq!(post_commit(&build_file_commit(MAIN, Some(&unknown_oid), "2")).expect_error(409), "stale_ref");
    request["parent_oid"] = json!(unknown_oid);
    assert_eq!(post_commit(&request).expect_error(422), "missing_object");
    request["parent_oid"] = json!(oid);
    for (path, expected_status) in [("directory/absent", 422), ("directory/file", 201)] {
        request["changes"] = json!([{"path": "directory", "delete": true}, {"path": path, "delete": true}]);
        post_commit(&request).expect_status(expected_status);
    }
    assert_eq!(remote.send_get(WEST_1, "/trees").expect_json(200)["entries"], json!([]));
}

#[test]
fn namespace_token_leaves_room_for_narrower_scopes() {
    let cluster = TestCluster::start_private(&["--set=group_count=8", "--set=limits.max_refs_size=8MiB"]);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let (filler, directory) =
        (remote.issue_token(&["refs/heads/*"], 3600), vec!["a".repeat(200); 4].join("/"));
    let (mut batch_length, mut index) = (2048, 0);
    while batch_length > 0 {
        let names: Vec<_> =
            (index..index + batch_length).map(|index| format!("refs/heads/{directory}/{index}")).collect();
        let updates: Vec<_> = names.iter().map(|name| (&**name, None, Some(&*oid))).collect();
        match filler.update_refs(EAST_1, &updates) {
            response if response.status == 200 => index += batch_length,
            response if response.is_refused() => {}
            response => {
                assert_eq!(response.expect_error(422), "limit_exceeded");
                batch_length /= 2;
            }
        }
    }
    let agent = remote.issue_token(&["refs/heads/agent/*"], 3600);
    agent.create_commit(EAST_1, &build_keyed_request(&format!("refs/heads/agent/{directory}"), None, "key"));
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

/// Sends a write through a node without a replica, and kills its coordinator after `delay`. With round trips of
/// 200 ms, the caller chooses a delay that ends in the Accept. The expected result does not depend on that.
fn write_through_stopping_coordinator(delay: Duration, check_write: impl Fn(&Remote, &str, &str)) {
    let cluster =
        TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--near-rtt=200ms", "--far-rtt=200ms"]);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(WEST_1, &build_file_commit(MAIN, None, "1"));
    let replicas = remote.send_get(WEST_1, "").expect_json(200)["replicas"].take();
    let (coordinators, proxies): (Vec<&str>, Vec<&str>) = [EAST_1, EAST_2, "east-3"]
        .into_iter()
        .partition(|name| replicas.as_array().unwrap().contains(&json!(name)));
    remote.wait_until_converged(proxies[0]);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(delay);
            cluster.kill_nodes(&coordinators);
        });
        check_write(&remote, proxies[0], &oid);
    });
}

#[test]
fn counts_only_the_refs_of_a_settled_large_transaction() {
    write_through_stopping_coordinator(Duration::from_millis(1150), |remote, proxy, oid| {
        let names: Vec<_> = (0..300).map(|index| format!("refs/tags/{index:0200}")).collect();
        let updates: Vec<_> = names.iter().map(|name| (&**name, None, Some(oid))).collect();
        let response = remote.update_refs(proxy, &updates);
        // A lock that the coordinator has left delays the next one.
        if !response.is_refused() {
            assert_eq!(response.expect_json(200)["updated_ref_count"], names.len());
        }
    });
}

#[test]
fn acknowledges_a_settled_commit() {
    write_through_stopping_coordinator(Duration::from_millis(550), |remote, proxy, _| {
        let request = build_file_commit("refs/heads/work", None, "2");
        let answer = remote.call_api(proxy, "POST", "/commits", &request).expect_json(201);
        let commit = remote.send_get(WEST_1, "/commits/refs/heads/work").expect_json(200);
        assert_eq!(answer, json!({"oid": commit["oid"], "tree": commit["tree"]}));
    });
}

#[test]
fn decodes_a_commit_by_its_encoding() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    std::fs::write(local.get_path().join("message"), b"Gr\xf6\xdfe\n").unwrap();
    local.run_git(&[
        "-c",
        "i18n.commitEncoding=ISO-8859-1",
        "commit",
        "--quiet",
        "--allow-empty",
        "--file",
        "message",
    ]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let commit = remote.send_get(WEST_1, "/commits/HEAD").expect_json(200);
    assert_eq!(commit["message"], "Gr\u{f6}\u{df}e\n");
    assert_eq!(
        (&commit["encoded_message"], &commit["encoding"]),
        (&json!("Gr%F6%DFe%0A"), &json!("ISO-8859-1"))
    );
    assert!(commit.get("encoded_author").is_none(), "{commit}");
}

#[test]
fn lists_a_repository_once_during_its_renames() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8", "--far-rtt", "100ms"]);
    cluster.call_api(EAST_1, "PUT", "repos/owner/0", &Value::Null).expect_status(201);
    let list_names = |node_name| {
        // The owner is percent-decoded like any other part of a path.
        let response = cluster.call_api(node_name, "GET", "repos/%6Fwner", &Value::Null);
        (!response.is_refused())
            .then(|| response.expect_json(200)["repositories"].as_array().unwrap().clone())
    };
    std::thread::scope(|scope| {
        let renames = scope.spawn(|| {
            for index in 0..30 {
                let (path, request) = (
                    format!("repos/owner/{}/rename", index % 10),
                    json!({"name": format!("owner/{}", (index + 1) % 10)}),
                );
                wait_until("the rename is not refused", || {
                    !cluster.call_api(EAST_1, "POST", &path, &request).is_refused()
                });
                list_names(WEST_1).inspect(|names| assert_eq!(*names, [request["name"].clone()]));
            }
        });
        let list_repeatedly = |node_name| loop {
            list_names(node_name).inspect(|names| assert_eq!(names.len(), 1, "{names:?}"));
            if renames.is_finished() {
                break;
            }
        };
        std::thread::scope(|scope| {
            [WEST_2, FAR_1].map(|node_name| drop(scope.spawn(move || list_repeatedly(node_name))))
        });
    });
}

#[test]
fn lists_beside_creations_under_temporary_names() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8", "--far-rtt", "200ms"]);
    let remote = cluster.create_remote();
    std::thread::scope(|scope| {
        let listing = scope.spawn(|| {
            let mut response = None;
            wait_until("the far node reaches a majority", || {
                !response
                    .insert(cluster.call_api(FAR_1, "GET", "repos?limit=1000", &Value::Null))
                    .text
                    .contains("no_quorum")
            });
            response.unwrap()
        });
        for index in (0..200).take_while(|_| !listing.is_finished()) {
            // Every second temporary name is the same.
            let temporary = cluster.open_remote(&format!("owner/new-{}", index % 2 * index));
            temporary.call_api(EAST_1, "PUT", "", &Value::Null);
            temporary.call_api(EAST_1, "POST", "/rename", &json!({"name": format!("owner/job-{index}")}));
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_contains(&listing.join().unwrap().expect_status(200).text, &remote.name);
    });
}

#[test]
fn ends_the_long_poll_of_a_closed_connection() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let build_request = |query: &str| {
        format!(
            "GET /api/v1/repos/{}/{MAIN}{query} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\r\n",
            remote.name, remote.token
        )
    };
    // A node cannot tell the end of a client's output from a closed connection.
    let exchange_bytes = |requests: &[String]| {
        let mut socket = cluster.connect_socket(WEST_1);
        requests.iter().for_each(|request| socket.write_all(request.as_bytes()).unwrap());
        socket.shutdown(Shutdown::Write).unwrap();
        std::io::read_to_string(socket).unwrap()
    };
    assert_eq!(exchange_bytes(&[build_request("?wait_seconds=300")]), "");
    assert_contains(&exchange_bytes(&[build_request("")]), "ref_not_found");

    // A request that arrives during a poll is served after it.
    let mut socket = cluster.connect_socket(WEST_1);
    socket.write_all(build_request("?wait_seconds=1").as_bytes()).unwrap();
    remote.wait_for_refs(WEST_1);
    socket.write_all(build_request("").replace("Host:", "Connection: close\r\nHost:").as_bytes()).unwrap();
    assert_eq!(std::io::read_to_string(socket).unwrap().matches("ref_not_found").count(), 2);
}
