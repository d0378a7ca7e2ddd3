//! Exports and imports under renames, recreations, kills, limits and the operator's Git configuration.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use refquorum_config::TEMPORARY_FILE_PREFIX;
use serde_json::{Value, json};

use crate::damaged_objects::stop_and_damage_named_node;
use crate::export_generations::{find_newest_generation, list_generations};
use crate::harness::*;
use crate::transfer::{assert_settings, create_import, wrap_git};

pub type RefMap = BTreeMap<String, String>;

/// A script for [`TestCluster::hook_requests`].
pub const REJECT_PUSHES: &str = r#"[ "$1" = before:git-receive-pack ] && exit 1"#;

/// Creates a `repo` command whose relative paths resolve against `directory`.
pub fn create_repo_command(cluster: &TestCluster, directory: impl AsRef<Path>, line: &str) -> Command {
    let mut command = cluster.create_admin_command(&format!("repo {line}"));
    command.current_dir(directory);
    command
}

/// Creates `name` with one commit that no other repository has, and returns its refs.
pub fn create_distinct_repository(cluster: &TestCluster, name: &str) -> RefMap {
    let local = GitRepository::create_empty();
    local.commit_file("file", generate_random_bytes(2000));
    expect_success(&mut create_import(cluster, name, local.get_path()));
    local.list_refs()
}

/// Deletes the repository `name`, restores it from `directory`, and returns its refs.
fn restore_refs(cluster: &TestCluster, directory: impl AsRef<Path>, name: &str) -> RefMap {
    restore_with_options(cluster, directory, name, &[])
}

fn restore_with_options(
    cluster: &TestCluster,
    directory: impl AsRef<Path>,
    name: &str,
    options: &[&str],
) -> RefMap {
    cluster.open_remote(name).call_api(EAST_1, "DELETE", "", &Value::Null);
    expect_success(create_repo_command(cluster, directory, &format!("restore . {name}")).args(options));
    cluster.open_remote(name).list_refs(WEST_1)
}

#[test]
fn restores_ambiguous_names_replace_refs_and_the_size_limit() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let [first, second] = ["1", "2"].map(|content| local.commit_file("file", content));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let refs = [
        ("refs/heads/refs/heads/main".into(), &first),
        (format!("refs/replace/{first}"), &second),
        (format!("refs/replace/{second}"), &first),
    ];
    for (name, oid) in refs {
        remote.update_refs(EAST_1, &[(&name, None, Some(oid))]).expect_status(200);
    }
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    let expected = remote.list_refs(EAST_1);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    assert_eq!(restore_refs(&cluster, &directory, &remote.name), expected);
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["max_stored_size"], 1);

    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": null})).expect_status(200);
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    assert_contains(&expect_failure(&mut restore), "max_stored_size differs");
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["max_stored_size"], Value::Null);
}

/// Fails for a new setting of the API until it has a value here, and the export and the restore carry that.
#[test]
fn exports_and_restores_every_setting() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "every-setting/a");
    let values = json!({
        "allow_fsck_errors": true, "default_branch": "trunk", "max_stored_size": 1 << 30,
        "protected_refs": ["refs/tags/*"], "read_only": true, "origin_id": "0123456789abcdef01234567",
    });
    let api: Value = serde_json::from_str(include_str!("../../docs/openapi.json")).unwrap();
    let schemas = &api["components"]["schemas"];
    let property_lists = [
        &schemas["UpdateRepositoryRequest"]["properties"],
        &schemas["SettingsDescription"]["allOf"][1]["properties"],
    ];
    for field in property_lists.into_iter().flat_map(|properties| properties.as_object().unwrap().keys()) {
        // An export fails a repository with a `transfer_state`, and a restore records its own checkpoint.
        let is_exempt =
            ["import_checkpoint", "old_settings_version", "transfer_state"].contains(&field.as_str());
        assert!(is_exempt || values.get(field).is_some(), "the setting {field} has no test value");
    }
    let remote = cluster.open_remote(name);
    let create_command = |line| create_repo_command(&cluster, &directory, line);
    create_distinct_repository(&cluster, name);
    expect_success(&mut create_command("export . every-setting"));
    for (field, value) in values.as_object().unwrap() {
        remote.call_api(EAST_1, "PATCH", "", &json!({field: value})).expect_status(200);
        assert_contains(&expect_success(&mut create_command("export . every-setting")), "exported");
    }
    let assert_values = || {
        let mut description = remote.send_get(WEST_1, "").expect_json(200);
        // That request adds an origin, and keeps the first.
        description["origin_id"] = description["added_origin_ids"][0].take();
        for (field, value) in values.as_object().unwrap() {
            assert_eq!(description[field], *value, "field={field}");
        }
    };
    restore_refs(&cluster, &directory, name);
    assert_values();

    restore_with_options(&cluster, &directory, name, &["--generation=1"]);
    let mut restore = create_command("restore . every-setting/a --generation=2");
    assert_contains(&expect_failure(&mut restore), "only the export has allow_fsck_errors");
    expect_success(&mut create_command("restore . --overwrite"));
    assert_values();
}

#[test]
fn keeps_the_export_of_a_repository_whose_name_is_used_again() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "reused/a");
    let mut export = create_repo_command(&cluster, &directory, "export . reused");
    let first_refs = create_distinct_repository(&cluster, name);
    expect_success(&mut export);
    cluster.run_admin("repo delete reused/a");
    cluster.run_admin("repo create reused/a");
    expect_success(&mut export);
    assert!(restore_refs(&cluster, &directory, name).is_empty());
    assert_eq!(list_generations(&directory, name).len(), 2);
    assert_eq!(restore_with_options(&cluster, &directory, name, &["--generation=1"]), first_refs);
}

#[test]
fn restores_and_then_keeps_an_export_of_the_previous_release() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "released/a");
    let local = GitRepository::create_with_history(3);
    fs::create_dir(directory.path().join("released")).unwrap();
    local.run_git(&[
        "bundle",
        "create",
        directory.path().join("released/a.bundle").to_str().unwrap(),
        "--all",
    ]);
    let metadata = r#"{"default_branch":"main","object_format":"sha1","has_bundle":true}"#;
    fs::write(directory.path().join("released/a.json"), metadata).unwrap();
    assert_eq!(restore_refs(&cluster, &directory, name), local.list_refs());
    cluster.run_admin("repo delete released/a");
    create_distinct_repository(&cluster, name);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . released"));
    assert_eq!(restore_with_options(&cluster, &directory, name, &["--generation=0"]), local.list_refs());
}

/// Each step of an export ends with a sync, so the kills leave every intermediate state.
#[test]
fn export_that_is_killed_at_any_sync_leaves_the_old_or_the_new_repository() {
    let (cluster, name) = (TestCluster::get_shared(), "killed/a");
    let mut old_refs = create_distinct_repository(&cluster, name);
    for sync_number in 1.. {
        let directory = create_directory();
        let create_export = || create_repo_command(&cluster, &directory, "export . killed");
        expect_success(&mut create_export());
        cluster.run_admin("repo delete killed/a");
        cluster.run_admin("repo create killed/a --default-branch trunk");
        let local = GitRepository::create_empty();
        local.commit_file("file", generate_random_bytes(100));
        local.run_git(&["push", &cluster.open_remote(name).get_url(EAST_1), "main:trunk"]);
        let new_refs = cluster.open_remote(name).list_refs(EAST_1);

        let mut export = create_export();
        let _library = preload_faults(&mut export, sync_number);
        let is_complete = export.output().unwrap().status.success();
        let actual = restore_refs(&cluster, &directory, name);
        assert!(actual == new_refs || (!is_complete && actual == old_refs), "sync_number={sync_number}");
        assert_settings(&cluster, name, [if actual == new_refs { "trunk" } else { "main" }, "sha1"]);
        if is_complete {
            assert!(sync_number > 3, "sync_number={sync_number}");
            break;
        }
        cluster.run_admin("repo delete killed/a");
        old_refs = create_distinct_repository(&cluster, name);
    }
}

#[test]
fn does_not_mix_two_names_on_a_file_system_that_ignores_letter_case() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    fs::create_dir(directory.path().join("case")).unwrap();
    std::os::unix::fs::symlink("case", directory.path().join("Case")).unwrap();
    let [upper_refs, _] = ["Case/a", "case/a"].map(|name| create_distinct_repository(&cluster, name));
    let mut export = create_repo_command(&cluster, &directory, "export . Case case --jobs 1");
    assert_contains(&expect_failure(&mut export), "is the export of Case/a");
    fs::remove_file(directory.path().join("Case")).unwrap();
    assert_eq!(restore_refs(&cluster, &directory, "Case/a"), upper_refs);
}

#[test]
fn writes_a_damaged_bundle_again() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let expected = create_distinct_repository(&cluster, "damaged/a");
    let mut export = create_repo_command(&cluster, &directory, "export . damaged");
    expect_success(&mut export);
    let find_bundle_file = || find_newest_generation(&directory, "damaged/a").join("0.bundle");
    let bundle = fs::read(find_bundle_file()).unwrap();
    let mut inverted = bundle.clone();
    inverted[bundle.len() / 2] ^= 1;
    for content in [&bundle[..bundle.len() / 2], &inverted] {
        fs::write(find_bundle_file(), content).unwrap();
        assert_contains(&expect_success(&mut export), "exported");
        assert_contains(&expect_success(&mut export), "unchanged");
    }
    assert_eq!(restore_refs(&cluster, &directory, "damaged/a"), expected);
}

#[test]
fn exports_repositories_that_are_renamed_or_swapped_during_the_run() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let [a_refs, b_refs, c_refs] =
        ["renames/a", "renames/b", "renames/c"].map(|name| create_distinct_repository(&cluster, name));
    let mut export = create_repo_command(&cluster, &directory, "export . renames --jobs 1");
    // The first bundle is that of `a`. It then swaps its name with `b`, and `c` gets a name that sorts first.
    let hook = r#"[ "$1" = after:git-upload-pack ] && mkdir "$directory/@done" 2>/dev/null && for names in a:t b:a t:b c:0; do
        "$EXECUTABLE" repo rename "renames/${names%:*}" "renames/${names#*:}" --dir "$CLUSTER" >/dev/null; done"#;
    cluster.hook_requests(&mut export, directory.path(), hook);
    expect_success(&mut export);
    for (name, expected) in [("renames/a", b_refs), ("renames/b", a_refs), ("renames/0", c_refs)] {
        assert_eq!(restore_refs(&cluster, &directory, name), expected, "name={name}");
    }
}

#[test]
fn exports_a_repository_again_whose_files_a_renamed_one_has_replaced() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let [a_refs, _, z_refs] =
        ["covered/a", "covered/b", "covered/z"].map(|name| create_distinct_repository(&cluster, name));
    let mut export = create_repo_command(&cluster, &directory, "export . covered --jobs 1");
    // Each bundle has its renames. The third is that of `z`, under the name of the first.
    let hook = r#"[ "$1" = after:git-upload-pack ] && for names in $(case $(grep -c "$1" "$directory/requests") in
        1) echo z:y;; 2) echo a:old y:a;; 3) echo a:final;; esac); do
        "$EXECUTABLE" repo rename "covered/${names%:*}" "covered/${names#*:}" --dir "$CLUSTER" >/dev/null; done"#;
    cluster.hook_requests(&mut export, directory.path(), hook);
    expect_success(&mut export);
    for (name, expected) in [("covered/old", a_refs), ("covered/final", z_refs)] {
        assert_eq!(restore_refs(&cluster, &directory, name), expected, "name={name}");
    }
}

#[test]
fn restores_a_repository_that_exceeds_the_limits_of_one_push() {
    let arguments = ["--set=limits.max_pack_size=1MiB", "--set=limits.max_refs_per_push=10"];
    let (cluster, directory) = (TestCluster::start_private(&arguments), create_directory());
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    for index in 0..8 {
        local.commit_file("file", generate_random_bytes(600_000));
        let tags = [0, 1, 2].map(|number| format!("main:refs/tags/{index}-{number}"));
        let tags: Vec<_> = tags.iter().map(String::as_str).filter(|_| index > 3).collect();
        local.run_git(&[&["push", &remote.get_url(EAST_1), "main"], &tags[..]].concat());
    }
    // These names mean something to `git rev-list --bisect`.
    local.run_git(&["push", &remote.get_url(EAST_1), "main:refs/bisect/good-1", "main~:refs/bisect/bad"]);
    let expected = remote.list_refs(EAST_1);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    assert_eq!(restore_refs(&cluster, &directory, &remote.name), expected);
}

#[test]
fn overwrites_a_repository_at_its_ref_limit() {
    let (cluster, local) =
        (TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]), GitRepository::create_empty());
    let (oid, remote) = (local.commit_file("file", "1"), cluster.open_remote("full/a"));
    expect_success(&mut create_import(&cluster, "full/a", local.get_path()));
    let (prefix, mut indexes) = (format!("refs/tags/{}", vec!["x".repeat(240); 4].join("/")), 0..);
    for batch_size in [500, 20, 1] {
        wait_until("the limit is reached", || {
            let names: Vec<_> =
                indexes.by_ref().take(batch_size).map(|index| format!("{prefix}/{index}")).collect();
            let updates: Vec<_> = names.iter().map(|name| (&**name, None, Some(&*oid))).collect();
            remote.update_refs(EAST_1, &updates).status == 422
        });
    }
    local.run_git(&["branch", &vec!["y".repeat(250); 4].join("/")]);
    // The deleted refs count until their tombstones are purged.
    let mut import = create_import(&cluster, "full/a --overwrite", local.get_path());
    wait_until("the import succeeds", || import.output().unwrap().status.success());
    assert_eq!(remote.list_refs(WEST_1), local.list_refs());
}

#[test]
fn export_tries_a_failed_url_only_once() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    ["failover/a", "failover/b"].iter().for_each(|name| _ = create_distinct_repository(&cluster, name));
    let listener = TcpListener::bind(MOCK_ADDRESS).unwrap();
    let urls = format!("http://{},{}", listener.local_addr().unwrap(), cluster.get_node(EAST_1).url);
    let (sender, connections) = std::sync::mpsc::channel();
    std::thread::spawn(move || listener.incoming().try_for_each(|_socket| sender.send(())));
    let mut export = create_command(&["repo", "export", ".", "failover", "--url", &urls]);
    expect_success(export.current_dir(&directory).env("REFQUORUM_TOKEN", &cluster.description.admin_token));
    assert_eq!(connections.try_iter().count(), 1);
}

#[test]
fn rejected_overwrite_deletes_no_ref() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    local.commit_file("file", "1");
    for name in ["release", "topic/1"] {
        local.run_git(&["branch", name]);
    }
    expect_success(&mut create_import(&cluster, "rejected/a", local.get_path()));
    let expected = local.list_refs();
    local.run_git(&["branch", "--delete", "release", "topic/1"]);
    // `allow_fsck_errors` does not cover a mode above 177777.
    let tree_oid = local.run_git_with_input(
        &["hash-object", "-w", "--literally", "-t", "tree", "--stdin"],
        &[&b"1160000 a\0"[..], &[1; 20]].concat(),
    );
    let tree_oid = String::from_utf8(tree_oid).unwrap();
    let commit_oid = local.run_git(&["commit-tree", "-p", "main", "-m", "Invalid mode", tree_oid.trim()]);
    local.run_git(&["branch", "topic", commit_oid.trim()]);
    assert_contains(
        &expect_failure(&mut create_import(&cluster, "rejected/a --overwrite", local.get_path())),
        "unknown mode 1160000",
    );
    assert_eq!(cluster.open_remote("rejected/a").list_refs(EAST_1), expected);
}

#[test]
fn git_configuration_neither_hides_nor_adds_refs() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["update-ref", "refs/pull/1/head", "main"]);
    local.run_git(&["config", "uploadpack.hideRefs", "refs/pull"]);
    let config_file = directory.path().join("gitconfig");
    let config = "[remote \"origin\"]\nfetch = +refs/pull/*/head:refs/remotes/origin/pr/*\n[transfer]\nhideRefs = refs/pull\n";
    fs::write(&config_file, config).unwrap();
    expect_success(
        create_import(&cluster, "configured/a", local.get_path()).env("GIT_CONFIG_GLOBAL", &config_file),
    );
    expect_success(
        create_repo_command(&cluster, &directory, "export . configured")
            .env("GIT_CONFIG_GLOBAL", &config_file),
    );
    assert_eq!(restore_refs(&cluster, &directory, "configured/a"), local.list_refs());
}

#[test]
fn git_configuration_neither_redirects_nor_fails_a_backup() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let tree = local.resolve_revision(&format!("{}^{{tree}}", local.commit_file("file", "1")));
    let commit = format!("tree {tree}\nauthor A 1 +0000\ncommitter A <a@b> 1 +0000\n\nNo email\n");
    let oid = local
        .run_git_with_input(&["hash-object", "-tcommit", "-w", "--literally", "--stdin"], commit.as_bytes());
    local.run_git(&["update-ref", MAIN, str::from_utf8(&oid).unwrap().trim()]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let config_file = directory.path().join("gitconfig");
    fs::write(&config_file, "[transfer]\nfsckObjects = true\n[url \"/mirror/\"]\ninsteadOf = http://\n")
        .unwrap();
    let run_configured = |command: &mut Command| {
        let variables = [("COUNT", "1"), ("KEY_0", "url./mirror/.insteadOf"), ("VALUE_0", "http:")];
        command.envs(variables.map(|(name, value)| (format!("GIT_CONFIG_{name}"), value)));
        expect_success(command.env("GIT_CONFIG_GLOBAL", &config_file));
    };
    run_configured(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    assert_eq!(restore_refs(&cluster, &directory, &remote.name), local.list_refs());
    let (bundle, url) = (
        find_newest_generation(&directory, &remote.name).join("0.bundle"),
        format!("file://{}", local.get_path().display()),
    );
    run_configured(&mut create_import(&cluster, "checked/bundle", bundle));
    run_configured(&mut create_import(&cluster, "checked/url", url));
}

#[test]
fn exports_with_a_foreign_work_directory_and_from_a_restrictive_repository() {
    let (cluster, directory) = (TestCluster::get_shared(), GitRepository::create_empty());
    let remote = cluster.create_remote();
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"));
    let export_repository = |export_directory: &str, has_other_owner: &str| {
        let line = format!("export {export_directory} {}", remote.name);
        let mut command = create_repo_command(&cluster, directory.get_path(), &line);
        expect_success(command.env("GIT_TEST_ASSUME_DIFFERENT_OWNER", has_other_owner));
    };
    export_repository("first", "1");
    directory.run_git(&["config", "protocol.file.allow", "never"]);
    export_repository("second", "0");
}

#[test]
fn repeated_restore_keeps_the_removed_limit_of_an_empty_repository() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let remote = cluster.create_remote();
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": null})).expect_status(200);
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    assert_contains(&expect_failure(&mut restore), "max_stored_size differs");
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["max_stored_size"], Value::Null);
}

#[test]
fn interrupted_restore_resumes_with_the_limit_and_an_ambiguous_default_branch() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let remote = cluster.create_remote();
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"));
    let settings = json!({"max_stored_size": 1 << 30, "default_branch": "refs/heads/refs/heads/main"});
    remote.call_api(EAST_1, "PATCH", "", &settings).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    let refs = remote.list_refs(EAST_1);
    let bundle = find_newest_generation(&directory, &remote.name).join("0.bundle");
    cluster.run_admin(&format!("repo purge {}", remote.name));

    // The first run fails at its push, and the test completes that push.
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    let hook_directory = create_directory();
    cluster.hook_requests(&mut restore, hook_directory.path(), REJECT_PUSHES);
    expect_failure(&mut restore);
    let clone = GitRepository::clone_remote(&["--mirror", bundle.to_str().unwrap()]);
    clone.run_git(&["push", &remote.get_url(EAST_1), "refs/heads/main:refs/heads/main"]);
    assert_eq!(remote.list_refs(EAST_1), refs);
    expect_success(&mut create_repo_command(&cluster, &directory, "restore ."));
    let description = remote.send_get(EAST_1, "").expect_json(200);
    assert_eq!(description["max_stored_size"], 1 << 30);
    assert_eq!(description["default_branch"], "refs/heads/main");
}

#[test]
fn import_selects_the_documented_default_branch_and_reports_another() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    for (name, option) in [("all", "--all"), ("branches", "--branches")] {
        let bundle_file = directory.path().join(name);
        local.run_git(&["bundle", "create", bundle_file.to_str().unwrap(), option]);
        expect_success(&mut create_import(&cluster, &format!("selected/{name}"), bundle_file));
        assert_settings(&cluster, &format!("selected/{name}"), ["main", "sha1"]);
    }
    local.commit_file("file", "2");
    local.run_git(&["checkout", "--detach", "topic"]);
    let mut import = create_import(&cluster, "selected/detached", local.get_path());
    expect_success(&mut import);
    assert_settings(&cluster, "selected/detached", ["main", "sha1"]);
    local.run_git(&["checkout", "topic"]);
    assert_contains(&expect_failure(&mut import), "exists with default branch main");
}

#[test]
fn source_url_with_only_a_user_name_uses_the_credential_helpers() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let expected = create_distinct_repository(&cluster, "helper/source");
    let url = format!("{}/helper/source.git", cluster.get_node(EAST_1).url.replace("//", "//alice@"));
    let config_file = directory.path().join("gitconfig");
    let helper = format!("!grep -q username=alice && echo password={} #", cluster.description.admin_token);
    fs::write(&config_file, format!("[credential]\nhelper = \"{helper}\"\n")).unwrap();
    expect_success(create_import(&cluster, "helper/a", url).env("GIT_CONFIG_GLOBAL", &config_file));
    assert_eq!(cluster.open_remote("helper/a").list_refs(EAST_1), expected);
}

#[test]
fn restores_a_repository_beside_one_whose_name_is_that_of_its_bundle() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let [expected, _] =
        ["suffix/a", "suffix/a.bundle"].map(|name| create_distinct_repository(&cluster, name));
    expect_success(&mut create_repo_command(&cluster, &directory, "export . suffix"));
    assert_eq!(restore_refs(&cluster, &directory, "suffix/a"), expected);
}

#[test]
fn accepts_a_name_with_a_leading_dot_and_a_url_with_two_slashes() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let expected = create_distinct_repository(&cluster, "dotted/.github");
    expect_success(&mut create_repo_command(&cluster, &directory, "export . dotted"));
    assert_eq!(restore_refs(&cluster, &directory, "dotted/.github"), expected);
    let url = cluster.open_remote("dotted/.github").get_url(EAST_1).replace("/dotted/", "//dotted/");
    assert_eq!(GitRepository::clone_remote(&["--mirror", &url]).list_refs(), expected);
}

#[test]
fn source_url_may_have_a_token_as_its_user_name() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let mut import = create_import(&cluster, "token/a", "http://token@localhost/c++.git");
    // The wrapper prints the credential that Git would use, and connects to nothing.
    let hook = r#"printf 'url=http://localhost/c++.git\n\n' | PATH=$REAL_PATH git credential fill >"$directory/credential"; exit 1"#;
    wrap_git(import.env("GIT_CONFIG_GLOBAL", "/dev/null"), directory.path(), hook);
    expect_failure(&mut import);
    assert_contains(
        &fs::read_to_string(directory.path().join("credential")).unwrap(),
        "username=token\npassword=\n",
    );
}

/// The revocation has the effect of an expiry during a long transfer.
#[test]
fn exports_a_repository_whose_fetch_outlasts_its_token() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let expected_refs = create_distinct_repository(&cluster, "outlasted/a");
    let mut export = create_repo_command(&cluster, &directory, "export . outlasted/a");
    let hook = r#"[ "$1" = after:git-upload-pack ] && { echo "$token" | "$EXECUTABLE" token revoke --dir "$CLUSTER"; exit; }"#;
    cluster.hook_requests(&mut export, directory.path(), hook);
    expect_success(&mut export);
    assert_eq!(restore_refs(&cluster, &directory, "outlasted/a"), expected_refs);
}

/// Starts an export of `name` that stops before it writes the bundle, until the file `resume` exists in `directory`.
fn spawn_suspended_export(cluster: &TestCluster, directory: &Path, name: &str) -> Child {
    let mut export = create_repo_command(cluster, directory, &format!("export backup {name} --work-dir ."));
    let hook = r#"case "$1" in after:git-upload-pack)
        touch "$directory/suspended"
        while [ -e "$directory/suspended" ] && [ ! -e "$directory/resume" ]; do sleep 0.05; done
        [ -e "$directory/resume" ] || exit 1
    esac"#;
    cluster.hook_requests(&mut export, directory, hook);
    let process = export.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the export waits for its pack", || directory.join("suspended").exists());
    process
}

#[test]
fn earlier_export_does_not_replace_the_files_of_an_overlapping_one() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "overlap/a");
    let remote = cluster.open_remote(name);
    create_distinct_repository(&cluster, name);
    create_distinct_repository(&cluster, "overlap/b");
    let mut first_export = spawn_suspended_export(&cluster, directory.path(), name);
    expect_success(&mut create_repo_command(&cluster, &directory, "export backup overlap/b"));
    remote.create_commit(EAST_1, &build_file_commit("refs/heads/later", None, "later"));
    let expected = remote.list_refs(EAST_1);
    let mut command = create_repo_command(&cluster, &directory, &format!("export backup {name}"));
    let mut second_export = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // The first line is the summary, or the message that the export waits.
    let mut error_output = BufReader::new(second_export.stderr.take().unwrap());
    error_output.read_line(&mut String::new()).unwrap();
    fs::write(directory.path().join("resume"), "").unwrap();
    assert!(first_export.wait().unwrap().success() && second_export.wait().unwrap().success());
    assert_eq!(restore_refs(&cluster, directory.path().join("backup"), name), expected);
}

#[test]
fn removes_the_temporary_files_of_a_killed_export() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    for name in ["leftover/a", "leftover/.tmpAbCdEf"] {
        create_distinct_repository(&cluster, name);
    }
    let mut killed_export = spawn_suspended_export(&cluster, directory.path(), "leftover/a");
    killed_export.kill().unwrap();
    killed_export.wait().unwrap();
    fs::remove_file(directory.path().join("suspended")).unwrap();
    // Release 0.4.0 wrote the first three, and another program the last.
    let backup_directory = directory.path().join("backup");
    fs::create_dir(backup_directory.join("other")).unwrap();
    for path in ["leftover/.lock", "leftover/.tmp012345", "leftover/.tmp012345.lock", "other/.tmp012345"] {
        fs::write(backup_directory.join(path), "").unwrap();
    }
    fs::write(backup_directory.join(format!("leftover/{TEMPORARY_FILE_PREFIX}a@staging/0.bundle")), "")
        .unwrap();
    let mut export = create_repo_command(&cluster, &directory, "export backup leftover/.tmpAbCdEf");
    expect_success(&mut export);
    let output = expect_success(Command::new("find").args(["-type", "f"]).current_dir(backup_directory));
    let mut paths: Vec<_> = output.lines().filter(|path| !path.ends_with("/.lock")).collect();
    paths.sort_unstable();
    let files = ["0.bundle", "manifest.json", "refs"]
        .map(|name| format!("./leftover/.tmpAbCdEf@generations/00000001/{name}"));
    assert_eq!(paths.join(" "), format!("./@revocations.json {} ./other/.tmp012345", files.join(" ")));
}

#[test]
fn export_keeps_the_files_of_an_unfinished_restore() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "unfinished/a");
    let expected = create_distinct_repository(&cluster, name);
    let mut export = create_repo_command(&cluster, &directory, "export . unfinished");
    expect_success(&mut export);
    cluster.run_admin("repo delete unfinished/a");
    let (mut restore, hook_directory) =
        (create_repo_command(&cluster, &directory, "restore ."), create_directory());
    cluster.hook_requests(&mut restore, hook_directory.path(), REJECT_PUSHES);
    expect_failure(&mut restore);
    assert_contains(&expect_failure(&mut export), "restore of this repository has not finished");
    let mut new_export = create_repo_command(&cluster, &hook_directory, "export new unfinished");
    assert_contains(&expect_failure(&mut new_export), "restore of this repository has not finished");
    expect_success(&mut create_repo_command(&cluster, &directory, "restore ."));
    assert_eq!(cluster.open_remote(name).list_refs(WEST_1), expected);
    assert_settings(&cluster, name, ["main", "sha1"]);
    expect_success(&mut export);
}

#[test]
fn restore_of_a_missing_branch_keeps_the_removed_limit() {
    let (cluster, directory, branch) = (TestCluster::get_shared(), create_directory(), "refs/heads/topic");
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(branch, None, "content"));
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    for command in ["delete", "create"] {
        cluster.run_admin(&format!("repo {command} {}", remote.name));
    }
    let remote = cluster.open_remote(&remote.name);
    for size in [json!(1), Value::Null] {
        remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": size})).expect_status(200);
    }
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    assert_contains(&expect_failure(&mut restore), "max_stored_size differs");
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["max_stored_size"], Value::Null);
    assert_eq!(remote.list_refs(EAST_1)[branch], oid);
}

#[test]
fn overwriting_restore_ignores_the_limit_that_it_replaces() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    for (name, limit) in [("replaced-limit/a", Value::Null), ("replaced-limit/b", json!(1))] {
        let (expected, remote) = (create_distinct_repository(&cluster, name), cluster.open_remote(name));
        remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": limit})).expect_status(200);
        expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {name}")));
        cluster.run_admin(&format!("repo delete {name}"));
        cluster.run_admin(&format!("repo create {name}"));
        let remote = cluster.open_remote(name);
        remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
        expect_success(&mut create_repo_command(
            &cluster,
            &directory,
            &format!("restore . {name} --overwrite"),
        ));
        assert_eq!(remote.list_refs(WEST_1), expected);
        assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["max_stored_size"], limit);
    }
}

/// Exports a new repository, and then replaces its branch `topic` by `topic/child`, so that a restore needs two pushes.
/// Returns the exported refs.
fn export_and_replace_branch(cluster: &TestCluster, directory: &Path, name: &str) -> RefMap {
    let (local, remote) = (GitRepository::create_empty(), || cluster.open_remote(name));
    local.commit_file("file", "1");
    local.run_git(&["branch", "topic"]);
    expect_success(&mut create_import(cluster, name, local.get_path()));
    expect_success(&mut create_repo_command(cluster, directory, &format!("export . {name}")));
    local.run_git(&["push", &remote().get_url(EAST_1), ":topic"]);
    remote().create_commit(EAST_1, &build_file_commit("refs/heads/topic/child", None, "2"));
    local.list_refs()
}

/// Runs `repo restore --overwrite` so that it fails between the deletion of `topic/child` and the creation of `topic`.
fn interrupt_overwriting_restore(cluster: &TestCluster, directory: &Path, name: &str) {
    let (mut restore, hook_directory) =
        (create_repo_command(cluster, directory, "restore . --overwrite"), create_directory());
    wrap_git(
        &mut restore,
        hook_directory.path(),
        r#"[ "$1" = pack-objects ] && ! mkdir "$directory/first" && exit 1"#,
    );
    expect_failure(&mut restore);
    let refs = cluster.open_remote(name).list_refs(EAST_1);
    assert!(!refs.keys().any(|name| name.starts_with("refs/heads/topic")), "refs={refs:?}");
}

#[test]
fn export_keeps_the_files_of_an_unfinished_overwriting_restore() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "overwritten/a");
    let expected = export_and_replace_branch(&cluster, directory.path(), name);
    let create_command = |line| create_repo_command(&cluster, &directory, line);
    interrupt_overwriting_restore(&cluster, directory.path(), name);
    assert_contains(&expect_failure(&mut create_command("export . overwritten")), "has not finished");

    expect_success(&mut create_command("restore . --overwrite"));
    assert_eq!(cluster.open_remote(name).list_refs(WEST_1), expected);
    expect_success(&mut create_command("export . overwritten"));
}

#[test]
fn export_detects_an_overwriting_restore_that_starts_before_its_listing() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "concurrent-restore/a");
    let expected = export_and_replace_branch(&cluster, directory.path(), name);
    let (mut export, hook_directory) =
        (create_repo_command(&cluster, &directory, "export . concurrent-restore"), create_directory());
    let hook = r#"case "$1" in before:refs) mkdir "$directory/first" && touch "$directory/paused";; esac
        while [ -e "$directory/paused" ]; do sleep 0.05; done"#;
    cluster.hook_requests(&mut export, hook_directory.path(), hook);
    let export = std::thread::spawn(move || expect_failure(&mut export));
    let pause_file = hook_directory.path().join("paused");
    wait_until("the export lists the refs", || pause_file.exists());
    interrupt_overwriting_restore(&cluster, directory.path(), name);
    fs::remove_file(pause_file).unwrap();
    assert_contains(&export.join().unwrap(), "has not finished");
    assert_eq!(restore_refs(&cluster, &directory, name), expected);
}

#[test]
fn export_keeps_the_files_of_an_unfinished_restore_into_an_empty_repository() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "precreated/a");
    let expected = create_distinct_repository(&cluster, name);
    let create_command = |line| create_repo_command(&cluster, &directory, line);
    expect_success(&mut create_command("export . precreated"));
    cluster.run_admin("repo delete precreated/a");
    cluster.run_admin("repo create precreated/a");
    let (mut restore, hook_directory) = (create_command("restore ."), create_directory());
    cluster.hook_requests(&mut restore, hook_directory.path(), REJECT_PUSHES);
    expect_failure(&mut restore);
    assert_contains(&expect_failure(&mut create_command("export . precreated")), "has not finished");
    expect_success(&mut create_command("restore ."));
    assert_eq!(cluster.open_remote(name).list_refs(WEST_1), expected);
    expect_success(&mut create_command("export . precreated"));
}

#[test]
fn failed_restore_of_a_missing_branch_keeps_the_limit() {
    let (cluster, directory, branch) = (TestCluster::get_shared(), create_directory(), "refs/heads/topic");
    let (remote, hook_directory) = (cluster.create_remote(), create_directory());
    remote.create_commit(EAST_1, &build_file_commit(branch, None, "content"));
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 20})).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    for command in ["delete", "create"] {
        cluster.run_admin(&format!("repo {command} {}", remote.name));
    }
    let remote = cluster.open_remote(&remote.name);
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 20})).expect_status(200);
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    cluster.hook_requests(&mut restore, hook_directory.path(), REJECT_PUSHES);
    assert_contains(&expect_failure(&mut restore), "the hook has refused");
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["max_stored_size"], 1 << 20);
}

#[test]
fn every_writer_of_an_export_directory_can_take_its_locks() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o770)).unwrap();
    let line = format!("export . {}", cluster.create_remote().name);
    expect_success(&mut create_repo_command(&cluster, &directory, &line));
    let get_mode = |path| fs::metadata(directory.path().join(path)).unwrap().permissions().mode() & 0o777;
    assert_eq!([".locks", ".locks/.lock"].map(get_mode), [0o770, 0o666]);
}

/// A ref is pushed after the deletions if it has a directory conflict, or if the repository had no room for it.
#[test]
fn restore_stays_unfinished_until_its_last_push() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "last-push/a");
    create_distinct_repository(&cluster, name);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . last-push"));
    cluster.run_admin("repo delete last-push/a");
    cluster.run_admin("repo create last-push/a --default-branch restore-in-progress");
    cluster.open_remote(name).create_commit(EAST_1, &build_file_commit("refs/heads/main/child", None, "1"));
    let mut restore = create_repo_command(&cluster, &directory, "restore . --overwrite");
    wrap_git(
        &mut restore,
        directory.path(),
        r#"[ "$1" = pack-objects ] && ! mkdir "$directory/@first" && exit 1"#,
    );
    expect_failure(&mut restore);
    assert!(!cluster.open_remote(name).list_refs(EAST_1).contains_key("refs/heads/main/child"));
    assert_settings(&cluster, name, ["restore-in-progress", "sha1"]);
}

#[test]
fn export_follows_no_link_in_place_of_its_locks() {
    let cluster = TestCluster::get_shared();
    let line = format!("export . {}", cluster.create_remote().name);
    for (link, target) in [(".locks/.lock", "file"), (".locks", "")] {
        let (directory, other_directory) = (create_directory(), create_directory());
        let (link, other_file) = (directory.path().join(link), other_directory.path().join("file"));
        fs::write(&other_file, "").unwrap();
        fs::set_permissions(&other_file, fs::Permissions::from_mode(0o600)).unwrap();
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(other_directory.path().join(target), link).unwrap();
        assert_contains(&expect_failure(&mut create_repo_command(&cluster, &directory, &line)), ".locks");
        assert_eq!(fs::metadata(other_file).unwrap().permissions().mode() & 0o777, 0o600, "target={target}");
    }
}

#[test]
fn export_removes_no_file_in_a_linked_directory() {
    let (cluster, directory, other_directory) =
        (TestCluster::get_shared(), create_directory(), create_directory());
    let other_file = other_directory.path().join(format!("{TEMPORARY_FILE_PREFIX}other"));
    fs::write(&other_file, "").unwrap();
    std::os::unix::fs::symlink(&other_directory, directory.path().join("linked")).unwrap();
    let line = format!("export . {}", cluster.create_remote().name);
    expect_success(&mut create_repo_command(&cluster, &directory, &line));
    assert!(other_file.exists());
}

#[test]
#[ignore = "needs root, to give a link to another user"]
fn export_writes_through_no_link_of_another_user() {
    let (cluster, directory, other_directory) =
        (TestCluster::get_shared(), create_directory(), create_directory());
    create_distinct_repository(&cluster, "redirected/a");
    let link = directory.path().join("redirected");
    std::os::unix::fs::symlink(&other_directory, &link).unwrap();
    std::os::unix::fs::lchown(&link, Some(12345), None).unwrap();
    let mut export = create_repo_command(&cluster, &directory, "export . redirected");
    assert_contains(&expect_failure(&mut export), "is a symbolic link with uid=12345");
    assert_eq!(fs::read_dir(&other_directory).unwrap().count(), 0);
    std::os::unix::fs::lchown(&link, Some(0), None).unwrap();
    expect_success(&mut export);
    assert!(other_directory.path().join("a@generations").exists());
}

#[test]
fn export_follows_no_link_that_replaces_its_locks_during_the_run() {
    let (cluster, directory, other_directory) =
        (TestCluster::get_shared(), create_directory(), create_directory());
    create_distinct_repository(&cluster, "relinked/a");
    let other_files = ["relinked@a", "@revocations.json"]
        .map(|name| other_directory.path().join(format!("{TEMPORARY_FILE_PREFIX}{name}")));
    other_files.iter().for_each(|path| fs::write(path, "").unwrap());
    let mut export = spawn_suspended_export(&cluster, directory.path(), "relinked/a");
    let lock_directory = directory.path().join("backup/.locks");
    fs::rename(&lock_directory, directory.path().join("moved")).unwrap();
    std::os::unix::fs::symlink(&other_directory, lock_directory).unwrap();
    fs::write(directory.path().join("resume"), "").unwrap();
    assert!(export.wait().unwrap().success());
    assert_eq!(other_files.map(|path| path.exists()), [true, true]);
    assert_eq!(fs::read_dir(directory.path().join("moved")).unwrap().count(), 1, "only .lock remains");
}

/// Runs `repo restore . --overwrite` through a proxy that closes the connection of the `PATCH` with `patch_index`
/// instead of forwarding it. Returns the body of that request.
fn intercept_settings_change(cluster: &TestCluster, directory: &Path, patch_index: usize) -> Value {
    let listener = TcpListener::bind(MOCK_ADDRESS).unwrap();
    let address = listener.local_addr().unwrap();
    let mut restore =
        create_command(&["repo", "restore", ".", "--overwrite", "--url", &format!("http://{address}")]);
    restore.current_dir(directory).env("REFQUORUM_TOKEN", &cluster.description.admin_token);
    let process = std::thread::spawn(move || {
        let output = restore.output().unwrap();
        // Ends the wait for a request.
        _ = TcpStream::connect(address);
        output
    });
    let mut patch_indexes = 0..;
    loop {
        let mut input = BufReader::new(listener.accept().unwrap().0);
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(input.read_line(&mut head).unwrap(), 0, "the restore has exited without that PATCH");
        }
        let parse_length = |line: &str| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok();
        let mut body = vec![0; head.lines().find_map(parse_length).unwrap_or(0)];
        input.read_exact(&mut body).unwrap();
        if head.starts_with("PATCH") && patch_indexes.next() == Some(patch_index) {
            // The restore repeats the request, so the proxy also stops listening.
            drop((listener, input));
            assert!(!process.join().unwrap().status.success());
            return serde_json::from_slice(&body).unwrap();
        }
        let mut upstream = cluster.connect_socket(EAST_1);
        let head = head.replacen("\r\n", "\r\nConnection: close\r\n", 1);
        upstream.write_all(&[head.into_bytes(), body].concat()).unwrap();
        std::io::copy(&mut upstream, input.get_mut()).unwrap();
    }
}

#[test]
fn delayed_change_of_settings_does_not_undo_a_repeated_restore() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "delayed/a");
    let remote = cluster.open_remote(name);
    create_distinct_repository(&cluster, name);
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . delayed"));
    let mut delayed_requests = Vec::new();
    // The requests set the origin, `transfer_state`, the default branch and the exported limit.
    for patch_index in 0..4 {
        cluster.run_admin("repo delete delayed/a");
        cluster.run_admin("repo create delayed/a --default-branch earlier");
        delayed_requests.push(intercept_settings_change(&cluster, directory.path(), patch_index));
        expect_success(&mut create_repo_command(&cluster, &directory, "restore . --overwrite"));
        let expected = json!({"max_stored_size": 2, "default_branch": "later"});
        remote.call_api(EAST_1, "PATCH", "", &expected).expect_status(200);
        let response = remote.call_api(WEST_1, "PATCH", "", &delayed_requests[patch_index]);
        let description = remote.send_get(FAR_1, "").expect_json(200);
        for field in ["max_stored_size", "default_branch"] {
            assert_eq!(description[field], expected[field], "patch_index={patch_index}");
        }
        assert_eq!(response.expect_error(409), "stale_settings");
    }
    // Like the target of the first request, this repository has had no change of its settings.
    cluster.run_admin("repo delete delayed/a");
    cluster.run_admin("repo create delayed/a");
    assert_eq!(
        remote.call_api(WEST_1, "PATCH", "", &delayed_requests[0]).expect_error(409),
        "stale_settings"
    );
}

#[test]
fn restores_a_repository_that_is_exactly_at_its_ref_limit() {
    let (cluster, directory, name) =
        (TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]), create_directory(), "full/a");
    let (remote, oid) =
        (cluster.open_remote(name), create_distinct_repository(&cluster, name)["refs/heads/main"].clone());
    let update_refs = |names: &[String], old_oid, new_oid| {
        let updates: Vec<_> = names.iter().map(|name| (&**name, old_oid, new_oid)).collect();
        let mut status = 0;
        wait_until("the transaction has a definite outcome", || {
            status = remote.update_refs(EAST_1, &updates).status;
            status < 500
        });
        status
    };
    let fill_repository = |label: &str| {
        let (long_path, mut indexes) = (vec!["x".repeat(240); 4].join("/"), 0..);
        for (batch_size, path) in [(500, &*long_path), (10, &*long_path), (10, "short"), (1, "short")] {
            let mut build_names = || -> Vec<_> {
                indexes
                    .by_ref()
                    .take(batch_size)
                    .map(|index| format!("refs/{label}/{path}/{index}"))
                    .collect()
            };
            while update_refs(&build_names(), None, Some(&*oid)) != 422 {}
        }
    };
    fill_repository("old");
    let expected = remote.wait_for_refs(EAST_1);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . full"));
    // Only the second count of tombstones is enough for a purge.
    for deletion_count in [100, 2500] {
        let names: Vec<_> = expected.keys().rev().take(deletion_count).cloned().collect();
        update_refs(&names, Some(&*oid), None);
        if deletion_count > 2048 {
            let names: Vec<_> = names[..2300].iter().map(|name| name.replace("/old/", "/new/")).collect();
            wait_until("the tombstones are purged", || update_refs(&names, None, Some(&*oid)) != 422);
        }
        expect_success(&mut create_repo_command(&cluster, &directory, "restore . --overwrite"));
        assert!(remote.wait_for_refs(WEST_1) == expected, "deletion_count={deletion_count}");
    }
    assert!(restore_refs(&cluster, &directory, name) == expected);

    // These refs exceed the 2% that only an import may use.
    let local = GitRepository::clone_remote(&["--mirror", &remote.get_url(EAST_1)]);
    let commands: String = (0..700).map(|index| format!("create refs/tags/{index:0240} {oid}\n")).collect();
    local.run_git_with_input(&["update-ref", "--stdin"], commands.as_bytes());
    let output = expect_failure(&mut create_import(&cluster, name, local.get_path()));
    assert_contains(&output, "refs exceed the limit of 8388608 bytes");
}

#[test]
fn restore_does_not_mix_its_generation_with_one_that_an_export_adds() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "mixed/a");
    let remote = cluster.open_remote(name);
    let first_refs = create_distinct_repository(&cluster, name);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . mixed"));
    remote.create_commit(EAST_1, &build_file_commit("refs/heads/trunk", None, "1"));
    remote.call_api(EAST_1, "PATCH", "", &json!({"default_branch": "trunk"})).expect_status(200);
    let expected = remote.list_refs(EAST_1);
    expect_success(&mut create_repo_command(&cluster, &directory, "export . mixed"));
    fs::rename(find_newest_generation(&directory, name), directory.path().join("@added")).unwrap();
    cluster.run_admin("repo delete mixed/a");
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    let hook = r#"[ "$1" = before:a ] && mv "$directory/@added" "$directory/mixed/a@generations/00000002""#;
    cluster.hook_requests(&mut restore, directory.path(), hook);
    expect_success(&mut restore);
    assert_eq!(remote.list_refs(EAST_1), first_refs);
    assert_settings(&cluster, name, ["main", "sha1"]);
    assert_eq!(restore_refs(&cluster, &directory, name), expected);
    assert_settings(&cluster, name, ["trunk", "sha1"]);
}

#[test]
fn restore_fails_without_a_change_if_its_generation_is_deleted() {
    let (cluster, directory, name) = (TestCluster::get_shared(), create_directory(), "removed-generation/a");
    create_distinct_repository(&cluster, name);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {name}")));
    cluster.run_admin(&format!("repo delete {name}"));
    let mut restore = create_repo_command(&cluster, &directory, "restore .");
    let hook = format!(r#"[ "$1" = before:a ] && rm -r "$directory/{name}@generations/00000001""#);
    cluster.hook_requests(&mut restore, directory.path(), &hook);
    assert_contains(&expect_failure(&mut restore), "00000001/0.bundle");
    cluster.open_remote(name).send_get(EAST_1, "").expect_status(404);
}

/// Replaces the packed refs of `local` by `ref_count` names of about 1 KB that start with `prefix`.
fn write_long_refs(local: &GitRepository, prefix: &str, ref_count: usize) {
    let (oid, path) = (local.resolve_revision("main"), vec!["x".repeat(240); 4].join("/"));
    let lines: String = (0..ref_count).map(|index| format!("{oid} {prefix}/{path}/{index}\n")).collect();
    fs::write(local.get_path().join(".git/packed-refs"), lines).unwrap();
}

#[test]
fn overwrite_at_the_ref_limit_moves_branches_into_directories_of_their_names() {
    const BRANCH_COUNT: usize = 600;
    let (cluster, local) =
        (TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]), GitRepository::create_empty());
    local.commit_file("file", "1");
    let create_commit =
        |index: usize| local.run_git(&["commit-tree", "-m", &index.to_string(), "main^{tree}"]);
    let oids: Vec<_> = (0..BRANCH_COUNT).map(create_commit).collect();
    // About 55 KB remain, and the staging refs need 74 KB.
    write_long_refs(&local, "refs/a", 7975);
    let path = local.get_path().join(".git/packed-refs");
    let long_refs = fs::read_to_string(&path).unwrap();
    for suffix in ["", "/x"] {
        let format_line =
            |(index, oid): (usize, &String)| format!("{} refs/heads/{index}{suffix}\n", oid.trim());
        fs::write(&path, long_refs.clone() + &String::from_iter(oids.iter().enumerate().map(format_line)))
            .unwrap();
        expect_success(&mut create_import(&cluster, "moved/a --overwrite", local.get_path()));
    }
    assert!(cluster.open_remote("moved/a").wait_for_refs(WEST_1) == local.list_refs());
}

#[test]
fn overwrite_at_the_ref_limit_keeps_a_renamed_branch_until_its_new_name_exists() {
    let (cluster, local, directory) = (
        TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]),
        GitRepository::create_empty(),
        create_directory(),
    );
    let create_commit =
        |parent| local.run_git(&["commit-tree", "-p", parent, "-m", "Release", "main^{tree}"]);
    local.commit_file("file", "1");
    local.run_git(&["branch", "release", create_commit("main").trim()]);
    write_long_refs(&local, "refs/a", 5000);
    let create_overwrite = || create_import(&cluster, "renamed/a --overwrite", local.get_path());
    expect_success(&mut create_overwrite());
    let remote = cluster.open_remote("renamed/a");
    let expected = remote.wait_for_refs(EAST_1);
    local.run_git(&["branch", "release-1", create_commit("release").trim()]);
    local.run_git(&["branch", "-D", "release"]);

    write_long_refs(&local, "refs/b", 9000);
    assert_contains(&expect_failure(&mut create_overwrite()), "refs exceed the limit");
    assert!(remote.wait_for_refs(WEST_1) == expected, "a source that cannot fit has changed the refs");

    // These refs fit only after the deletions.
    write_long_refs(&local, "refs/b", 5000);
    let mut import = create_overwrite();
    let hook =
        r#"[ "$1" = before:git-receive-pack ] && grep -q ref-transactions "$directory/requests" && exit 1"#;
    cluster.hook_requests(&mut import, directory.path(), hook);
    assert_contains(&expect_failure(&mut import), "the hook has refused");
    assert_eq!(remote.wait_for_refs(WEST_1).get("refs/heads/release"), expected.get("refs/heads/release"));
    expect_success(&mut create_overwrite());
    assert!(remote.wait_for_refs(WEST_1) == local.list_refs());
}

#[test]
fn restore_fails_for_an_existing_repository_that_no_replica_can_read() {
    let (cluster, directory) = (TestCluster::start_private(&["--set=group_count=1"]), create_directory());
    let (local, content) = (GitRepository::create_empty(), generate_random_bytes(2000));
    local.commit_file("file", &content);
    expect_success(&mut create_import(&cluster, "unreadable/a", local.get_path()));
    expect_success(&mut create_repo_command(&cluster, &directory, "export . unreadable"));
    cluster.open_remote("unreadable/a").wait_until_converged(EAST_1);
    NODES.iter().for_each(|node_name| stop_and_damage_named_node(&cluster, node_name, &[&content]));
    cluster.restart_nodes(&NODES);
    let mut restore = create_repo_command(&cluster, &directory, "restore . --overwrite");
    wait_until("the restore reports the damage", || {
        expect_failure(&mut restore).contains("cannot be cloned")
    });
    restore_refs(&cluster, &directory, "unreadable/a");
    local.assert_mirrored_at(&cluster.open_remote("unreadable/a").get_url(WEST_1));
}

#[test]
fn fork_creates_no_branch_that_a_restore_would_reject() {
    let cluster = TestCluster::get_shared();
    create_distinct_repository(&cluster, "deep-fork/source");
    for (component_count, expected_status) in [(31, 422), (30, 201)] {
        let branch = vec!["d"; component_count].join("/");
        let request = json!({"source": {"repository": "deep-fork/source"}, "default_branch": branch});
        cluster
            .open_remote("deep-fork/a")
            .call_api(EAST_1, "PUT", "", &request)
            .expect_status(expected_status);
    }
}

/// The mock of the binary starts no cluster, and ends the script at its first change of a repository.
#[test]
fn backup_scripts_pass_on_no_connection_of_their_caller() {
    let mock = r#"#!/bin/sh
        case "$1 $2" in
            "dev up") mkdir .refquorum && echo "$DESCRIPTION" >new && mv new .refquorum/cluster.json && exec sleep 600;;
            "repo list") ;;
            *) env >"$TMPDIR/environment"; exit 1
        esac"#;
    for script in ["drill_backups.sh", "measure_backups.sh"] {
        let directory = create_directory();
        let mock_file = directory.path().join("refquorum");
        // A descriptor of this process could leak into a concurrent fork (ETXTBSY).
        expect_success(
            Command::new("sh").args(["-c", r#"printf %s "$0" >"$1" && chmod +x "$1""#, mock]).arg(&mock_file),
        );
        let mut command = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("scripts").join(script));
        command.arg(mock_file).args(["4", "1"]).env("TMPDIR", directory.path());
        command
            .env("DESCRIPTION", json!({"nodes": vec![json!({"url": ""}); 4], "admin_token": ""}).to_string());
        let variables =
            ["REFQUORUM_URL", "REFQUORUM_TOKEN", "REFQUORUM_TOKEN_FILE", "REFQUORUM_CA_FILE", "GIT_DIR"];
        expect_failure(command.envs(variables.map(|name| (name, "inherited-value"))));
        let environment = fs::read_to_string(directory.path().join("environment")).unwrap();
        assert_eq!(
            environment.lines().find(|line| line.ends_with("=inherited-value")),
            None,
            "script={script}"
        );
    }
}

#[test]
fn export_fails_below_the_mount_point_of_an_absent_volume() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    create_distinct_repository(&cluster, "unmounted/a");
    fs::create_dir(directory.path().join("volume")).unwrap();
    let mut export = create_repo_command(&cluster, &directory, "export volume/git unmounted");
    export.env("XDG_STATE_HOME", directory.path().join("state"));
    let mut mounted_export = Command::new("unshare");
    mounted_export
        .args(["--map-root-user", "--mount", "sh", "-ec", r#"mount -t tmpfs tmpfs volume; "$@"; "$@""#, "sh"])
        .arg(export.get_program())
        .args(export.get_args())
        .env("XDG_STATE_HOME", directory.path().join("state"))
        .current_dir(&directory);
    expect_success(&mut mounted_export);
    assert_contains(&expect_failure(&mut export), "is not mounted");
    assert_eq!(fs::read_dir(directory.path().join("volume")).unwrap().count(), 0);
}
