//! The settings `protected_refs` and `read_only`.

use serde_json::{Value, json};

use crate::backups::{create_distinct_repository, create_repo_command};
use crate::harness::*;
use crate::stored_formats::open_format_2_fixture;

const TOPIC: &str = "refs/heads/topic";

fn change_settings(remote: &Remote, settings: Value) {
    remote.call_api(EAST_1, "PATCH", "", &settings).expect_status(200);
}

fn read_rules(remote: &Remote) -> Value {
    let description = remote.send_get(WEST_1, "").expect_json(200);
    json!([description["protected_refs"], description["read_only"]])
}

#[test]
fn push_only_creates_or_fast_forwards_a_protected_ref() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_with_history(60));
    let remote = cluster.create_remote();
    change_settings(&remote, json!({"protected_refs": [MAIN, "refs/heads/release/*", "refs/tags/*"]}));
    let url = &remote.issue_token(&["refs/*"], 3600).get_url(WEST_1);
    // The third update has more commits than the inline check reads.
    for revision in ["main~42", "main~41", "main~1"] {
        local.run_git(&["push", url, &format!("{revision}:{MAIN}")]);
    }
    local.run_git(&["push", url, "main~1:refs/heads/release/1", "main~1:refs/tags/a", "main:topic"]);
    let create_commit =
        |arguments: &[&str]| local.run_git(&[&["commit-tree", "-mOther", "main^{tree}"], arguments].concat());
    for (refspec, expected) in [
        ("main~2:main".into(), "make a non-fast-forward update"),
        ("main~40:main".into(), "make a non-fast-forward update"),
        (create_commit(&[]) + ":main", "make a non-fast-forward update"),
        (create_commit(&["-p", "main~2"]) + ":main", "make a non-fast-forward update"),
        (":release/1".into(), "delete it"),
        (":refs/tags/a".into(), "delete it"),
        ("main:refs/tags/a".into(), "change it"),
    ] {
        let output = local.run_failing_git(&["push", "--force", url, &refspec]);
        assert_contains(&output, &format!("(protected ref: only an admin token can {expected})"));
    }
    let [tip, parent, grandparent] =
        ["main", "main~1", "main~2"].map(|revision| local.resolve_revision(revision));
    for (option, expected) in [("--atomic", &tip), ("--no-atomic", &grandparent)] {
        local.run_failing_git(&["push", "--force", option, url, "main~2:main", "main~2:topic"]);
        remote.assert_refs(&[
            (MAIN, &parent),
            ("refs/heads/release/1", &parent),
            ("refs/tags/a", &parent),
            (TOPIC, expected),
        ]);
    }
    local.run_git(&["push", url, &(create_commit(&["-p", "main~9", "-p", "main"]) + ":main")]);
    local.run_git(&[
        "push",
        "--force",
        &remote.get_url(FAR_1),
        "main~2:main",
        ":release/1",
        ":refs/tags/a",
        ":topic",
    ]);
    remote.assert_refs(&[(MAIN, &grandparent)]);
}

#[test]
fn json_writes_obey_each_change_of_the_rules_on_every_node() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&["refs/*"], 3600);
    let root = &*agent.create_commit(EAST_1, &build_file_commit(TOPIC, None, "root"));
    for node_name in NODES {
        change_settings(&remote, json!({"protected_refs": [TOPIC]}));
        let mut keyed_commit = build_file_commit(TOPIC, Some(root), node_name);
        keyed_commit["idempotency_key"] = node_name.into();
        let tip = &*agent.create_commit(node_name, &keyed_commit);
        let mut sibling = build_file_commit(TOPIC, Some(tip), "sibling");
        sibling["parent_oid"] = root.into();
        let assert_rejections = |expected: &str| {
            assert_eq!(agent.call_api(node_name, "POST", "/commits", &sibling).expect_error(403), expected);
            for new_oid in [Some(root), None] {
                assert_eq!(
                    agent.update_refs(node_name, &[(TOPIC, Some(tip), new_oid)]).expect_error(403),
                    expected
                );
            }
        };
        assert_rejections("protected_ref");
        agent.update_refs(node_name, &[(TOPIC, Some(tip), Some(tip))]).expect_status(200);
        assert_eq!(agent.update_refs(node_name, &[(TOPIC, None, Some(root))]).expect_error(409), "stale_ref");

        change_settings(&remote, json!({"protected_refs": [], "read_only": true}));
        assert_rejections("read_only");
        assert_eq!(agent.call_api(node_name, "POST", "/commits", &keyed_commit).expect_json(200)["oid"], tip);
        change_settings(&remote, json!({"read_only": false}));
        agent.update_refs(node_name, &[(TOPIC, Some(tip), Some(root))]).expect_status(200);
    }
}

#[test]
fn read_only_rejects_a_push_in_progress_and_stores_nothing() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    for size in [100, 300_000] {
        let (remote, oid) = (cluster.create_remote(), local.commit_file("file", generate_random_bytes(size)));
        let agent = remote.issue_token(&[MAIN], 3600);
        let mut upload =
            agent.start_upload(FAR_1, &build_creation(MAIN, &oid, &local.create_pack(&["main"])));
        cluster.run_admin(&format!("repo update {} --read-only true", remote.name));
        assert_contains(&upload.finish_upload(), "ng refs/heads/main read-only repository");
        remote.send_get(FAR_1, &format!("/commits/{oid}")).expect_status(404);
        local.run_git(&["push", &remote.get_url(EAST_2), "main"]);
        agent.assert_refs(&[(MAIN, &oid)]);
    }
}

#[test]
fn rejects_invalid_rules() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    for (patterns, expected) in [
        (json!(["main"]), r#"invalid protected_refs pattern \"main\""#),
        (json!(["refs/*/main"]), "invalid protected_refs pattern"),
        (json!(vec![MAIN; 65]), "protected_refs exceeds 64 patterns"),
        (Value::Null, "expected a sequence"),
    ] {
        let response =
            remote.call_api(EAST_1, "PATCH", "", &json!({"protected_refs": patterns, "read_only": true}));
        assert_contains(&response.expect_status(422).text, expected);
    }
    assert_eq!(read_rules(&remote), json!([[], false]));
}

#[test]
fn rules_survive_a_rename_an_undeletion_and_a_restore() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, expected) = (cluster.open_remote("ruled/a"), json!([[MAIN, "refs/tags/*"], true]));
    let run_command = |line: &str| expect_success(&mut create_repo_command(&cluster, &directory, line));
    create_distinct_repository(&cluster, "ruled/old");
    run_command("update ruled/old --protected-ref refs/heads/main --protected-ref refs/tags/*");
    for line in ["rename ruled/old ruled/a", "delete ruled/a", "undelete ruled/a", "export . ruled/a"] {
        run_command(line);
    }
    run_command("update ruled/a --read-only true");
    assert_contains(&run_command("show ruled/a"), ", read-only, protects refs/heads/main refs/tags/*\n");
    assert_contains(&run_command("export . ruled/a"), "generation 2");
    run_command("delete ruled/a");
    run_command("restore . ruled/a");
    assert_eq!(read_rules(&remote), expected);

    run_command("update ruled/a --protected-ref none --read-only false");
    let output = expect_failure(&mut create_repo_command(&cluster, &directory, "restore . ruled/a"));
    assert_contains(&output, "protected_refs or read_only differs from the export");
    assert_eq!(read_rules(&remote), json!([[], false]));
    run_command("restore . ruled/a --overwrite");
    assert_eq!(read_rules(&remote), expected);
}

#[test]
fn rules_and_new_tokens_need_cluster_version_7() {
    let mut cluster = TestCluster::start_private(&[]);
    open_format_2_fixture(&mut cluster);
    assert_eq!(cluster.wait_until_settled(EAST_1)["cluster_version"], 6);
    let remote = cluster.create_remote();
    let path = &*format!("repos/{}", remote.name);
    let requests = [
        ("PATCH", path, json!({"protected_refs": [MAIN]}), 200),
        ("PATCH", path, json!({"read_only": true}), 200),
        ("POST", "tokens", json!({"repository": remote.name, "subject": "agent"}), 201),
        ("POST", "tokens", json!({"repository": remote.name, "land": [MAIN]}), 201),
        ("POST", "tokens/service", json!({"owners": ["tests"], "operations": ["read"]}), 201),
        ("PUT", "repos/tests/fork", json!({"source": {"repository": remote.name}}), 201),
    ];
    let records_token_id = |ref_name: &str| {
        remote.create_commit(EAST_1, &build_file_commit(ref_name, None, "1"));
        remote.send_get(EAST_1, &format!("/history/{ref_name}")).expect_json(200)["changes"][0]["token_id"]
            .is_string()
    };
    for (method, path, body, _) in &requests {
        assert_eq!(cluster.call_api(EAST_1, method, path, body).expect_error(409), "upgrade_required");
    }
    assert!(!records_token_id(MAIN));
    cluster.run_admin("cluster upgrade");
    wait_until("east-1 has the newest version", || {
        cluster.wait_until_settled(EAST_1)["cluster_version"] == crate::rolling_upgrade::NEWEST_VERSION
    });
    for (method, path, body, expected_status) in &requests {
        cluster.call_api(EAST_1, method, path, body).expect_status(*expected_status);
    }
    assert!(records_token_id(TOPIC));
}
