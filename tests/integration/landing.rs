//! Landing through `refs/land/BRANCH` and `POST /merges`.

use serde_json::{Value, json};

use crate::harness::*;
use crate::rolling_upgrade::start_released_cluster;

/// Returns a remote with `main`, the same with a token that may only land on it, and a clone.
fn create_remotes(cluster: &TestCluster) -> (Remote<'_>, Remote<'_>, GitRepository) {
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("shared", "1\n2\n3\n4\n5\n");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let request = json!({"repository": remote.name, "land": [MAIN], "subject": "agent", "ttl_seconds": 3600});
    let response = cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(201);
    let agent =
        Remote { cluster, name: remote.name.clone(), token: response["token"].as_str().unwrap().into() };
    (remote, agent, local)
}

/// Commits one file on top of the local `main`.
fn commit_change(local: &GitRepository, path: &str, content: impl AsRef<[u8]>) -> String {
    local.run_git(&["checkout", "--detach", "main"]);
    local.commit_file(path, content)
}

/// Like [`commit_change`], and pushes the commit to a branch. Returns a request to squash it.
fn store_change(remote: &Remote<'_>, local: &GitRepository, path: &str, content: &str) -> Value {
    let oid = commit_change(local, path, content);
    local.run_git(&["push", &remote.get_url(EAST_1), &format!("{oid}:refs/heads/changes/{oid}")]);
    json!({"target": MAIN, "source_oid": oid, "method": "squash"})
}

fn add_fields(request: &Value, fields: Value) -> Value {
    request.as_object().unwrap().clone().into_iter().chain(fields.as_object().unwrap().clone()).collect()
}

/// Repeats `request` until it has a final outcome, as a client does. On a loaded machine, a replica can seem to have failed.
fn post_merge(remote: &Remote<'_>, node_name: &str, request: &Value) -> Response {
    let mut response = None;
    wait_until("the merge has a final outcome", || {
        response.insert(remote.call_api(node_name, "POST", "/merges", request)).status < 500
    });
    response.unwrap()
}

/// Returns the oid of a landing, which has status 200 if a second attempt has answered.
fn land_request(remote: &Remote<'_>, node_name: &str, request: &Value) -> String {
    let response = post_merge(remote, node_name, request);
    let expected_status = response.status.min(201);
    response.expect_json(expected_status)["oid"].as_str().unwrap().into()
}

/// Like [`post_merge`]. Returns whether the push has succeeded, and its output.
fn push_change(local: &GitRepository, url: &str, arguments: &[&str]) -> (bool, String) {
    let mut result = (false, String::new());
    wait_until("the push has a final outcome", || {
        let output = local.create_command(&["push", url]).args(arguments).output().unwrap();
        result = (output.status.success(), String::from_utf8(output.stderr).unwrap());
        !["outcome unknown", "no quorum", "overloaded"].iter().any(|cause| result.1.contains(cause))
    });
    result
}

/// Returns the oid that the output of the push names.
fn land_commit(local: &GitRepository, url: &str, oid: &str, options: &[&str]) -> String {
    let (is_success, output) =
        push_change(local, url, &[&[&*format!("{oid}:refs/land/main")], options].concat());
    assert!(is_success && !output.contains("error"), "{output}");
    let oid = &output.split_once(&format!("remote: Landed on {MAIN} as ")).unwrap().1[..40];
    assert_contains(&output, &format!("..{}", &oid[..7]));
    oid.into()
}

#[test]
fn lands_pushes_by_each_method_and_rejects_only_a_conflict() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let [first_edit, last_edit, conflicting_edit] =
        ["one\n2\n3\n4\n5\n", "1\n2\n3\n4\nfive\n", "uno\n2\n3\n4\n5\n"]
            .map(|text| commit_change(&local, "shared", text));
    assert_eq!(land_commit(&local, &agent.get_url(EAST_1), &first_edit, &[]), first_edit);
    let rebased = land_commit(&local, &agent.get_url(FAR_1), &last_edit, &[]);
    remote.assert_refs(&[(MAIN, &rebased)]);

    local.run_git(&["checkout", &conflicting_edit]);
    let failures = [
        ("HEAD:refs/land/main", "merge conflict with refs/heads/main in \"shared\""),
        ("+HEAD:refs/heads/main", "cannot write refs/heads/main"),
        ("HEAD:refs/land/other", "cannot land on refs/heads/other"),
        ("HEAD:refs/land/main HEAD:refs/heads/other", "cannot update other refs"),
        ("HEAD:refs/land/main -o method=octopus", "method=\"octopus\", expected"),
        ("HEAD:refs/land/main -o message=Text", "a rebase keeps the messages"),
        ("HEAD:refs/land/main -o dry_run=true", "unknown push option \"dry_run=true\""),
    ];
    for (arguments, expected) in failures {
        let (is_success, output) =
            push_change(&local, &agent.get_url(WEST_1), &Vec::from_iter(arguments.split(' ')));
        assert!(!is_success && output.contains(expected), "{output}");
    }
    let large = commit_change(&local, "large", generate_random_bytes(1 << 20));
    land_commit(&local, &agent.get_url(FAR_1), &large, &["-o", "method=squash", "-o", "message=Squashed"]);
    let side = commit_change(&local, "side", "side");
    let merge = land_commit(
        &local,
        &remote.issue_token(&[MAIN], 3600).get_url(WEST_2),
        &side,
        &["-o", "method=merge"],
    );
    assert_eq!(land_commit(&local, &agent.get_url(EAST_2), &last_edit, &[]), rebased);
    remote.assert_refs(&[(MAIN, &merge)]);

    for node_name in NODES {
        let clone = GitRepository::clone_remote(&[&remote.get_url(node_name)]);
        clone.check_objects();
        assert_eq!(clone.run_git(&["show", "HEAD:shared"]).trim(), "one\n2\n3\n4\nfive");
        assert_eq!(clone.resolve_revision("HEAD^2"), side);
        assert_eq!(clone.resolve_revision("HEAD~2"), rebased);
        assert_eq!(clone.run_git(&["log", "-1", "--format=%s", "HEAD^"]).trim(), "Squashed");
    }
}

#[test]
fn stores_the_ref_for_a_token_that_may_write_it_unless_the_push_has_a_method() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    for (index, writer) in [&remote, &remote.issue_token(&["refs/*"], 3600)].into_iter().enumerate() {
        let (tip, url) = (remote.read_ref(EAST_1, MAIN).unwrap(), writer.get_url(WEST_1));
        let oid = commit_change(&local, &format!("file-{index}"), "text");
        let (is_success, output) = push_change(&local, &url, &["+HEAD:refs/land/main"]);
        assert!(is_success && output.contains("stored, not landed"), "{output}");
        // The advertisement hides the ref, so Git sends its creation again, whose old value does not match.
        let arguments = ["push", "--atomic", &url, "+HEAD:refs/land/main", "HEAD:refs/heads/other"];
        assert_contains(&expect_failure(&mut local.create_command(&arguments)), "stale ref");
        assert_eq!(remote.read_ref(EAST_1, "refs/heads/other"), None);
        remote.assert_refs(&[(MAIN, &tip), ("refs/land/main", &oid)]);
        land_commit(
            &local,
            &agent.get_url(WEST_1),
            &commit_change(&local, &format!("other-{index}"), "text"),
            &[],
        );
        // The stored ref hides neither its own value nor a commit that does not descend from it.
        land_commit(&local, &url, &oid, &["-o", "method=rebase"]);
        let last_oid = commit_change(&local, &format!("last-{index}"), "text");
        let tip = land_commit(&local, &url, &last_oid, &["-o", "method=rebase"]);
        remote.update_refs(EAST_1, &[("refs/land/main", Some(&oid), None)]).expect_status(200);
        remote.assert_refs(&[(MAIN, &tip)]);
    }
}

/// B920
#[test]
fn rejects_a_mirror_push_that_would_keep_a_stored_ref() {
    let cluster = TestCluster::get_shared();
    let (remote, _, local) = create_remotes(&cluster);
    let (oid, url) = (commit_change(&local, "file", "text"), remote.get_url(WEST_1));
    assert!(push_change(&local, &url, &["HEAD:refs/land/main"]).0);
    let (is_success, output) = push_change(&local, &url, &["--mirror"]);
    assert!(!is_success && output.contains("alias of refs/land/main,"), "{output}");
    remote.update_refs(EAST_1, &[("refs/land/main", Some(&oid), None)]).expect_status(200);
    let (is_success, output) = push_change(&local, &url, &["--mirror"]);
    assert!(is_success, "{output}");
}

/// B1204
#[test]
fn mirror_push_of_a_token_with_a_land_pattern_updates_the_other_refs() {
    let cluster = TestCluster::get_shared();
    let (remote, _, local) = create_remotes(&cluster);
    let oid = commit_change(&local, "file", "text");
    assert!(push_change(&local, &remote.get_url(WEST_1), &["HEAD:refs/land/main"]).0);
    let request = json!({"repository": remote.name, "write": ["refs/*"], "land": [MAIN], "ttl_seconds": 600});
    let response = cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(201);
    let token = response["token"].as_str().unwrap().into();
    let agent = Remote { cluster: &cluster, name: remote.name.clone(), token };
    local.run_git(&["branch", "--force", "main", &oid]);
    let (is_success, output) = push_change(&local, &agent.get_url(WEST_1), &["--mirror"]);
    assert!(!is_success && output.contains("alias of refs/land/main,"), "{output}");
    remote.assert_refs(&[(MAIN, &oid), ("refs/land/main", &oid)]);
}

#[test]
fn names_the_commits_that_a_rebase_skips() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    land_request(&agent, EAST_1, &store_change(&remote, &local, "other", "text"));
    let first = commit_change(&local, "file", "first");
    land_commit(&local, &agent.get_url(EAST_1), &first, &[]);
    // A repetition names none, so this change is new after each unknown outcome.
    let mut attempt_count = 0;
    wait_until("a push names the skipped commit", || {
        attempt_count += 1;
        local.commit_file("file", format!("attempt {attempt_count}"));
        let (is_success, output) = push_change(&local, &agent.get_url(EAST_1), &["HEAD:refs/land/main"]);
        assert!(is_success, "{output}");
        output.contains(&format!("Skipped {first}"))
    });
    let source = local.commit_file("next", "text");
    local.run_git(&["push", &remote.get_url(EAST_1), "HEAD:refs/heads/task"]);
    let request = json!({"target": MAIN, "source_oid": source, "dry_run": true});
    assert_eq!(post_merge(&agent, FAR_1, &request).expect_json(200)["skipped_oids"][0], first);
}

#[test]
fn treats_an_unkeyed_request_with_other_parameters_as_new() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let (request, base) = (store_change(&remote, &local, "file", "text"), local.resolve_revision("main"));
    let oid = land_request(&agent, EAST_1, &request);
    let stale_request = add_fields(&request, json!({"old_oid": "1".repeat(40)}));
    assert_eq!(post_merge(&agent, FAR_1, &stale_request).expect_error(409), "stale_ref");
    remote.update_refs(EAST_1, &[(MAIN, Some(&oid), Some(&base))]).expect_status(200);
    let request = add_fields(&request, json!({"message": "Again"}));
    let new_oid = land_request(&agent, WEST_1, &request);
    assert_ne!(new_oid, oid);
    assert_eq!(post_merge(&agent, FAR_1, &request).expect_json(200)["oid"], new_oid);
    assert_eq!(remote.read_ref(WEST_1, MAIN).unwrap(), new_oid);
}

#[test]
fn answers_each_field_of_a_merge_request() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let [request, conflicting_request] =
        ["first", "second"].map(|text| store_change(&remote, &local, "file", text));
    let base = local.resolve_revision("main");
    let dry_oid = post_merge(&agent, FAR_1, &add_fields(&request, json!({"dry_run": true}))).expect_json(200);
    assert_ne!(dry_oid["oid"], base);
    let failures = [
        (json!({"old_oid": "1".repeat(40)}), 409, "stale_ref"),
        (json!({"source_oid": "1".repeat(40)}), 422, "missing_object"),
        (json!({"source_oid": local.resolve_revision("main^{tree}")}), 422, "invalid_request"),
        (json!({"source_oid": "main"}), 422, "invalid_request"),
        (json!({"target": "main"}), 422, "invalid_request"),
        (json!({"target": "refs/heads/absent"}), 404, "ref_not_found"),
        (json!({"message": " "}), 422, "invalid_request"),
        (json!({"idempotency_key": ""}), 422, "invalid_request"),
    ];
    for (fields, status, expected) in failures {
        assert_eq!(post_merge(&remote, EAST_2, &add_fields(&request, fields)).expect_error(status), expected);
    }
    post_merge(&remote.issue_token(&[], 3600), EAST_2, &request).expect_error(403);
    assert_eq!(remote.read_ref(WEST_1, MAIN).unwrap(), base);

    let oid = land_request(&agent, WEST_2, &add_fields(&request, json!({"old_oid": base})));
    assert_eq!(remote.read_ref(FAR_1, MAIN).unwrap(), oid);
    for is_dry_run in [true, false] {
        let request = add_fields(&conflicting_request, json!({"dry_run": is_dry_run}));
        let error = &post_merge(&agent, FAR_1, &request).expect_json(409)["error"];
        assert_eq!((&error["code"], &error["paths"]), (&json!("merge_conflict"), &json!(["file"])));
    }
}

#[test]
fn answers_a_repetition_after_a_reset_and_the_collection_of_its_source() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let [request, other_request] = ["file", "other"].map(|path| store_change(&remote, &local, path, "text"));
    let (request, base) =
        (add_fields(&request, json!({"message": "Squashed"})), local.resolve_revision("main"));
    let requests =
        [request.clone(), add_fields(&request, json!({"idempotency_key": "key", "message": "Again"}))];
    let oids = requests.each_ref().map(|request| {
        let oid = land_request(&agent, EAST_1, request);
        remote.update_refs(EAST_1, &[(MAIN, Some(&oid), Some(&base))]).expect_status(200);
        oid
    });
    assert_ne!(oids[0], oids[1]);
    let kept_request = add_fields(&request, json!({"message": "Kept"}));
    let kept_oid = land_request(&agent, EAST_1, &kept_request);
    let (tip, source) =
        (land_request(&agent, EAST_1, &other_request), request["source_oid"].as_str().unwrap());
    let check_repetitions = || {
        let response = post_merge(&agent, FAR_1, &requests[0]);
        assert_contains(&response.text, &format!("has landed as {}", oids[0]));
        assert_eq!(response.expect_error(422), "invalid_request");
        for (request, oid) in [(&requests[1], &oids[1]), (&kept_request, &kept_oid)] {
            assert_eq!(post_merge(&agent, FAR_1, request).expect_json(200)["oid"], *oid);
        }
        assert_eq!(remote.read_ref(WEST_1, MAIN).unwrap(), tip);
    };
    check_repetitions();
    remote
        .update_refs(EAST_1, &[(&format!("refs/heads/changes/{source}"), Some(source), None)])
        .expect_status(200);
    wait_until("the source is collected", || {
        NODES
            .iter()
            .for_each(|name| _ = remote.call_api(name, "POST", "/gc", &json!({"retention_seconds": 0})));
        NODES.iter().all(|name| remote.send_get(name, &format!("/commits/{source}")).status == 404)
    });
    check_repetitions();
}

#[test]
fn lands_concurrent_requests_once_beside_direct_pushes() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let requests: Vec<_> =
        (0..12).map(|index| store_change(&remote, &local, &format!("file-{index}"), "text")).collect();
    let direct_count = std::thread::scope(|scope| {
        for request in &requests {
            let threads = NODES.map(|node_name| scope.spawn(|| post_merge(&agent, node_name, request)));
            scope.spawn(|| {
                let responses = threads.map(|thread| thread.join().unwrap());
                assert!(responses.iter().all(|other| other.status < 300 && other.text == responses[0].text));
                assert!(responses.iter().filter(|response| response.status == 201).count() <= 1);
            });
        }
        let commit_directly = |index: &usize| {
            let request = json!({
                "ref": MAIN, "old_oid": remote.read_ref(WEST_1, MAIN), "message": "Direct",
                "author": {"name": "Test", "email": "test@example.com"},
                "changes": [{"path": format!("direct-{index}"), "content": ""}], "idempotency_key": "key",
            });
            let mut status = 0;
            wait_until("the commit has a final outcome", || {
                status = remote.call_api(WEST_1, "POST", "/commits", &request).status;
                status < 500
            });
            status < 300
        };
        (0..10).filter(commit_directly).count()
    });
    let clone = GitRepository::clone_remote(&[&remote.get_url(FAR_1)]);
    assert_eq!(clone.count_commits("main"), 1 + requests.len() + direct_count);
    assert_eq!(clone.run_git(&["ls-files"]).lines().count(), 1 + requests.len() + direct_count);
}

#[test]
fn lands_on_a_protected_branch_but_not_in_a_read_only_repository() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let [first, second] = ["first", "second"].map(|path| store_change(&remote, &local, path, "text"));
    remote.call_api(EAST_1, "PATCH", "", &json!({"protected_refs": [MAIN]})).expect_status(200);
    land_request(&agent, FAR_1, &first);
    assert_contains(&remote.send_get(WEST_1, &format!("/history/{MAIN}")).text, r#""subject":"agent""#);
    remote.call_api(EAST_1, "PATCH", "", &json!({"read_only": true})).expect_status(200);
    assert_eq!(post_merge(&agent, FAR_1, &second).expect_error(403), "read_only");
    assert_eq!(Some(land_request(&remote, FAR_1, &second)), remote.read_ref(WEST_1, MAIN));
}

#[test]
#[ignore = "needs release 0.6.0 in REFQUORUM_TEST_RELEASED_BINARY"]
fn refuses_a_landing_before_the_upgrade() {
    let cluster = start_released_cluster(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let base = local.commit_file("base", "text");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let request = store_change(&remote, &local, "file", "text");
    cluster.kill_nodes(&[EAST_1]);
    expect_success(
        cluster.create_admin_command(&format!("dev start {EAST_1}")).args(["--binary", EXECUTABLE]),
    );
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    assert_eq!(post_merge(&remote, EAST_1, &request).expect_error(409), "upgrade_required");
    let (is_success, output) =
        push_change(&local, &remote.get_url(EAST_1), &["HEAD:refs/land/main", "-o", "method=rebase"]);
    assert!(!is_success && output.contains("cluster upgrade"), "{output}");
    assert_eq!(remote.wait_for_refs(EAST_1)[MAIN], base);
}
