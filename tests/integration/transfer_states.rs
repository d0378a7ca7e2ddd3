//! The marks of unfinished imports and restores, and the omissions that an import reports.

use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::backups::{REJECT_PUSHES, create_distinct_repository, create_repo_command};
use crate::export_generations::list_generations;
use crate::harness::*;
use crate::service_tokens::IssuedToken;
use crate::transfer::{create_import, wrap_git};

fn fail_first_push(cluster: &TestCluster, mut command: Command) {
    let directory = create_directory();
    cluster.hook_requests(&mut command, directory.path(), REJECT_PUSHES);
    assert_contains(&expect_failure(&mut command), "the hook has refused");
}

#[track_caller]
fn assert_export_fails(cluster: &TestCluster, directory: impl AsRef<Path>, name: &str) {
    let mut export = create_repo_command(cluster, directory, &format!("export . {name}"));
    assert_contains(&expect_failure(&mut export), "has not finished");
}

fn read_settings(remote: &Remote) -> Value {
    let mut description = remote.send_get(WEST_1, "").expect_json(200);
    json!(["default_branch", "max_stored_size", "transfer_state"].map(|field| description[field].take()))
}

#[test]
fn unfinished_import_is_not_exported_even_after_a_rename_and_an_undeletion() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), GitRepository::create_empty());
    local.commit_file("file", "1");
    fail_first_push(&cluster, create_import(&cluster, "marked/old", local.get_path()));
    assert_export_fails(&cluster, &directory, "marked/old");
    for line in ["rename marked/old marked/a", "delete marked/a", "undelete marked/a"] {
        cluster.run_admin(&format!("repo {line}"));
    }
    assert_eq!(read_settings(&cluster.open_remote("marked/a")), json!(["main", null, "importing"]));
    assert_contains(&cluster.run_admin("repo show marked/a"), ", transfer_state importing\n");
    expect_success(&mut create_import(&cluster, "marked/a", local.get_path()));
    assert!(!cluster.run_admin("repo show marked/a").contains("transfer_state"));
    let mut export = create_repo_command(&cluster, &directory, "export . marked");
    expect_success(&mut export);

    local.run_git(&["branch", "topic"]);
    fail_first_push(&cluster, create_import(&cluster, "marked/a", local.get_path()));
    assert_export_fails(&cluster, &directory, "marked/a");
    cluster.run_admin("repo update marked/a --clear-transfer-state");
    assert_contains(&expect_success(&mut export), "unchanged");
}

#[test]
fn unfinished_restore_into_a_repository_with_another_limit_is_not_exported() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "marked-limit/a");
    create_distinct_repository(&cluster, name);
    for (command, options) in
        [("export .", ""), ("delete", ""), ("create", ""), ("update", " --max-stored-size 1MB")]
    {
        expect_success(&mut create_repo_command(&cluster, &directory, &format!("{command} {name}{options}")));
    }
    fail_first_push(&cluster, create_repo_command(&cluster, &directory, "restore ."));
    assert_eq!(read_settings(&cluster.open_remote(name)), json!(["main", 1_000_000, "restoring"]));
    let mirror = GitRepository::create_empty();
    mirror.commit_file("file", "1");
    let mut import = create_import(&cluster, "marked-limit/a --fast-forward", mirror.get_path());
    assert_contains(&expect_failure(&mut import), "a restore of this repository has not finished");
    assert_export_fails(&cluster, &directory, name);
    assert_eq!(list_generations(&directory, name).len(), 1);
}

/// Each case is a restore that was killed after its last push. Release 0.6.0 set the first two marks.
#[test]
fn repeated_restore_completes_a_marked_repository_that_has_all_refs() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "marked-complete/a");
    let remote = cluster.open_remote(name);
    create_distinct_repository(&cluster, name);
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . marked-complete"));
    for marks in [
        json!({"default_branch": "restore-in-progress", "max_stored_size": null}),
        json!({"max_stored_size": i64::MAX}),
        json!({"transfer_state": "restoring", "max_stored_size": null}),
        json!({"transfer_state": "importing"}),
    ] {
        remote.call_api(EAST_1, "PATCH", "", &marks).expect_status(200);
        assert_export_fails(&cluster, &directory, name);
        expect_success(&mut create_repo_command(&cluster, &directory, "restore ."));
        assert_eq!(read_settings(&remote), json!(["main", 1, null]), "marks={marks}");
    }
}

#[test]
fn cluster_of_version_6_rejects_transfer_state_and_uses_the_markers() {
    let (mut cluster, directory, name) = (TestCluster::start_private(&[]), create_directory(), "released/a");
    crate::stored_formats::open_format_2_fixture(&mut cluster);
    cluster.wait_until_settled(EAST_1);
    let (remote, request) = (cluster.open_remote(name), json!({"transfer_state": "importing"}));
    assert_eq!(remote.call_api(EAST_1, "PUT", "", &request).expect_error(409), "upgrade_required");
    let expected = create_distinct_repository(&cluster, name);
    assert_eq!(remote.call_api(EAST_1, "PATCH", "", &request).expect_error(409), "upgrade_required");
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    let create_command = |line| create_repo_command(&cluster, &directory, line);
    expect_success(&mut create_command("export . released"));
    for (line, marks) in [
        ("restore .", json!(["restore-in-progress", null, null])),
        ("restore . --overwrite", json!(["main", i64::MAX, null])),
    ] {
        cluster.run_admin("repo delete released/a");
        if line.ends_with("--overwrite") {
            cluster.run_admin("repo create released/a");
        }
        fail_first_push(&cluster, create_command(line));
        assert_eq!(read_settings(&remote), marks);
        assert_export_fails(&cluster, &directory, name);
        expect_success(&mut create_command("restore ."));
        assert_eq!(
            (read_settings(&remote), &remote.list_refs(WEST_1)),
            (json!(["main", 1, null]), &expected)
        );
    }
}

#[test]
fn import_reports_what_it_omits() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let list_omissions = |name: &str| {
        let output =
            create_import(&cluster, &format!("omitted/{name} --json"), local.get_path()).output().unwrap();
        assert!(output.status.success(), "output={output:?}");
        let omissions = serde_json::from_slice::<Value>(&output.stdout).unwrap()["omissions"].take();
        assert_eq!(output.stderr.ends_with(b"; 1 with omissions\n"), !omissions.is_null());
        omissions
    };
    let pointer =
        format!("version https://git-lfs.github.com/spec/v1\noid sha256:{}\nsize 1\n", "a".repeat(64));
    local.commit_file("manual", format!("A pointer has this format:\n{pointer}"));
    assert_eq!(list_omissions("complete"), Value::Null);

    local.run_git(&["checkout", "--detach"]);
    let oid = local.commit_file("file", "1");
    assert_eq!(
        list_omissions("detached"),
        json!([format!("detached HEAD {oid} (the default branch is main)")])
    );

    local.run_git(&["update-ref", "refs/meta/config", "HEAD"]);
    local.run_git(&["symbolic-ref", "HEAD", "refs/meta/config"]);
    for _ in 0..2 {
        assert_eq!(list_omissions("meta"), json!(["HEAD -> refs/meta/config (the default branch is main)"]));
    }

    local.run_git(&["checkout", "main"]);
    local.commit_file("large", pointer);
    local.commit_file("large", "only the history has the pointer");
    local.run_git(&["symbolic-ref", "refs/heads/master", MAIN]);
    let expected = json!([
        "the link of symbolic ref refs/heads/master to refs/heads/main (it is an ordinary ref)",
        "the content of 1 Git LFS pointers",
    ]);
    assert_eq!(list_omissions("lfs"), expected);

    let (mut import, directory) =
        (create_import(&cluster, "omitted/resumed", local.get_path()), create_directory());
    wrap_git(&mut import, directory.path(), r#"[ "$1 $2" = "rev-list --objects" ] && exit 1"#);
    assert_contains(&expect_failure(&mut import), "Git LFS pointers");
    assert_eq!(list_omissions("resumed"), expected);
}

#[test]
fn no_node_describes_an_unfinished_repository_to_the_exporter_of_release_0_6() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let request = json!({"repository": remote.name, "ttl_seconds": 3600});
    let output = cluster.call_api(EAST_1, "POST", "tokens", &request);
    let token = output.expect_json(201)["token"].as_str().unwrap().to_owned();
    let path = format!("/api/v1/repos/{}", remote.name);
    for (state, token, user_agent, expected) in [
        (Value::Null, &token, "ureq/3.6.1", 200),
        (json!("restoring"), &token, "ureq/3.6.1", 409),
        (json!("restoring"), &token, "curl/8", 200),
        (json!("restoring"), &remote.token, "ureq/3.6.1", 200),
        (json!("restoring"), &cluster.description.admin_token, "ureq/3.6.1", 200),
    ] {
        remote.call_api(EAST_1, "PATCH", "", &json!({"transfer_state": state})).expect_status(200);
        let headers = [("Authorization", &*format!("Bearer {token}")), ("User-Agent", user_agent)];
        for node in &cluster.description.nodes {
            cluster.send_request(&node.name, "GET", &path, &headers, b"").unwrap().expect_status(expected);
        }
    }
    remote.call_api(EAST_1, "PATCH", "", &json!({"transfer_state": null})).expect_status(200);
}

#[test]
fn import_does_not_complete_an_unfinished_restore() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "taken-over/a");
    let mirror = GitRepository::create_empty();
    mirror.commit_file("file", "1");
    expect_success(&mut create_import(&cluster, name, mirror.get_path()));
    cluster.open_remote(name).create_commit(EAST_1, &build_file_commit("refs/heads/topic", None, "2"));
    expect_success(&mut create_repo_command(&cluster, &directory, "export . taken-over"));
    for is_created_first in [false, true] {
        cluster.run_admin("repo delete taken-over/a");
        if is_created_first {
            cluster.run_admin("repo create taken-over/a");
        }
        fail_first_push(&cluster, create_repo_command(&cluster, &directory, "restore ."));
        for arguments in ["taken-over/a --fast-forward", name] {
            let output = expect_failure(&mut create_import(&cluster, arguments, mirror.get_path()));
            assert_contains(&output, "a restore of this repository has not finished");
        }
        assert_export_fails(&cluster, &directory, name);
    }
}

#[test]
fn import_with_a_token_that_cannot_clear_the_mark_creates_no_repository() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    local.commit_file("file", "1");
    let create_service_import = |operations: &[&str]| {
        let token = IssuedToken::issue_service_token(&cluster, "service-import", operations);
        let mut import =
            create_command(&["repo", "import", "service-import/a", "--url", &cluster.get_node(EAST_1).url]);
        import.arg(local.get_path()).env("REFQUORUM_TOKEN", token.get_token());
        import
    };
    assert_contains(&expect_failure(&mut create_service_import(&["create", "read", "write"])), "configure");
    cluster.open_remote("service-import/a").send_get(WEST_1, "").expect_status(404);
    expect_success(&mut create_service_import(&["create", "read", "write", "configure"]));
}

#[test]
fn import_lists_a_ref_that_git_does_not_clone() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["tag", "v1__2"]);
    let bundle_file = directory.path().join("source.bundle");
    local.run_git(&["bundle", "create", bundle_file.to_str().unwrap(), "--all"]);
    let mut bundle = std::fs::read(&bundle_file).unwrap();
    let offset = bundle.windows(5).position(|bytes| bytes == b"v1__2").unwrap();
    bundle[offset..][..5].copy_from_slice(b"v1..2");
    std::fs::write(&bundle_file, bundle).unwrap();
    let output =
        expect_success(&mut create_import(&cluster, "dropped-ref/a --skip-invalid-refs", bundle_file));
    assert_contains(&output, "skipped refs/tags/v1..2");
}

/// The mark `restoring` would let a repetition set the limit.
#[test]
fn restore_that_may_not_add_a_setting_changes_all_refs_or_none() {
    let (cluster, directory) =
        (TestCluster::start_private(&["--set=limits.max_refs_per_push=10"]), create_directory());
    let (local, remote) = (GitRepository::create_empty(), cluster.open_remote("unmarked/a"));
    local.commit_file("file", "1");
    let expected = local.list_refs();
    (0..11).for_each(|index| _ = local.run_git(&["tag", &format!("v{index}")]));
    expect_success(&mut create_import(&cluster, "unmarked/a", local.get_path()));
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 20})).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, "export ."));
    cluster.run_admin("repo delete unmarked/a");
    (0..11).for_each(|index| _ = local.run_git(&["tag", "--delete", &format!("v{index}")]));
    expect_success(&mut create_import(&cluster, "unmarked/a", local.get_path()));
    let output = expect_failure(&mut create_repo_command(&cluster, &directory, "restore ."));
    assert_eq!((remote.list_refs(WEST_1), read_settings(&remote)), (expected, json!(["main", null, null])));
    assert_contains(&output, "max_refs_per_push");
}
