//! Duplicates of keyed ref writes whose repository has lost its name.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::*;
use crate::idempotency::send_keyed;

const BRANCH: &str = "refs/heads/work";

fn purge_repository(remote: &Remote) {
    wait_until("the purge succeeds", || {
        remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).status < 500
    });
}

#[test]
fn duplicate_gets_the_first_result_after_a_rename_a_deletion_or_a_purge() {
    let cluster = TestCluster::get_shared();
    for operation in ["rename", "deletion", "purge"] {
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
        match operation {
            "rename" => _ = remote.call_api(EAST_1, "POST", "/rename", &new_name).expect_status(200),
            "deletion" => _ = remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204),
            _ => purge_repository(&remote),
        }
        let send_new_request = |key| send_keyed(&remote, WEST_1, key, "POST", "/commits", &requests[0].1);
        assert_eq!(send_requests(FAR_1), expected);
        send_new_request("second-key").expect_status(404);
        remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
        for node_name in [EAST_1, WEST_1] {
            assert_eq!(send_requests(node_name), expected);
        }
        assert!(remote.list_refs(WEST_1).is_empty());
        send_new_request("third-key").expect_status(201);
    }
}

#[test]
fn purged_owner_blocks_no_keyed_write() {
    let cluster = TestCluster::get_shared();
    let (remote, commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "file"));
    let send_commit = |key| send_keyed(&remote, WEST_1, key, "POST", "/commits", &commit);
    send_commit("key").expect_status(201);
    purge_repository(&remote);
    send_commit("second-key").expect_status(404);
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    send_commit("third-key").expect_status(201);
}

#[test]
fn key_field_has_a_former_result_only_under_the_name_of_its_commit() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let renamed = cluster.open_remote(&format!("{}-renamed", remote.name));
    let send_commit = |remote: &Remote, key: &str| {
        let mut commit = build_file_commit(&format!("refs/heads/{key}"), None, "file");
        commit["idempotency_key"] = key.into();
        remote.call_api(WEST_1, "POST", "/commits", &commit)
    };
    let expected = send_commit(&remote, "first").expect_status(201).text;
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    assert_eq!(send_commit(&remote, "first").expect_status(200).text, expected);
    assert_eq!(send_commit(&renamed, "first").expect_status(200).text, expected);
    send_commit(&renamed, "second").expect_status(201);
    send_commit(&remote, "second").expect_status(404);
}

/// B1070
#[test]
fn header_covers_a_later_repository_also_beside_the_key_field() {
    let cluster = TestCluster::get_shared();
    let (remote, mut commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "file"));
    commit["idempotency_key"] = "field".into();
    let send_commit = || send_keyed(&remote, WEST_1, "header", "POST", "/commits", &commit);
    let expected = send_commit().expect_status(201).text;
    purge_repository(&remote);
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    assert_eq!(send_commit().expect_status(200).text, expected);
    assert!(remote.list_refs(EAST_1).is_empty());
}

/// B1040
#[test]
fn later_repository_executes_an_equal_commit_with_the_key_field_or_its_own_token() {
    let cluster = TestCluster::get_shared();
    let (remote, mut field_commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "file"));
    field_commit["idempotency_key"] = "seed".into();
    for _ in 0..2 {
        let agent = remote.issue_token(&[BRANCH], 600);
        remote.call_api(WEST_1, "POST", "/commits", &field_commit).expect_status(201);
        send_keyed(&agent, WEST_1, "seed", "POST", "/commits", &build_file_commit(BRANCH, None, "file"))
            .expect_status(201);
        assert_eq!(Vec::from_iter(remote.list_refs(EAST_1).into_keys()), [MAIN, BRANCH]);
        purge_repository(&remote);
        remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    }
}

#[test]
fn purged_receipt_survives_a_seat_copy_and_the_loss_of_two_replicas() {
    let cluster = TestCluster::start_private(&["--set=group_count=4"]);
    let (remote, commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "file"));
    let send_commit = |node_name| send_keyed(&remote, node_name, "key", "POST", "/commits", &commit);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    let expected = send_commit(EAST_1).expect_status(201).text;
    remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(504);
    cluster.restart_nodes(&[WEST_2, FAR_1]);
    cluster.wait_until_settled(EAST_1);
    purge_repository(&remote);
    cluster.erase_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(WEST_1);
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    wait_until("the duplicate is answered", || send_commit(WEST_2).status < 500);
    assert_eq!(send_commit(WEST_2).expect_status(200).text, expected);
    assert!(remote.list_refs(WEST_2).is_empty());
}

/// B1042
#[test]
fn ended_token_gets_only_the_results_that_precede_its_end() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let send_commit = |sender: &Remote, key: &str| {
        let commit = build_file_commit(&format!("refs/heads/{key}"), None, "file");
        send_keyed(sender, WEST_1, key, "POST", "/commits", &commit)
    };
    let mut agents = Vec::new();
    let steps = [("first", "POST", "/undelete"), ("undeleted", "PUT", ""), ("recreated", "PUT", "")];
    for (key, method, suffix) in steps {
        let agent = remote.issue_token(&["refs/*"], 600);
        send_commit(&agent, key).expect_status(201);
        agents.push(agent);
        remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
        let response = remote.call_api(EAST_1, method, suffix, &json!({}));
        assert!(response.status < 300, "key={key}, text={}", response.text);
    }
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    let list_statuses = |sender| steps.map(|(key, ..)| send_commit(sender, key).status);
    assert_eq!(
        Vec::from_iter(agents.iter().chain([&remote]).map(list_statuses)),
        [[200, 404, 404], [200, 200, 404], [404, 404, 200], [200, 200, 200]]
    );
}

/// B1044
#[test]
fn key_field_keeps_its_result_under_a_new_name_after_the_deletion() {
    let cluster = TestCluster::get_shared();
    let (remote, mut commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "file"));
    commit["idempotency_key"] = "field".into();
    let renamed = cluster.open_remote(&format!("{}-renamed", remote.name));
    let expected = remote.call_api(WEST_1, "POST", "/commits", &commit).expect_status(201).text;
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    assert_eq!(renamed.call_api(WEST_1, "POST", "/commits", &commit).expect_status(200).text, expected);
    renamed.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    assert_eq!(renamed.call_api(WEST_1, "POST", "/commits", &commit).expect_status(200).text, expected);
}

/// B1170
#[test]
fn later_repository_executes_an_equal_key_field_with_a_new_header() {
    let cluster = TestCluster::get_shared();
    let (remote, mut commit) = (cluster.create_remote(), build_file_commit(BRANCH, None, "file"));
    commit["idempotency_key"] = "field".into();
    let local = GitRepository::create_empty();
    let base = local.commit_file("base", "text");
    let source = local.commit_file("source", "text");
    let merge = json!({"target": MAIN, "source_oid": source, "idempotency_key": "field"});
    let list_statuses = |key| {
        [("/commits", &commit), ("/merges", &merge)]
            .map(|(suffix, body)| send_keyed(&remote, WEST_1, key, "POST", suffix, body).status)
    };
    let replace_repository = || {
        remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
        remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
        local.run_git(&[
            "push",
            &remote.get_url(EAST_1),
            &format!("{base}:{MAIN}"),
            "HEAD:refs/heads/source",
        ]);
    };
    remote.create_commit(EAST_1, &build_file_commit(BRANCH, None, "conflict"));
    assert!(list_statuses("rejected").iter().all(|status| (400..500).contains(status)));
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    assert_eq!(list_statuses("missing"), [404, 404]);
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    for key in ["first", "second"] {
        replace_repository();
        assert_eq!(list_statuses(key), [201, 201], "key={key}");
        assert_eq!(list_statuses("repeated"), [200, 200], "key={key}");
    }
    for (key, expected) in [("first", 200), ("rejected", 422), ("missing", 422)] {
        replace_repository();
        assert_eq!(list_statuses(key), [expected; 2], "key={key}");
        remote.assert_refs(&[(MAIN, &base), ("refs/heads/source", &source)]);
    }
}

/// Creates `MAIN` with `base_path`, and a source branch. Returns a commit and a merge with the field `idempotency_key`.
fn prepare_field_requests(
    remote: &Remote,
    source: &GitRepository,
    base_path: &str,
) -> [(&'static str, Value); 2] {
    let url = remote.get_url(EAST_1);
    source.run_git(&["push", &url, "HEAD:refs/heads/source", &format!("HEAD~1:{MAIN}")]);
    let [base, oid] = ["HEAD~1", "HEAD"].map(|name| source.run_git(&["rev-parse", name]).trim().to_owned());
    remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&base), base_path));
    let mut commit = build_file_commit(BRANCH, None, "file");
    commit["idempotency_key"] = "field".into();
    [
        ("/commits", commit),
        ("/merges", json!({"target": MAIN, "source_oid": oid, "idempotency_key": "field"})),
    ]
}

/// B1200, B1203
#[test]
fn header_keeps_the_result_that_its_key_field_has_selected() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("base", "text");
    local.commit_file("source", "text");
    let requests = prepare_field_requests(&remote, &local, "first");
    let send_requests = |key, expected_status| {
        requests.each_ref().map(|(suffix, body)| {
            send_keyed(&remote, WEST_1, key, "POST", suffix, body).expect_status(expected_status).text
        })
    };
    let delete_repository = || remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    let first_results = send_requests("first", 201);
    assert_eq!(send_requests("repeated", 200), first_results);
    delete_repository();
    assert_eq!(send_requests("missing", 200), first_results);

    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    prepare_field_requests(&remote, &local, "second");
    assert_eq!(send_requests("repeated", 200), first_results);
    let second_results = send_requests("second", 201);
    assert_ne!(second_results, first_results);
    delete_repository();
    for (key, expected) in
        [("first", &first_results), ("repeated", &first_results), ("second", &second_results)]
    {
        assert_eq!(&send_requests(key, 200), expected, "key={key}");
    }

    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    prepare_field_requests(&remote, &local, "third");
    let expected_refs = remote.list_refs(WEST_1);
    for (suffix, body) in &requests {
        send_keyed(&remote, WEST_1, "missing", "POST", suffix, body);
    }
    assert_eq!(remote.list_refs(WEST_1), expected_refs);
}

/// B1280
#[test]
fn duplicate_gets_no_result_of_another_header_while_its_repository_has_no_majority() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=3,far=2", "--set=group_count=16"]);
    let list_replicas = |remote: &Remote| {
        let listing = remote.send_get(EAST_1, "/replicas").expect_json(200);
        let replicas = listing["replicas"].as_array().unwrap().iter();
        BTreeSet::from_iter(replicas.map(|replica| replica["node"].as_str().unwrap().to_owned()))
    };
    let remote = cluster.create_remote();
    let later_nodes = list_replicas(&remote);
    let delete_repository = || remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    delete_repository();
    let (draft, former_nodes) = (0..100)
        .map(|_| cluster.create_remote())
        .map(|draft| (list_replicas(&draft), draft))
        .find_map(|(nodes, draft)| (nodes != later_nodes).then_some((draft, nodes)))
        .unwrap();
    draft.call_api(EAST_1, "POST", "/rename", &json!({"name": remote.name})).expect_status(200);

    let mut commit = build_file_commit(MAIN, None, "file");
    commit["idempotency_key"] = "field".into();
    let send_commit = |node_name, key| send_keyed(&remote, node_name, key, "POST", "/commits", &commit);
    let first_result = send_commit(EAST_1, "first").expect_status(201).text;
    delete_repository();
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    let nodes = former_nodes.difference(&later_nodes).chain(former_nodes.intersection(&later_nodes));
    let stopped_nodes = Vec::from_iter(nodes.take(3).map(String::as_str));
    let node_name = later_nodes.iter().find(|node| !stopped_nodes.contains(&node.as_str())).unwrap();
    send_commit(node_name, "second").expect_status(201);
    remote.wait_until_converged(EAST_1);

    cluster.kill_nodes(&stopped_nodes);
    wait_until("the later repository answers", || send_commit(node_name, "second").status == 200);
    send_commit(node_name, "first").expect_status(504);
    cluster.restart_nodes(&stopped_nodes);
    wait_until("the earlier repository answers", || {
        let response = send_commit(node_name, "first");
        assert!(response.status == 504 || response.text == first_result, "text={}", response.text);
        response.status == 200
    });
}

/// B1045
#[test]
fn keyed_write_keeps_its_outcome_in_a_repository_with_another_object_format() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let base = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
    let source = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&base), "source"));
    let requests = [
        ("/ref-transactions", json!({"updates": [{"name": BRANCH, "old_oid": null, "new_oid": base}]})),
        ("/merges", json!({"target": BRANCH, "source_oid": source})),
        ("/commits", build_file_commit(MAIN, Some(&source), "file")),
    ];
    let send_requests = |key| {
        requests.each_ref().map(|(suffix, body)| send_keyed(&remote, WEST_1, key, "POST", suffix, body))
    };
    let expected = send_requests("committed").map(|response| (200, response.text));
    let renamed = cluster.open_remote(&format!("{}-renamed", remote.name));
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    remote.call_api(EAST_1, "PUT", "", &json!({"object_format": "sha256"})).expect_status(201);
    assert_eq!(send_requests("committed").map(|response| (response.status, response.text)), expected);
    assert_eq!(send_requests("rejected").map(|response| response.status), [422; 3]);
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    renamed.call_api(EAST_1, "POST", "/rename", &json!({"name": remote.name})).expect_status(200);
    assert_eq!(send_requests("rejected").map(|response| response.status), [422; 3]);
}
