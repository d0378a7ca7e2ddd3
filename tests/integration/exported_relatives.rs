//! The exports of forks, in the procedure "Remove a leaked secret" of `docs/deletion.md`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::backups::{create_distinct_repository, create_repo_command};
use crate::harness::*;

#[track_caller]
fn run_commands(cluster: &TestCluster, directory: &Path, lines: &[&str]) {
    lines.iter().for_each(|line| _ = expect_success(&mut create_repo_command(cluster, directory, line)));
}

/// Runs the search of step 5, and returns the names of the directories that it prints.
fn search_exported_names(directory: &Path, origin_id: &str) -> BTreeSet<String> {
    let (_, section) =
        include_str!("../../docs/deletion.md").split_once("## Remove a leaked secret").unwrap();
    let script = section.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let script = script.replace("DIR", ".").replace("ID", origin_id);
    let paths = expect_success(Command::new("sh").args(["-c", &script]).current_dir(directory));
    let parse_name = |path: &str| path.trim_start_matches("./").split_once('@').unwrap().0.to_owned();
    paths.lines().map(parse_name).collect()
}

#[test]
fn secret_removal_covers_every_export_of_a_relative_and_keeps_the_other_repositories() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let directory = directory.path();
    let run_commands = |lines: &[&str]| run_commands(&cluster, directory, lines);
    let clean_oid = create_distinct_repository(&cluster, "leak/former").remove(MAIN).unwrap();
    let request = build_file_commit(MAIN, Some(&clean_oid), "secret");
    let leaked_oid = cluster.open_remote("leak/former").create_commit(EAST_1, &request);
    run_commands(&["fork leak/former leak/purged", "fork leak/former leak/reused"]);
    let moved_refs = create_distinct_repository(&cluster, "leak/shared");
    run_commands(&[
        "export . leak",
        "purge leak/purged",
        "delete leak/reused",
        "rename leak/former leak/app",
    ]);
    let reused_refs = create_distinct_repository(&cluster, "leak/reused");
    // The only backup of an unrelated repository has the name of a deleted fork.
    run_commands(&["rename leak/shared leak/moved", "fork leak/app leak/shared", "export . leak/shared"]);
    run_commands(&["purge leak/shared"]);

    // Steps 2 to 4.
    let source = cluster.open_remote("leak/app");
    source.update_refs(EAST_1, &[(MAIN, Some(&leaked_oid), Some(&clean_oid))]).expect_status(200);
    run_commands(&["gc leak/app --retention 0s", "purge leak/reused --deleted-only"]);
    let replace_chains = |name: &str| {
        run_commands(&[
            &format!("export . {name}"),
            &format!("prune-exports . --keep 0s --repository {name}"),
        ]);
    };
    replace_chains("leak/app");
    // Step 5.
    let origin_id = source.send_get(EAST_1, "").expect_json(200)["origin_id"].take();
    let origin_id = origin_id.as_str().unwrap();
    run_commands(&["export . leak"]);
    for name in search_exported_names(directory, origin_id) {
        if cluster.run_admin("repo list leak").lines().any(|line| line == name) {
            replace_chains(&name);
        } else {
            fs::remove_dir_all(directory.join(format!("{name}@generations"))).unwrap();
        }
    }
    assert_eq!(Vec::from_iter(search_exported_names(directory, origin_id)), ["leak/app"]);

    run_commands(&["purge leak/app", "purge leak/moved", "purge leak/reused", "restore . --include-deleted"]);
    assert_eq!(cluster.run_admin("repo list leak").trim(), "leak/app\nleak/moved\nleak/reused");
    for (name, refs) in [
        ("leak/app", [(MAIN.into(), clean_oid)].into()),
        ("leak/moved", moved_refs),
        ("leak/reused", reused_refs),
    ] {
        let remote = cluster.open_remote(name);
        assert_eq!(remote.list_refs(EAST_1), refs, "name={name}");
        remote.send_get(EAST_1, &format!("/commits/{leaked_oid}")).expect_status(404);
    }
}

#[test]
fn repeated_restore_adds_the_origin_of_an_earlier_generation_only_to_a_copy() {
    let (cluster, directory) = (TestCluster::start_private(&["--set=group_count=1"]), create_directory());
    let run_commands = |lines: &[&str]| run_commands(&cluster, directory.path(), lines);
    let oid = create_distinct_repository(&cluster, "acme/app").remove(MAIN).unwrap();
    run_commands(&["fork acme/app acme/restored", "fork acme/app acme/unrelated", "export . acme"]);
    run_commands(&["purge acme/restored", "purge acme/unrelated", "create acme/restored"]);
    create_distinct_repository(&cluster, "acme/unrelated");
    // Like a restore below cluster version 8, a push copies the objects without the origin.
    let (source, restored) = (cluster.open_remote("acme/app"), cluster.open_remote("acme/restored"));
    GitRepository::clone_remote(&[&source.get_url(EAST_1)]).run_git(&[
        "push",
        &restored.get_url(EAST_1),
        MAIN,
    ]);
    restored.create_commit(EAST_1, &build_file_commit(MAIN, Some(&oid), "content"));

    run_commands(&["export . acme", "restore ."]);
    let result: Value = source.call_api(EAST_1, "POST", "/gc", &json!({"erase": true})).expect_json(200);
    assert_eq!(result["relatives"], json!([restored.name]));
}
