//! The JSON routes for files, commits, ref history, long polls, renames and listings.

use serde_json::{Value, json};

use crate::harness::*;

fn build_commit_request(old_oid: Option<&str>, changes: Value) -> Value {
    let author = json!({"name": "Agent", "email": "agent@example.com"});
    json!({"ref": MAIN, "old_oid": old_oid, "message": "Change", "author": author, "changes": changes})
}

fn get_oid(response: Response, expected_status: u16) -> String {
    response.expect_json(expected_status)["oid"].as_str().unwrap().into()
}

#[test]
fn reads_commits_trees_and_files() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let large_content = "0123456789".repeat(100_000);
    std::fs::create_dir(local.get_path().join("a b")).unwrap();
    let first_oid = local.commit_file("a b/file", "1");
    let second_oid = local.commit_file("a b/file", &large_content);
    local.run_git(&["tag", "-m", "First", "v1", &first_oid]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "v1"]);

    let commit = remote.send_get(FAR_1, "/commits/HEAD").expect_json(200);
    assert_eq!((&commit["oid"], &commit["parents"]), (&json!(second_oid), &json!([first_oid])));
    assert_eq!(commit["tree"], local.resolve_revision("main^{tree}"));
    assert_eq!(get_oid(remote.send_get(WEST_1, "/commits/refs/tags/v1"), 200), first_oid);
    let entry =
        json!({"name": "a b", "mode": "040000", "type": "tree", "oid": local.resolve_revision("main:a b")});
    assert_eq!(remote.send_get(WEST_1, "/trees").expect_json(200)["entries"], json!([entry]));
    let file = remote.send_get(WEST_2, "/files/a%20b/file").expect_status(200);
    assert!(file.text == large_content);
    assert_eq!(file.headers["ETag"], format!("\"{}\"", local.resolve_revision("main:a b/file")));
    assert_eq!(remote.send_get(FAR_1, &format!("/files/a%20b/file?revision={first_oid}")).text, "1");

    let cases = [
        ("/files/absent", 404, "path_not_found"),
        ("/files/a%20b", 422, "invalid_request"),
        ("/trees/a%20b/file", 422, "invalid_request"),
        ("/trees?revision=refs/heads/absent", 404, "ref_not_found"),
        ("/refs?prefx=refs/tags/", 422, "invalid_request"),
        ("/refs?prefix", 422, "invalid_request"),
        (&format!("/{MAIN}?known_oid={first_oid}"), 422, "invalid_request"),
        ("/commits/main~1", 422, "invalid_request"),
        (&format!("/commits/{}", "1".repeat(40)), 404, "object_not_found"),
    ];
    for (suffix, status, code) in cases {
        assert_eq!(remote.send_get(EAST_2, suffix).expect_error(status), code, "suffix={suffix}");
    }
}

#[test]
fn creates_commits_from_file_changes() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let changes = json!([
        {"path": "bin/run", "content": "1", "mode": "100755"},
        {"path": "data", "content_base64": "AP8="},
        {"path": "old/file", "content": "old".repeat(100_000)},
    ]);
    let first_oid =
        get_oid(remote.call_api(FAR_1, "POST", "/commits", &build_commit_request(None, changes)), 201);
    let changes = json!([{"path": "bin/run", "content": "2"}, {"path": "old", "delete": true}]);
    let request = build_commit_request(Some(&first_oid), changes);
    let second_oid = get_oid(remote.call_api(WEST_1, "POST", "/commits", &request), 201);
    assert_eq!(remote.call_api(EAST_1, "POST", "/commits", &request).expect_error(409), "stale_ref");

    let scoped_remote = remote.issue_token(&["refs/heads/agents/1/*"], 3600);
    let mut request = build_commit_request(None, json!([]));
    scoped_remote.call_api(EAST_1, "POST", "/commits", &request).expect_error(403);
    (request["ref"], request["parent_oid"]) = (json!("refs/heads/agents/1/work"), json!(second_oid));
    scoped_remote.call_api(EAST_1, "POST", "/commits", &request).expect_status(201);
    for change in [
        json!({"path": ".git/config", "content": ""}),
        json!({"path": "absent", "delete": true}),
        json!({"path": "data"}),
        json!({"path": "data", "content_base64": "!"}),
    ] {
        let request = build_commit_request(Some(&second_oid), json!([change]));
        remote.call_api(EAST_1, "POST", "/commits", &request).expect_error(422);
    }

    let clone = GitRepository::clone_remote(&[&remote.get_url(EAST_2)]);
    clone.check_objects();
    assert_eq!(clone.resolve_revision("origin/agents/1/work~1"), second_oid);
    let files = clone.run_git(&["ls-tree", "-r", "--format=%(objectmode) %(path)", "main"]);
    assert_eq!(files, "100755 bin/run\n100644 data");
    assert_eq!(std::fs::read(clone.get_path().join("data")).unwrap(), [0, 0xff]);
}

#[test]
fn retry_with_an_idempotency_key_returns_the_first_commit() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let create_commit = |old_oid: Option<&str>, content: &str| {
        let request = build_commit_request(old_oid, json!([{"path": "file", "content": content}]));
        get_oid(remote.call_api(EAST_1, "POST", "/commits", &request), 201)
    };
    let base_oid = create_commit(None, "base");
    let mut request = build_commit_request(Some(&base_oid), json!([{"path": "file", "content": "1"}]));
    request["idempotency_key"] = json!("key-1");
    let oid = get_oid(remote.call_api(EAST_1, "POST", "/commits", &request), 201);
    remote.wait_until_converged(EAST_1);
    let mut later_oid = create_commit(Some(&oid), "2");
    // These evict the receipt of the first request, whose retry then searches the history.
    for index in 0..32 {
        let mut later_request = build_commit_request(Some(&later_oid), json!([]));
        later_request["idempotency_key"] = json!(format!("later-{index}"));
        later_oid = get_oid(remote.call_api(EAST_1, "POST", "/commits", &later_request), 201);
    }
    // In another second, the retry builds a commit with another oid.
    std::thread::sleep(std::time::Duration::from_secs(1));
    for node_name in NODES {
        assert_eq!(get_oid(remote.call_api(node_name, "POST", "/commits", &request), 200), oid);
    }
    for (field, value) in [("idempotency_key", json!("key-2")), ("changes", json!([]))] {
        let mut other_request = request.clone();
        other_request[field] = value;
        assert_eq!(
            remote.call_api(WEST_1, "POST", "/commits", &other_request).expect_error(409),
            "stale_ref"
        );
    }

    let mut replacement = build_commit_request(Some(&later_oid), json!([]));
    replacement["parent_oid"] = json!(base_oid);
    let replacement_oid = get_oid(remote.call_api(EAST_1, "POST", "/commits", &replacement), 201);
    assert_eq!(get_oid(remote.call_api(WEST_2, "POST", "/commits", &request), 200), oid);
    remote.assert_refs(&[(MAIN, &replacement_oid)]);
}

#[test]
fn commits_a_keyed_request_once_although_the_ref_returns_to_old_oid() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let base_oid =
        get_oid(remote.call_api(EAST_1, "POST", "/commits", &build_commit_request(None, json!([]))), 201);
    for (name, old_oid) in [(MAIN, Some(&*base_oid)), ("refs/heads/topic", None)] {
        let mut request = build_commit_request(old_oid, json!([{"path": "file", "content": "1"}]));
        (request["ref"], request["idempotency_key"]) = (json!(name), json!("key-1"));
        // Each duplicate that creates a commit resets the ref at once, while the others are in flight.
        let send_duplicate = |node_name| {
            let response = remote.call_api(node_name, "POST", "/commits", &request);
            let status = if response.status == 201 { 201 } else { 200 };
            let oid = get_oid(response, status);
            if status == 201 {
                remote.update_refs(node_name, &[(name, Some(&oid), old_oid)]).expect_status(200);
            }
            (status, oid)
        };
        let mut answers = std::thread::scope(|scope| {
            let threads = NODES.map(|node_name| scope.spawn(move || send_duplicate(node_name)));
            Vec::from(threads.map(|thread| thread.join().unwrap()))
        });
        answers.extend(NODES.map(send_duplicate));
        assert_eq!(answers.iter().filter(|(status, _)| *status == 201).count(), 1, "{answers:?}");
        assert!(answers.iter().all(|(_, oid)| *oid == answers[0].1), "{answers:?}");
        remote.assert_refs(&[(MAIN, &base_oid)]);
    }
}

#[test]
fn rejects_a_keyed_commit_in_a_repository_at_its_size_limit() {
    let cluster = TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]);
    let remote = cluster.create_remote();
    let create_commit = |request: &Value| remote.call_api(EAST_1, "POST", "/commits", request);
    let oid = get_oid(create_commit(&build_commit_request(None, json!([]))), 201);
    let mut names = (0..).map(|index| format!("refs/heads/{index}/"));
    // Ever smaller transactions fill the repository, until less than one short ref fits.
    for (ref_count, suffix_length) in [(500, 1000), (20, 1000), (1, 1000), (1, 1)] {
        let response = loop {
            let names: Vec<_> = names
                .by_ref()
                .take(ref_count)
                .map(|name| name + &("x".repeat(198) + "/x").repeat(5)[..suffix_length])
                .collect();
            let updates: Vec<_> = names.iter().map(|name| (&**name, None, Some(&*oid))).collect();
            let response = remote.update_refs(EAST_1, &updates);
            if response.status != 200 {
                break response;
            }
        };
        assert_eq!(response.expect_error(422), "limit_exceeded");
    }

    let mut request = build_commit_request(Some(&oid), json!([]));
    request["idempotency_key"] = json!("key-1");
    assert_eq!(create_commit(&request).expect_error(422), "limit_exceeded");
    // Without a key, the update adds nothing.
    create_commit(&build_commit_request(Some(&oid), json!([]))).expect_status(201);
}

#[test]
fn waits_for_a_change_and_lists_the_history() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let first_oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let wait_for_main =
        |seconds| remote.send_get(WEST_1, &format!("/{MAIN}?known_oid={first_oid}&wait_seconds={seconds}"));
    assert_eq!(get_oid(wait_for_main(1), 200), first_oid);
    wait_for_main(301).expect_error(422);
    let second_oid = local.commit_file("file", "2");
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| get_oid(wait_for_main(300), 200));
        local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
        assert_eq!(waiter.join().unwrap(), second_oid);
    });

    let history = remote.send_get(EAST_1, &format!("/history/{MAIN}")).expect_json(200);
    let changes = history["changes"].as_array().unwrap().iter();
    let changes: Value = changes.map(|change| json!([change["old_oid"], change["new_oid"]])).collect();
    assert_eq!(changes, json!([[first_oid, second_oid], [null, first_oid]]));
}

#[test]
fn undoes_a_forced_update_and_a_deletion_after_a_collection() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (url, branch) = (remote.get_url(EAST_1), "refs/heads/work");
    local.commit_file("file", "1");
    local.run_git(&["push", &url, "main"]);
    let oid = local.commit_file("file", "2");
    local.run_git(&["push", &url, "main:work"]);
    for refspec in ["+main~1:work", ":work"] {
        remote.wait_until_converged(EAST_1);
        local.run_git(&["push", &url, refspec]);
        for node_name in NODES {
            remote.call_api(node_name, "POST", "/gc", &Value::Null).expect_status(200);
        }
        let history = remote.send_get(WEST_1, &format!("/history/{branch}")).expect_json(200);
        let [old_oid, new_oid] = ["old_oid", "new_oid"].map(|field| history["changes"][0][field].as_str());
        remote.update_refs(FAR_1, &[(branch, new_oid, old_oid)]).expect_status(200);
        let clone = GitRepository::clone_remote(&["--branch=work", &remote.get_url(WEST_2)]);
        assert_eq!(clone.resolve_revision("HEAD"), oid, "refspec={refspec}");
    }
}

#[test]
fn renames_and_lists_repositories() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.open_remote("listed/a"), GitRepository::create_empty());
    for name in ["listed/a", "listed/b", "listed/c", "listed-too/a"] {
        cluster.open_remote(name).call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    }
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let scoped_remote = remote.issue_token(&[], 3600);
    remote.call_api(WEST_1, "POST", "/rename", &json!({"name": "listed/b"})).expect_error(409);
    remote.call_api(WEST_1, "POST", "/rename", &json!({"name": "listed/d"})).expect_status(200);
    cluster.open_remote("listed/d").assert_refs(&[(MAIN, &oid)]);
    assert_eq!(remote.send_get(FAR_1, "/refs").expect_error(404), "repository_not_found");

    let (mut names, mut query) = (Vec::new(), Some(String::new()));
    while let Some(suffix) = query {
        let page = cluster.call_api(FAR_1, "GET", &format!("repos/listed?limit=2{suffix}"), &Value::Null);
        let page = page.expect_json(200);
        names.extend(page["repositories"].as_array().unwrap().clone());
        query = page["next_start_after"].as_str().map(|name| format!("&start_after={name}"));
    }
    assert_eq!(names, ["listed/b", "listed/c", "listed/d"]);

    // A token of the earlier repository is invalid for the new owner of the name.
    remote.call_api(EAST_2, "PUT", "", &Value::Null).expect_status(201);
    let new_remote = remote.issue_token(&[], 3600);
    for node_name in NODES {
        new_remote.send_get(node_name, "/refs").expect_status(200);
        scoped_remote.send_get(node_name, "/refs").expect_error(403);
    }
}

#[test]
fn rejects_a_transaction_with_a_missing_field() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (oid, branch) = (local.commit_file("file", "1"), "refs/heads/branch");
    local.run_git(&["push", &remote.get_url(EAST_1), "main:branch"]);
    let request = json!({"updates": [{"name": branch, "old_oid": oid}]});
    let response = remote.call_api(EAST_1, "POST", "/ref-transactions", &request).expect_status(422);
    assert_contains(&response.text, "new_oid");
    remote.assert_refs(&[(branch, &oid)]);
}

#[test]
fn serves_no_object_of_a_repository_whose_deletion_it_missed() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "content");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let reader = remote.issue_token(&[], 3600);
    let send_fetch = |version: &str, body: String| {
        reader
            .send_git_request(WEST_2, "git-upload-pack", &[("Git-Protocol", version)], body.as_bytes())
            .unwrap()
    };
    let read_by_oid = || {
        let responses = [
            reader.send_get(WEST_2, &format!("/commits/{oid}")),
            reader.send_get(WEST_2, &format!("/trees?revision={oid}")),
            reader.send_get(WEST_2, &format!("/files/file?revision={oid}")),
            send_fetch("version=0", format!("0032want {oid}\n00000009done\n")),
            send_fetch("version=2", format!("0012command=fetch\n00010032want {oid}\n0009done\n0000")),
        ];
        responses.map(|response| response.status)
    };
    assert_eq!(read_by_oid(), [200; 5]);

    cluster.partition_nodes(&[WEST_2]).unwrap();
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    assert_eq!(read_by_oid(), [503; 5]);
    cluster.heal_partition().unwrap();
    wait_until("the node reports the deletion", || {
        let statuses = read_by_oid();
        assert!(!statuses.contains(&200), "statuses={statuses:?}");
        statuses == [404; 5]
    });
}
