//! Deleted repositories are retained, and can be undeleted or purged.

use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::*;

#[track_caller]
fn expect_call(remote: &Remote, node_name: &str, request_line: &str, expected_status: u16) {
    let (method, suffix) = request_line.split_once(' ').unwrap_or((request_line, ""));
    remote.call_api(node_name, method, suffix, &Value::Null).expect_status(expected_status);
}

/// The default branch identifies each repository that has the name.
fn create_repository(remote: &Remote, default_branch: &str) {
    remote.call_api(EAST_2, "PUT", "", &json!({"default_branch": default_branch})).expect_status(201);
}

#[track_caller]
fn undelete_repository(remote: &Remote, expected_branch: &str) {
    let summary = remote.call_api(WEST_1, "POST", "/undelete", &Value::Null).expect_json(200);
    assert_eq!(summary["default_branch"], expected_branch);
    assert_eq!(remote.send_get(FAR_1, "").expect_json(200)["default_branch"], expected_branch);
}

fn rename_repository(remote: &Remote, new_name: &str) {
    remote.call_api(WEST_2, "POST", "/rename", &json!({"name": new_name})).expect_status(200);
}

#[test]
fn undelete_restores_refs_history_and_objects_after_every_disk_was_replaced() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let first_oid = local.commit_file("file", "1");
    let replaced_oid = local.commit_file("file", "2");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "+main~:refs/heads/main"]);
    cluster.run_admin(&format!("repo delete {}", remote.name));
    for node_name in NODES {
        assert_eq!(remote.send_get(node_name, "/refs").expect_error(404), "repository_not_found");
        local.run_failing_git(&["push", &remote.get_url(node_name), "main:other"]);
    }
    assert_eq!(cluster.run_admin("repo list tests"), "");
    for node_name in NODES {
        cluster.erase_nodes(&[node_name]);
        cluster.restart_nodes(&[node_name]);
    }

    cluster.run_admin(&format!("repo undelete {}", remote.name));
    remote.assert_refs(&[(MAIN, &first_oid)]);
    for node_name in NODES {
        let history = remote.send_get(node_name, &format!("/history/{MAIN}")).expect_status(200);
        assert_contains(&history.text, &replaced_oid);
    }
    remote.update_refs(FAR_1, &[(MAIN, Some(&first_oid), Some(&replaced_oid))]).expect_status(200);
    let clone = GitRepository::clone_remote(&[&remote.get_url(WEST_2)]);
    assert_eq!(clone.resolve_revision("HEAD"), replaced_oid);
    clone.run_git(&["fsck", "--strict"]);
}

#[test]
fn token_is_valid_only_from_its_repository_to_the_next_deletion() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.open_remote("deletion/tokens");
    let assert_no_token_is_issued = || {
        let response = cluster.call_api(WEST_1, "POST", "tokens", &json!({"repository": remote.name}));
        assert_eq!(response.expect_error(404), "repository_not_found");
    };
    assert_no_token_is_issued();
    create_repository(&remote, "main");
    let mut earlier_remotes = Vec::new();
    for (request_line, status) in [("POST /undelete", 200), ("POST /undelete", 200), ("PUT", 201)] {
        let scoped_remote = remote.issue_token(&["refs/*"], 3600);
        NODES.into_iter().for_each(|node_name| expect_call(&scoped_remote, node_name, "GET /refs", 200));
        expect_call(&remote, EAST_1, "DELETE", 204);
        assert_no_token_is_issued();
        expect_call(&scoped_remote, EAST_1, "POST /undelete", 403);
        expect_call(&scoped_remote, EAST_1, "DELETE ?purge=true", 403);
        expect_call(&remote, EAST_1, request_line, status);
        earlier_remotes.push(scoped_remote);
        for (earlier_remote, node_name) in
            earlier_remotes.iter().flat_map(|item| NODES.map(|node| (item, node)))
        {
            expect_call(earlier_remote, node_name, "GET /refs", 403);
            earlier_remote.update_refs(node_name, &[("refs/heads/a", None, None)]).expect_error(403);
        }
    }
}

#[test]
fn undelete_restores_the_repositories_of_a_name_newest_first() {
    let cluster = TestCluster::get_shared();
    let [remote, other] = ["deletion/stack", "deletion/stack-source"].map(|name| cluster.open_remote(name));
    expect_call(&remote, EAST_1, "POST /undelete", 404);
    create_repository(&remote, "first");
    expect_call(&remote, EAST_1, "DELETE", 204);
    create_repository(&other, "second");
    rename_repository(&other, &remote.name);
    expect_call(&remote, FAR_1, "DELETE", 204);
    expect_call(&other, EAST_1, "POST /undelete", 404);
    create_repository(&remote, "third");
    expect_call(&remote, EAST_1, "POST /undelete", 409);
    expect_call(&remote, WEST_1, "DELETE", 204);
    expect_call(&remote, WEST_1, "DELETE", 404);
    for branch in ["third", "second", "first"] {
        undelete_repository(&remote, branch);
        rename_repository(&remote, &format!("deletion/stack-{branch}"));
    }
    expect_call(&remote, EAST_1, "POST /undelete", 404);
    expect_call(&remote, EAST_1, "DELETE ?purge=true", 404);
    expect_call(&cluster.open_remote("deletion/stack-first"), EAST_1, "GET", 200);
}

#[test]
fn purge_removes_every_repository_of_a_name() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.open_remote("deletion/purge");
    for (has_live_repository, is_deleted_only) in [(false, false), (true, false), (true, true)] {
        for branch in ["first", "second"] {
            create_repository(&remote, branch);
            expect_call(&remote, EAST_1, "DELETE", 204);
        }
        if has_live_repository {
            create_repository(&remote, "live");
        }
        for query in ["purge=yes", "purge", "deleted_only=true"] {
            expect_call(&remote, EAST_1, &format!("DELETE ?{query}"), 422);
        }
        if is_deleted_only {
            cluster.run_admin(&format!("repo purge {} --deleted-only", remote.name));
            rename_repository(&remote, "deletion/purge-survivor");
        } else {
            expect_call(&remote, FAR_1, "DELETE ?purge=true", 204);
        }
        for request_line in ["GET", "POST /undelete", "DELETE ?purge=true"] {
            expect_call(&remote, WEST_1, request_line, 404);
        }
    }
}

#[test]
fn one_of_several_concurrent_requests_gets_a_name_and_no_repository_is_lost() {
    let cluster = TestCluster::get_shared();
    for round in 0..10 {
        let [remote, source] =
            ["race", "race-source"].map(|name| cluster.open_remote(&format!("deletion/{name}-{round}")));
        create_repository(&remote, "deleted");
        expect_call(&remote, EAST_1, "DELETE", 204);
        create_repository(&source, "renamed");
        let requests = [
            (&remote, "POST", "/undelete", Value::Null, "deleted"),
            (&remote, "POST", "/undelete", Value::Null, "deleted"),
            (&remote, "PUT", "", json!({"default_branch": "created"}), "created"),
            (&source, "POST", "/rename", json!({"name": remote.name}), "renamed"),
        ];
        let winners: Vec<_> = std::thread::scope(|scope| {
            let threads = (round..).zip(&requests).map(|(index, (target, method, suffix, body, branch))| {
                scope.spawn(move || {
                    // A creation has the fewest steps, and would otherwise always win.
                    std::thread::sleep(Duration::from_millis(if *method == "PUT" {
                        round as u64
                    } else {
                        0
                    }));
                    let response = target.call_api(NODES[index % NODES.len()], method, suffix, body);
                    assert!(matches!(response.status, 200 | 201 | 409), "{response:?}");
                    (response.status != 409).then_some(*branch)
                })
            });
            threads.collect::<Vec<_>>().into_iter().filter_map(|thread| thread.join().unwrap()).collect()
        });
        assert_eq!(json!(winners), json!([remote.send_get(FAR_1, "").expect_json(200)["default_branch"]]));
        expect_call(&source, EAST_1, "GET", if winners == ["renamed"] { 404 } else { 200 });
        rename_repository(&remote, &format!("deletion/race-winner-{round}"));
        match winners[0] {
            "deleted" => expect_call(&remote, EAST_1, "POST /undelete", 404),
            _ => undelete_repository(&remote, "deleted"),
        }
    }
}

fn count_data_files(cluster: &TestCluster, node_name: &str) -> usize {
    std::fs::read_dir(cluster.get_node(node_name).data_directory.join("data")).unwrap().count()
}

#[test]
fn replica_collects_a_deleted_repository_only_after_its_expiry_has_committed() {
    const RETENTION: Duration = Duration::from_secs(6);
    let cluster = TestCluster::start_private(&["--set", &format!("retention={RETENTION:?}")]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    expect_call(&remote, FAR_1, "DELETE", 204);
    cluster.partition_nodes(&[FAR_1]).unwrap();
    expect_call(&remote, EAST_1, "POST /undelete", 200);
    std::thread::sleep(RETENTION + Duration::from_secs(4));
    assert_eq!(count_data_files(&cluster, FAR_1), 1);
    cluster.heal_partition().unwrap();
    assert_eq!(remote.wait_for_refs(FAR_1)[MAIN], oid);

    expect_call(&remote, EAST_1, "DELETE", 204);
    for node_name in NODES {
        wait_until("the objects are collected", || count_data_files(&cluster, node_name) == 0);
    }
    expect_call(&remote, WEST_1, "POST /undelete", 404);
}

#[test]
fn settings_are_current_on_every_node_and_survive_a_rename_and_a_deletion() {
    let cluster = TestCluster::get_shared();
    let (remote, renamed) = (cluster.create_remote(), cluster.open_remote("deletion/settings"));
    let assert_limit = |remote: &Remote, expected: Value| {
        for node_name in NODES {
            assert_eq!(
                remote.send_get(node_name, "").expect_json(200).get("max_stored_size"),
                Some(&expected)
            );
        }
    };
    let scoped_remote = remote.issue_token(&["refs/*"], 3600);
    assert_limit(&scoped_remote, Value::Null);
    scoped_remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_error(403);
    for body in [json!({"max_stored_size": -1}), json!({"max_stored_size": "large"}), json!({"max_size": 1})]
    {
        remote.call_api(EAST_1, "PATCH", "", &body).expect_error(422);
    }
    for body in [json!({"max_stored_size": 5000}), json!({})] {
        assert_eq!(remote.call_api(FAR_1, "PATCH", "", &body).expect_json(200)["max_stored_size"], 5000);
        assert_limit(&scoped_remote, json!(5000));
    }
    rename_repository(&remote, &renamed.name);
    expect_call(&renamed, EAST_1, "DELETE", 204);
    expect_call(&renamed, EAST_1, "PATCH", 404);
    undelete_repository(&renamed, "main");
    assert_limit(&renamed, json!(5000));
    cluster.run_admin("repo update deletion/settings --max-stored-size 2MiB");
    assert_contains(&cluster.run_admin("repo show deletion/settings"), "limit 2.0 MiB");
    cluster.run_admin("repo update deletion/settings --max-stored-size none");
    assert_limit(&renamed, Value::Null);
}

/// The delays put the near rename between the far node's reads of the two names, which never exist together.
#[test]
fn second_of_two_concurrent_renames_finds_no_source() {
    let cluster = TestCluster::start_private(&["--far-rtt=100ms"]);
    for delay_milliseconds in (0..400).step_by(25) {
        let remote = cluster.create_remote();
        let request = json!({"name": format!("{}-renamed", remote.name)});
        let rename_repository = |node_name| remote.call_api(node_name, "POST", "/rename", &request).status;
        let statuses = std::thread::scope(|scope| {
            let far_rename = scope.spawn(|| rename_repository(FAR_1));
            std::thread::sleep(std::time::Duration::from_millis(delay_milliseconds));
            [rename_repository(EAST_1), far_rename.join().unwrap()]
        });
        assert!(
            matches!(
                statuses,
                [200, 404] | [404, 200] | [200 | 404 | 503 | 504, 503 | 504] | [503 | 504, 200 | 404]
            ),
            "statuses={statuses:?}, delay_milliseconds={delay_milliseconds}"
        );
    }
}
