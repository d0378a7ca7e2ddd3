//! Changes of the default branch, through the API and by `--overwrite`.

use serde_json::{Value, json};

use crate::export_generations::{find_newest_generation, read_manifest};
use crate::harness::*;
use crate::transfer::{assert_settings, create_import};

#[test]
fn every_node_uses_a_changed_default_branch() {
    let cluster = TestCluster::get_shared();
    let (remote, topic) = (cluster.create_remote(), "refs/heads/topic");
    let [main_oid, topic_oid] =
        [MAIN, topic].map(|name| remote.create_commit(EAST_1, &build_file_commit(name, None, name)));
    for (branch, oid) in [("topic", &topic_oid), ("main", &main_oid), ("topic", &topic_oid)] {
        let settings = remote.call_api(EAST_1, "PATCH", "", &json!({"default_branch": branch}));
        assert_eq!(settings.expect_json(200)["default_branch"], branch);
        // The far replica comes first, because it applies the change last.
        for node_name in NODES.iter().rev() {
            assert_eq!(remote.send_get(node_name, "/commits/HEAD").expect_json(200)["oid"], **oid);
        }
    }
    remote.update_refs(WEST_1, &[(topic, Some(&topic_oid), None)]).expect_status(422);
    remote.update_refs(WEST_1, &[(MAIN, Some(&main_oid), None)]).expect_status(200);
    for invalid in [json!("HEAD"), json!("a..b"), Value::Null] {
        remote.call_api(EAST_1, "PATCH", "", &json!({"default_branch": invalid})).expect_status(422);
    }

    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1})).expect_status(200);
    let renamed = cluster.open_remote(&format!("{}-renamed", remote.name));
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    renamed.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    let settings = renamed.call_api(EAST_1, "POST", "/undelete", &Value::Null).expect_json(200);
    assert_eq!(settings["default_branch"], "topic");
    let clone = GitRepository::clone_remote(&[&renamed.get_url(WEST_1)]);
    assert_eq!(clone.run_git(&["symbolic-ref", "HEAD"]).trim(), topic);
}

#[test]
fn overwrite_replaces_and_deletes_the_default_branch() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), GitRepository::create_empty());
    let remote = cluster.create_remote();
    let run_transfer = |line: &str| {
        let mut command = cluster.create_admin_command(&format!("repo {line} . {}", remote.name));
        expect_success(command.current_dir(&directory));
    };
    run_transfer("export");
    local.commit_file("file", "1");
    let mut import = create_import(&cluster, &format!("{} --overwrite", remote.name), local.get_path());
    let changes: [(&[&str], _); 4] = [
        (&["branch", "--move", "trunk"], "trunk"),
        (&["branch", "--move", "trunk/1"], "trunk/1"),
        (&["checkout", "-b", "main"], "main"),
        (&["checkout", "trunk/1"], "trunk/1"),
    ];
    for (arguments, expected) in changes {
        local.run_git(arguments);
        assert_contains(&expect_success(&mut import), "imported");
        assert_settings(&cluster, &remote.name, [expected, "sha1"]);
        assert_eq!(remote.list_refs(WEST_1), local.list_refs());
    }
    // The export has the default branch main, but no such ref.
    run_transfer("restore --overwrite");
    assert_settings(&cluster, &remote.name, ["main", "sha1"]);
    remote.assert_refs(&[]);
}

#[test]
fn export_has_the_default_branch_of_its_refs() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), GitRepository::create_empty());
    local.commit_file("file", "1");
    expect_success(&mut create_import(&cluster, "switched/a", local.get_path()));
    local.run_git(&["branch", "--move", "trunk"]);
    let mut export = cluster.create_admin_command("repo export . switched/a");
    let hook = format!(
        r#"[ "$1" = before:refs ] && mkdir "$directory/@done" &&
        "$EXECUTABLE" repo import switched/a '{}' --overwrite --dir "$CLUSTER""#,
        local.get_path().display()
    );
    cluster.hook_requests(export.current_dir(&directory), directory.path(), &hook);
    expect_success(&mut export);
    assert_settings(&cluster, "switched/a", ["trunk", "sha1"]);
    assert_eq!(read_manifest(&find_newest_generation(&directory, "switched/a"))["default_branch"], "trunk");
}

#[test]
fn long_poll_outlasts_many_changes_of_the_default_branch() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    std::thread::scope(|scope| {
        let poll = scope.spawn(|| remote.send_get(EAST_1, &format!("/{MAIN}?wait_seconds=60")));
        for index in 0..10 {
            let settings = json!({"default_branch": format!("branch-{index}")});
            remote.call_api(FAR_1, "PATCH", "", &settings).expect_status(200);
        }
        let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"));
        assert_eq!(poll.join().unwrap().expect_json(200)["oid"], oid);
    });
}
