//! `repo import`, `repo export` and `repo restore`, and the progress bars of long commands.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::export_generations::{find_newest_generation, restore_with_stock_git};
use crate::harness::*;

pub fn create_import(cluster: &TestCluster, arguments: &str, source: impl AsRef<Path>) -> Command {
    let mut command = cluster.create_admin_command(&format!("repo import {arguments}"));
    command.arg(source.as_ref());
    command
}

/// Creates a SHA-256 repository in `directory`, with one commit on its default branch `trunk`.
fn create_sha256_repository(git: &GitRepository, directory: &Path) {
    let path = directory.to_str().unwrap();
    git.run_git(&["init", "--object-format=sha256", "--initial-branch=trunk", path]);
    git.run_git(&["-C", path, "commit", "--allow-empty", "-m", "First"]);
}

#[track_caller]
pub fn assert_settings(cluster: &TestCluster, name: &str, expected: [&str; 2]) {
    let description = cluster.open_remote(name).send_get(WEST_1, "").expect_json(200);
    assert_eq!([&description["default_branch"], &description["object_format"]], expected, "name={name}");
}

/// Makes `command` use a `git` that appends its arguments to `directory/arguments` and then runs `hook`.
pub fn wrap_git(command: &mut Command, directory: &Path, hook: &str) {
    let path = std::env::var("PATH").unwrap();
    let script = format!(
        "#!/bin/sh\ndirectory=$(dirname \"$0\")\necho \"$@\" >>\"$directory/arguments\"\n{hook}\nPATH=$REAL_PATH exec git \"$@\"\n"
    );
    write_script(&directory.join("git"), &script);
    command.env("PATH", format!("{}:{path}", directory.display())).env("REAL_PATH", path);
}

/// A child process writes the file. A descriptor of this process could leak into a concurrent fork (ETXTBSY).
pub fn write_script(script_file: &Path, script: &str) {
    expect_success(Command::new("sh").args(["-c", "printf %s \"$0\" >\"$1\"", script]).arg(script_file));
    fs::set_permissions(script_file, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn imports_a_list_of_paths_and_urls_without_exposing_credentials() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (local, origin) = (GitRepository::create_with_history(60), cluster.create_remote());
    local.run_git(&["push", "--mirror", &origin.get_url(EAST_1)]);
    create_sha256_repository(&local, &directory.path().join("sha 256"));
    local.run_git(&[
        "init",
        "--bare",
        "--initial-branch=unborn",
        directory.path().join("empty.git").to_str().unwrap(),
    ]);
    local.run_git(&["checkout", "--detach", "main~3"]);
    let list_file = directory.path().join("sources");
    let list = format!(
        "bulk/absent {}\nbulk/disk {}\nbulk/url {}\nbulk/sha256 sha 256\nbulk/empty empty.git\n",
        cluster.open_remote("absent/absent").get_url(EAST_1),
        local.get_path().display(),
        origin.get_url(WEST_1),
    );
    fs::write(&list_file, &list).unwrap();
    let mut command = cluster.create_admin_command("repo import");
    command.arg("--list").arg(&list_file);
    wrap_git(&mut command, directory.path(), "");
    let report = expect_failure(&mut command);
    assert_contains(&report, "5 total, 4 imported, 1 failed");
    let arguments = fs::read_to_string(directory.path().join("arguments")).unwrap();
    assert_contains(&arguments, &format!("/{}.git", origin.name));
    assert!(!(report + &arguments).contains(&origin.token), "{arguments}");

    for name in ["bulk/disk", "bulk/url"] {
        local.assert_mirrored_at(&cluster.open_remote(name).get_url(FAR_1));
        assert_settings(&cluster, name, ["main", "sha1"]);
    }
    assert_settings(&cluster, "bulk/sha256", ["trunk", "sha256"]);
    assert_settings(&cluster, "bulk/empty", ["unborn", "sha1"]);
    cluster.open_remote("bulk/absent").send_get(EAST_1, "").expect_status(404);
    fs::write(&list_file, list.split_once('\n').unwrap().1).unwrap();
    assert_eq!(expect_success(&mut command).matches("unchanged").count(), 4);
}

#[test]
fn resumes_an_interrupted_import() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let local = GitRepository::create_empty();
    let oid = local.commit_file("file", "1");
    let packed_refs: String = (0..5010).map(|index| format!("{oid} refs/tags/{index}\n")).collect();
    fs::write(local.get_path().join(".git/packed-refs"), packed_refs).unwrap();
    let mut command = create_import(&cluster, "resumed/a", local.get_path());
    let kill_at_second_push =
        r#"[ "$(grep -c ^pack-objects "$directory/arguments")" = 2 ] && kill -KILL $PPID && exit"#;
    wrap_git(command.env("TMPDIR", directory.path()), directory.path(), kill_at_second_push);
    expect_failure(&mut command);
    let remote = cluster.open_remote("resumed/a");
    assert_eq!(remote.list_refs(EAST_1).len(), 5000);
    assert_contains(
        &expect_success(&mut create_import(&cluster, "resumed/a", local.get_path())),
        "5011 refs",
    );
    assert_eq!(remote.list_refs(WEST_1), local.list_refs());
}

#[test]
fn changes_existing_refs_and_omits_invalid_ones_only_on_request() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_with_history(10));
    let remote = cluster.open_remote("existing/a");
    let create_command =
        |options: &str| create_import(&cluster, &format!("existing/a{options}"), local.get_path());
    local.run_git(&["update-ref", "refs/stash", "main"]);
    assert_contains(&expect_failure(&mut create_command("")), "refs/stash");
    assert_contains(&expect_success(&mut create_command(" --skip-invalid-refs")), "skipped refs/stash");
    local.run_git(&["update-ref", "-d", "refs/stash"]);

    let shallow = GitRepository::clone_remote(&["--depth=1", &remote.get_url(EAST_1)]);
    assert_contains(
        &expect_failure(&mut create_import(&cluster, "existing/b", shallow.get_path())),
        "is shallow",
    );

    let imported_refs = local.list_refs();
    local.run_git(&["reset", "--hard", "main~2"]);
    local.run_git(&["branch", "--move", "topic/5", "topic"]);
    assert_contains(&expect_failure(&mut create_command("")), "refs/heads/main differs from the source");
    assert_eq!(remote.list_refs(WEST_1), imported_refs);
    expect_success(&mut create_command(" --overwrite"));
    local.assert_mirrored_at(&remote.get_url(WEST_1));
}

#[test]
fn fast_forwards_an_existing_repository_and_forces_nothing() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let remote = cluster.open_remote("forwarded/a");
    let mut import = create_import(&cluster, "forwarded/a --fast-forward", local.get_path());
    let first_oid = local.commit_file("file", "1");
    for name in ["refs/heads/deleted", "refs/heads/topic", "refs/tags/v1"] {
        local.run_git(&["update-ref", name, "main"]);
    }
    expect_success(&mut import);
    local.commit_file("file", "2");
    local.run_git(&["branch", "--move", "deleted", "new"]);
    assert_contains(
        &expect_success(&mut import),
        "kept 1 refs that the source lacks, such as refs/heads/deleted",
    );
    let mut expected = local.list_refs();
    expected.insert("refs/heads/deleted".into(), first_oid);
    assert_eq!(remote.list_refs(WEST_1), expected);
    assert_contains(&expect_success(&mut import), "unchanged");

    local.commit_file("file", "3");
    let cases: [(&[&str], &[&str], _); 3] = [
        (&["reset", "--hard", "main~2"], &["reset", "--hard", "main@{1}"], "update of refs/heads/main"),
        (&["tag", "--force", "v1"], &["tag", "--force", "v1", "topic"], "update of refs/tags/v1"),
        (&["branch", "deleted/child"], &["branch", "-D", "deleted/child"], "refs/heads/deleted conflicts"),
    ];
    for (change, reversal, message) in cases {
        local.run_git(change);
        assert_contains(&expect_failure(&mut import), message);
        assert_eq!(remote.list_refs(WEST_1), expected, "change={change:?}");
        local.run_git(reversal);
    }
    // The source lacks this commit.
    let request = build_file_commit("refs/heads/topic", Some(&expected["refs/heads/topic"]), "remote");
    expected.insert("refs/heads/topic".into(), remote.create_commit(EAST_1, &request));
    assert_contains(&expect_failure(&mut import), "update of refs/heads/topic");
    assert_eq!(remote.list_refs(WEST_1), expected);
    assert!(remote.send_get(WEST_1, "").expect_json(200)["transfer_state"].is_null());
}

#[test]
fn fast_forward_keeps_a_concurrent_push_and_leaves_no_transfer_state() {
    for (phase, is_success_expected) in [("before", false), ("after", true)] {
        let (cluster, local, directory) =
            (TestCluster::get_shared(), GitRepository::create_empty(), create_directory());
        let remote = cluster.open_remote(&format!("raced-forward/{phase}"));
        let mut import =
            create_import(&cluster, &format!("{} --fast-forward", remote.name), local.get_path());
        local.commit_file("file", "1");
        expect_success(&mut import);
        local.commit_file("file", "2");
        let pushed_oid = local.commit_file("file", "3");
        local.run_git(&["reset", "--hard", "main~"]);
        let hook = format!(
            r#"[ "$1" = {phase}:git-receive-pack ] && git -C '{}' push '{}' {pushed_oid}:refs/heads/main"#,
            local.get_path().display(),
            remote.get_url(WEST_1)
        );
        cluster.hook_requests(&mut import, directory.path(), &hook);
        assert_eq!(import.output().unwrap().status.success(), is_success_expected, "phase={phase}");
        remote.assert_refs(&[("refs/heads/main", &pushed_oid)]);
        assert!(remote.send_get(WEST_1, "").expect_json(200)["transfer_state"].is_null(), "phase={phase}");
    }
}

#[test]
fn restores_an_export_into_a_new_cluster() {
    let (local, directory) = (GitRepository::create_with_history(60), create_directory());
    let create_command = |cluster: &TestCluster, line: &str| {
        let mut command = cluster.create_admin_command(line);
        command.current_dir(&directory);
        command
    };
    let start_empty_cluster = || {
        let cluster = TestCluster::start_private(&[]);
        let example_name = cluster.run_admin("repo list");
        cluster.run_admin(&format!("repo delete {example_name}"));
        cluster
    };
    let cluster = start_empty_cluster();
    create_sha256_repository(&local, &directory.path().join("sha256"));
    expect_success(&mut create_command(&cluster, "repo import b/sha256 sha256"));
    cluster.run_admin("repo create b/empty --default-branch trunk --object-format sha256");
    // A bundle cannot express this default branch, because it does not exist.
    cluster.run_admin("repo create a/history --default-branch unborn");
    let push_refs =
        || local.run_git(&["push", "--mirror", &cluster.open_remote("a/history").get_url(EAST_1)]);
    let mut export_command = create_command(&cluster, "repo export backup");
    wrap_git(&mut export_command, directory.path(), "");
    let mut export_all = || expect_success(&mut export_command);
    push_refs();
    assert_eq!(export_all().matches("exported").count(), 3);
    local.commit_file("file", "after the first export");
    push_refs();
    assert_eq!(export_all().matches("unchanged").count(), 2);
    assert_contains(&expect_failure(&mut create_command(&cluster, "repo export backup a/typo")), "not_found");
    assert!(!directory.path().join("arguments").exists(), "an export runs no Git command");
    let sha256_refs = cluster.open_remote("b/sha256").list_refs(EAST_1);
    drop(cluster);
    let generation = find_newest_generation(directory.path().join("backup"), "a/history");
    assert_eq!(restore_with_stock_git(&generation), local.list_refs());
    let bundle_file = generation.join("0.bundle");

    let cluster = start_empty_cluster();
    let bundle = fs::read(&bundle_file).unwrap();
    fs::write(&bundle_file, &bundle[..bundle.len() - 100]).unwrap();
    let mut restore_all = create_command(&cluster, "repo restore backup");
    assert_contains(&expect_failure(&mut restore_all), "3 total, 2 imported, 1 failed");
    assert_eq!(cluster.run_admin("repo list"), "b/empty\nb/sha256");
    fs::write(&bundle_file, bundle).unwrap();
    assert_eq!(expect_success(&mut restore_all).matches("unchanged").count(), 2);
    assert_contains(
        &expect_failure(&mut create_command(&cluster, "repo restore backup c")),
        "no export of c",
    );

    local.assert_mirrored_at(&cluster.open_remote("a/history").get_url(FAR_1));
    assert_eq!(cluster.open_remote("b/sha256").list_refs(FAR_1), sha256_refs);
    assert_settings(&cluster, "a/history", ["unborn", "sha1"]);
    assert_settings(&cluster, "b/sha256", ["trunk", "sha256"]);
    assert_settings(&cluster, "b/empty", ["trunk", "sha256"]);
}

#[test]
fn exports_one_atomic_view_during_updates() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oids = ["1", "2"].map(|content| local.commit_file("file", content));
    local.run_git(&[
        "push",
        &remote.get_url(EAST_1),
        "main:keep",
        "main~1:refs/heads/main",
        "main~1:refs/tags/0",
    ]);
    let export_repeatedly = || {
        for _ in 0..10 {
            let mut command = cluster.create_admin_command(&format!("repo export . {}", remote.name));
            expect_success(command.current_dir(&directory));
            let refs = restore_with_stock_git(&find_newest_generation(&directory, &remote.name));
            let tag_count = refs.keys().filter(|name| name.starts_with("refs/tags/")).count();
            assert_eq!(refs[MAIN], oids[(tag_count - 1) % 2], "tag_count={tag_count}");
        }
    };
    std::thread::scope(|scope| {
        let exporter = scope.spawn(export_repeatedly);
        // Each transaction alternates `main` and creates a tag.
        for index in (1..).take_while(|_| !exporter.is_finished()) {
            let [old_oid, new_oid] = [index - 1, index].map(|index: usize| Some(&*oids[index % 2]));
            let updates = [(MAIN, old_oid, new_oid), (&format!("refs/tags/{index}"), None, new_oid)];
            remote.update_refs(EAST_1, &updates).expect_status(200);
        }
    });
}

#[test]
fn shows_progress_bars_only_on_a_terminal() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let local = GitRepository::create_with_history(10);
    let create_slow_import = |name| {
        let mut command = create_import(&cluster, name, local.get_path());
        wrap_git(
            &mut command,
            directory.path(),
            r#"[ "$1" = clone ] && printf 'Counting objects: 7\r' >&2 && sleep 1"#,
        );
        command
    };
    let output = run_on_terminal(&create_slow_import("progress/a"));
    for expected in
        ["0/1 repositories", "progress/a Counting objects: 7", "progress/a  imported", "1 total, 1 imported"]
    {
        assert_contains(&output, expected);
    }
    let output = create_slow_import("progress/b").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "1 total, 1 imported\n");

    let output = run_on_terminal(&cluster.create_admin_command("cluster wait absent --timeout 1s"));
    assert_contains(&output, "0/0 seats");
}

/// The wrapper rejects what Git before 2.38.2 rejects.
#[test]
fn imports_with_a_git_that_rejects_origin_for_a_mirror() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let local = GitRepository::create_with_history(3);
    let mut import = create_import(&cluster, "old-git/a", local.get_path());
    wrap_git(&mut import, directory.path(), r#"case "$*" in clone*--origin*) exit 128; esac"#);
    expect_success(&mut import);
    local.assert_mirrored_at(&cluster.open_remote("old-git/a").get_url(EAST_1));
}

#[test]
fn fast_forward_undoes_no_reset_deletion_or_erasure() {
    let (cluster, local) =
        (TestCluster::start_private(&["--set=group_count=1"]), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.commit_file("file", "2");
    local.run_git(&["branch", "topic"]);
    for (name, refspec, message) in [
        ("reverted/reset", "+main~:refs/heads/main", "a forced update has removed"),
        ("reverted/deleted", ":refs/heads/topic", "refs/heads/topic was deleted"),
    ] {
        let remote = cluster.open_remote(name);
        let mut import = create_import(&cluster, &format!("{name} --fast-forward"), local.get_path());
        expect_success(&mut import);
        local.run_git(&["push", &remote.get_url(EAST_1), refspec]);
        let expected = remote.list_refs(WEST_1);
        local.commit_file("file", name);
        assert_contains(&expect_failure(&mut import), message);
        cluster.run_admin(&format!("repo gc {name} --retention 0s"));
        assert_contains(&expect_failure(&mut import), "an erasure has purged the ref history");
        assert_eq!(remote.list_refs(WEST_1), expected);
    }
}

#[test]
fn repeated_import_undoes_a_deletion_only_with_overwrite() {
    let (cluster, local) =
        (TestCluster::start_private(&["--set=group_count=1"]), GitRepository::create_empty());
    local.commit_file("file", "1");
    let remote = cluster.open_remote("repeated/import");
    let mut import = create_import(&cluster, &remote.name, local.get_path());
    expect_success(&mut import);
    local.run_git(&["branch", "topic"]);
    expect_success(&mut import);
    local.run_git(&["push", &remote.get_url(EAST_1), ":refs/heads/topic"]);
    assert_contains(&expect_failure(&mut import), "refs/heads/topic was deleted");
    cluster.run_admin(&format!("repo gc {} --retention 0s", remote.name));
    assert_contains(&expect_failure(&mut import), "an erasure has purged the ref history");
    assert_eq!(remote.read_ref(WEST_1, "refs/heads/topic"), None);
    expect_success(import.arg("--overwrite"));
    assert!(remote.read_ref(WEST_1, "refs/heads/topic").is_some());
}

#[test]
fn import_into_an_unfinished_or_empty_repository_undoes_no_erasure() {
    let (cluster, local) =
        (TestCluster::start_private(&["--set=group_count=1"]), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    for (name, state) in [("erased/unfinished", json!("importing")), ("erased/empty", json!(null))] {
        let remote = cluster.open_remote(name);
        remote.call_api(EAST_1, "PUT", "", &json!({"transfer_state": state})).expect_status(201);
        for refspec in ["topic", ":refs/heads/topic"] {
            local.run_git(&["push", &remote.get_url(EAST_1), refspec]);
        }
        cluster.run_admin(&format!("repo gc {name} --retention 0s"));
        let mut import = create_import(&cluster, name, local.get_path());
        assert_contains(&expect_failure(&mut import), "an erasure has purged the ref history");
        assert_eq!(remote.read_ref(WEST_1, "refs/heads/topic"), None);
        expect_success(import.arg("--overwrite"));
    }
}

#[test]
fn fast_forward_undoes_no_push_that_has_left_the_history() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    local.commit_file("file", "2");
    local.run_git(&["branch", "topic"]);
    let create_command = |name| create_import(&cluster, &format!("{name} --fast-forward"), local.get_path());
    expect_success(&mut create_command("expired/mirror"));
    let pushes = [("expired/reset", "+main~:refs/heads/main"), ("expired/deleted", ":refs/heads/topic")];
    for (name, refspec) in pushes {
        expect_success(&mut create_command(name));
        local.run_git(&["push", &cluster.open_remote(name).get_url(EAST_1), refspec]);
    }
    local.commit_file("file", "3");
    for (name, _) in pushes {
        wait_until("the ref history is empty", || {
            cluster.run_admin(&format!("repo gc {name}"));
            ["main", "topic"].iter().all(|branch| {
                cluster.run_admin(&format!("repo history {name} refs/heads/{branch}")).is_empty()
            })
        });
        let remote = cluster.open_remote(name);
        let expected = remote.list_refs(WEST_1);
        assert_contains(&expect_failure(&mut create_command(name)), "may have changed since the last import");
        assert_eq!(remote.list_refs(WEST_1), expected);

        // An import that finds equal refs records them, after which the next one succeeds.
        local.run_git(&["push", &remote.get_url(EAST_1), "main", "topic"]);
        let read_version = || remote.send_get(WEST_1, "").expect_json(200)["settings_version"].clone();
        let settings_version = read_version();
        expect_success(&mut create_command(name));
        local.commit_file("file", name);
        expect_success(&mut create_command(name));
        assert_eq!(read_version(), settings_version);
    }
    expect_success(&mut create_command("expired/mirror"));
    assert_eq!(cluster.open_remote("expired/mirror").list_refs(WEST_1), local.list_refs());
}

/// Waits until the histories of `main` and `topic` have expired.
fn wait_for_history_expiry(cluster: &TestCluster, name: &str) {
    wait_until("the ref history is empty", || {
        cluster.run_admin(&format!("repo gc {name}"));
        let read_history = |branch| cluster.run_admin(&format!("repo history {name} refs/heads/{branch}"));
        ["main", "topic"].map(read_history).iter().all(String::is_empty)
    });
}

#[test]
fn fast_forward_undoes_no_expired_pushes_that_have_returned_to_the_checkpoint() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    let create_command = |name| create_import(&cluster, &format!("{name} --fast-forward"), local.get_path());
    let cases = [
        ("returned/reset", ["main", "+main~:refs/heads/main"]),
        ("returned/deleted", ["topic", ":refs/heads/topic"]),
    ];
    cases.into_iter().for_each(|(name, _)| _ = expect_success(&mut create_command(name)));
    local.commit_file("file", "2");
    local.run_git(&["branch", "topic"]);
    for (name, refspecs) in cases {
        let remote = cluster.open_remote(name);
        let expected = remote.list_refs(WEST_1);
        refspecs.iter().for_each(|refspec| _ = local.run_git(&["push", &remote.get_url(EAST_1), refspec]));
        wait_for_history_expiry(&cluster, name);
        assert_contains(&expect_failure(&mut create_command(name)), "may have changed since the last import");
        // A write of the root removes the tombstone of the ref.
        remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 30})).expect_status(200);
        assert_contains(&expect_failure(&mut create_command(name)), "may have changed since the last import");
        assert_eq!(remote.list_refs(WEST_1), expected);
    }
}

#[test]
fn fast_forward_undoes_no_expired_deletion_after_the_clocks_are_set_back() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let nodes = NODES.map(|name| PreloadedNode::replace_process(&cluster, name));
    let (local, remote) = (GitRepository::create_empty(), cluster.open_remote("clocks/app"));
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    // `--dir` does not find the replaced processes.
    let url = &cluster.get_node(EAST_1).url;
    let create_admin_command = |line: &str| {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.args(["--url", url]).env("REFQUORUM_TOKEN", &cluster.description.admin_token);
        command
    };
    let mut import = create_admin_command("repo import clocks/app --fast-forward");
    import.arg(local.get_path());
    expect_success(&mut import);
    local.run_git(&["push", &remote.get_url(EAST_1), ":refs/heads/topic"]);
    wait_until("the ref history is empty", || {
        expect_success(&mut create_admin_command("repo gc clocks/app"));
        expect_success(&mut create_admin_command("repo history clocks/app refs/heads/topic")).is_empty()
    });
    // A write of the root must keep the age of the checkpoint.
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 30})).expect_status(200);
    nodes.iter().for_each(|node| node.set_clock_offset(-120));
    // The nodes measure the cluster time shortly after a jump.
    for _ in 0..5 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        // Replicas expire an entry at different moments, so a later listing can have the deletion again.
        wait_until("only the checkpoint prevents the import", || {
            let output = expect_failure(&mut import);
            let is_deletion_listed = !output.contains("may have changed since the last import");
            if is_deletion_listed {
                assert_contains(&output, "refs/heads/topic was deleted in the repository");
                expect_success(&mut create_admin_command("repo gc clocks/app"));
            }
            !is_deletion_listed
        });
    }
    assert!(!remote.list_refs(WEST_1).contains_key("refs/heads/topic"));
}

#[test]
fn import_into_an_unfinished_or_empty_repository_undoes_no_deletion() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    for (name, state) in [("deleted/unfinished", json!("importing")), ("deleted/empty", json!(null))] {
        let remote = cluster.open_remote(name);
        remote.call_api(EAST_1, "PUT", "", &json!({"transfer_state": state})).expect_status(201);
        for refspec in ["topic", ":refs/heads/topic"] {
            local.run_git(&["push", &remote.get_url(EAST_1), refspec]);
        }
        let mut import = create_import(&cluster, name, local.get_path());
        assert_contains(&expect_failure(&mut import), "lacks a ref of the source");
        wait_for_history_expiry(&cluster, name);
        assert_contains(&expect_failure(&mut import), "may have changed since the last import");
        assert!(remote.list_refs(WEST_1).is_empty());
        expect_success(import.arg("--overwrite"));
    }
}

#[test]
fn import_resumes_and_fills_an_unused_repository_after_retention() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    let [unused, partial] = ["aged/unused", "aged/partial"].map(|name| cluster.open_remote(name));
    unused.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    for size in [1 << 30, 1 << 29] {
        unused.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": size})).expect_status(200);
    }
    partial.call_api(EAST_1, "PUT", "", &json!({"transfer_state": "importing"})).expect_status(201);
    local.run_git(&["push", &partial.get_url(EAST_1), "main"]);
    wait_for_history_expiry(&cluster, &partial.name);
    for remote in [unused, partial] {
        expect_success(&mut create_import(&cluster, &remote.name, local.get_path()));
        assert_eq!(remote.list_refs(WEST_1), local.list_refs());
    }
}

#[test]
fn import_into_an_emptied_repository_undoes_no_deletion_that_a_write_of_the_root_hides() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let (local, remote) = (GitRepository::create_empty(), cluster.open_remote("emptied/app"));
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    for refspec in ["topic", ":refs/heads/topic"] {
        local.run_git(&["push", &remote.get_url(EAST_1), refspec]);
    }
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 30})).expect_status(200);
    wait_for_history_expiry(&cluster, &remote.name);
    let mut import = create_import(&cluster, &remote.name, local.get_path());
    assert_contains(&expect_failure(&mut import), "may have changed since the last import");
    assert!(remote.list_refs(WEST_1).is_empty());
    expect_success(import.arg("--overwrite"));
}

#[test]
fn fast_forward_follows_keyed_changes_of_the_settings_and_the_name() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    local.commit_file("file", "1");
    expect_success(&mut create_import(&cluster, "reconfigured/old", local.get_path()));
    let remote = cluster.open_remote("reconfigured/old");
    remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    // The purge has written an internal register, which only a later checkpoint covers.
    expect_success(&mut create_import(&cluster, "reconfigured/old --fast-forward", local.get_path()));
    cluster.run_admin("repo update reconfigured/old --read-only true");
    cluster.run_admin("repo rename reconfigured/old reconfigured/new");
    local.commit_file("file", "2");
    expect_success(&mut create_import(&cluster, "reconfigured/new --fast-forward", local.get_path()));
    assert_eq!(cluster.open_remote("reconfigured/new").list_refs(WEST_1), local.list_refs());
}

#[test]
fn import_resumes_after_a_large_push_and_retention() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=retention=2s"]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    let oid = local.run_git(&["rev-parse", "HEAD"]);
    // More than 64 KiB of refs take the lock of large updates.
    let lines: String = (0..1100).map(|index| format!("{} refs/tags/{index:04}\n", oid.trim())).collect();
    std::fs::write(local.get_path().join(".git/packed-refs"), lines).unwrap();
    let [partial, deleted] = ["large/partial", "large/deleted"].map(|name| cluster.open_remote(name));
    for remote in [&partial, &deleted] {
        remote.call_api(EAST_1, "PUT", "", &json!({"transfer_state": "importing"})).expect_status(201);
        local.run_git(&["push", &remote.get_url(EAST_1), "main", "refs/tags/*:refs/tags/*"]);
    }
    for refspec in ["topic", ":refs/heads/topic"] {
        local.run_git(&["push", &deleted.get_url(EAST_1), refspec]);
    }
    for remote in [&partial, &deleted] {
        wait_for_history_expiry(&cluster, &remote.name);
    }
    expect_success(&mut create_import(&cluster, &partial.name, local.get_path()));
    assert_eq!(partial.list_refs(WEST_1), local.list_refs());
    let error = expect_failure(&mut create_import(&cluster, &deleted.name, local.get_path()));
    assert_contains(&error, "may have changed since the last import");
}

#[test]
fn fast_forward_follows_an_update_that_changes_no_setting() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (local, remote) = (GitRepository::create_empty(), cluster.open_remote("unchanged/mirror"));
    let mut import = create_import(&cluster, "unchanged/mirror --fast-forward", local.get_path());
    local.commit_file("file", "1");
    expect_success(&mut import);
    remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    cluster.run_admin("repo update unchanged/mirror --read-only false --max-stored-size none");
    local.commit_file("file", "2");
    expect_success(&mut import);
    assert_eq!(remote.list_refs(WEST_1), local.list_refs());
}

#[test]
fn fast_forward_follows_imports_with_concurrent_collections() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (local, remote) = (GitRepository::create_empty(), cluster.open_remote("collected/mirror"));
    let create_command = || create_import(&cluster, "collected/mirror --fast-forward", local.get_path());
    local.commit_file("file", "first");
    expect_success(&mut create_command());
    std::thread::scope(|scope| {
        let importer = scope.spawn(|| {
            for index in 0..15 {
                local.commit_file("file", index.to_string());
                expect_success(&mut create_command());
            }
        });
        while !importer.is_finished() {
            remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0}));
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    assert_eq!(remote.list_refs(WEST_1), local.list_refs());
}

#[test]
fn fast_forward_undoes_no_push_that_a_collection_has_purged() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    local.commit_file("file", "2");
    // Each of these retentions writes another horizon register.
    for retention_seconds in [0, 1] {
        let name = format!("purged/{retention_seconds}");
        let remote = cluster.open_remote(&name);
        let mut import = create_import(&cluster, &format!("{name} --fast-forward"), local.get_path());
        let purge_history = || {
            wait_until("the ref history is empty", || {
                let request = serde_json::json!({"retention_seconds": retention_seconds});
                remote.call_api(EAST_1, "POST", "/gc", &request);
                cluster.run_admin(&format!("repo history {name} refs/heads/main")).is_empty()
            });
        };
        expect_success(&mut import);
        for content in ["3", "4"] {
            local.commit_file("file", format!("{name} {content}"));
            expect_success(&mut import);
            purge_history();
        }
        local.run_git(&["push", &remote.get_url(EAST_1), "+main~:refs/heads/main"]);
        let expected = remote.list_refs(WEST_1);
        purge_history();
        assert_contains(&expect_failure(&mut import), "may have changed since the last import");
        assert_eq!(remote.list_refs(WEST_1), expected);
    }
}

#[test]
fn fast_forward_that_exceeds_one_push_changes_all_refs_or_none() {
    let limits = ["max_pack_size=1MiB", "max_object_size=700KiB", "max_refs_per_push=10"];
    let arguments = limits.map(|limit| format!("--set=limits.{limit}"));
    let cluster = TestCluster::start_private(&arguments.each_ref().map(String::as_str));
    let (local, remote) = (GitRepository::create_empty(), cluster.open_remote("divided/a"));
    let mut import = create_import(&cluster, "divided/a --fast-forward", local.get_path());
    local.commit_file("file", "1");
    expect_success(&mut import);
    let expected = local.list_refs();
    (0..3).for_each(|_| _ = local.commit_file("file", generate_random_bytes(600_000)));
    let oid = local.run_git_with_input(&["hash-object", "-w", "--stdin"], &generate_random_bytes(800_000));
    local.run_git(&["tag", "large", str::from_utf8(&oid).unwrap().trim()]);
    assert_contains(&expect_failure(&mut import), "max_object_size");
    assert_eq!(remote.list_refs(WEST_1), expected);

    local.run_git(&["tag", "--delete", "large"]);
    (0..10).for_each(|index| _ = local.run_git(&["tag", &format!("v{index}")]));
    assert_contains(&expect_failure(&mut import), "max_refs_per_push");
    assert_eq!(remote.list_refs(WEST_1), expected);
    assert!(remote.send_get(WEST_1, "").expect_json(200)["transfer_state"].is_null());

    local.run_git(&["tag", "--delete", "v9"]);
    expect_success(&mut import);
    local.assert_mirrored_at(&remote.get_url(WEST_1));
}

/// The ref has never had the source's value, but a descendant of it.
#[test]
fn fast_forward_restores_no_ancestor_of_a_removed_commit() {
    let cluster = TestCluster::get_shared();
    for is_commit_in_source in [true, false] {
        let (local, remote) = (GitRepository::create_empty(), cluster.create_remote());
        let mut import =
            create_import(&cluster, &format!("{} --fast-forward", remote.name), local.get_path());
        let first_oid = local.commit_file("file", "1");
        expect_success(&mut import);
        local.commit_file("file", "2");
        let client = GitRepository::clone_remote(&[local.get_path().to_str().unwrap()]);
        client.commit_file("file", "3");
        for refspec in ["main", "+main~2:refs/heads/main"] {
            client.run_git(&["push", &remote.get_url(EAST_1), refspec]);
        }
        if is_commit_in_source {
            local.run_git(&["fetch", client.get_path().to_str().unwrap(), "main"]);
        }
        assert_contains(&expect_failure(&mut import), "a forced update has removed");
        remote.assert_refs(&[(MAIN, &first_oid)]);
    }
}
