//! The exports of repositories that were deleted or renamed afterwards.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::backups::{RefMap, create_distinct_repository, create_repo_command};
use crate::export_generations::{find_newest_generation, format_current_time, list_generations};
use crate::harness::*;

/// The repositories of one owner, and their export directory.
struct OwnerBackup<'a> {
    cluster: &'a TestCluster,
    owner: &'static str,
    directory: TempDir,
}

impl<'a> OwnerBackup<'a> {
    fn export_new_repositories<const N: usize>(
        cluster: &'a TestCluster,
        owner: &'static str,
        stems: [&str; N],
    ) -> (Self, [RefMap; N]) {
        let refs = stems.map(|stem| create_distinct_repository(cluster, &format!("{owner}/{stem}")));
        let backup = Self { cluster, owner, directory: create_directory() };
        backup.run_commands(&["export . OWNER"]);
        (backup, refs)
    }

    fn create_command(&self, line: &str) -> Command {
        create_repo_command(self.cluster, &self.directory, &line.replace("OWNER", self.owner))
    }

    #[track_caller]
    fn run_commands(&self, lines: &[&str]) {
        lines.iter().for_each(|line| _ = expect_success(&mut self.create_command(line)));
    }

    /// An export fails a repository that has a `transfer_state`.
    fn fail_export(&self, stem: &str) {
        let remote = self.cluster.open_remote(&format!("{}/{stem}", self.owner));
        let request = json!({"transfer_state": "importing"});
        remote.call_api(EAST_1, "PATCH", "", &request).expect_status(200);
        assert_contains(&expect_failure(&mut self.create_command("export . OWNER")), "has not finished");
    }

    fn list_names(&self) -> Vec<String> {
        expect_success(&mut self.create_command("list OWNER")).lines().map(String::from).collect()
    }

    fn delete_repositories(&self) {
        self.list_names().iter().for_each(|name| self.run_commands(&[&format!("delete {name}")]));
    }

    /// Deletes all repositories, runs `line`, and compares the refs of each repository.
    #[track_caller]
    fn assert_restore(&self, line: &str, expected: &[(&str, &RefMap)]) {
        self.delete_repositories();
        self.run_commands(&[line]);
        let read_refs = |name: String| (name.clone(), self.cluster.open_remote(&name).list_refs(WEST_1));
        let actual: BTreeMap<_, _> = self.list_names().into_iter().map(read_refs).collect();
        let expected =
            expected.iter().map(|(stem, refs)| (format!("{}/{stem}", self.owner), (*refs).clone()));
        assert_eq!(actual, expected.collect(), "line={line}");
    }

    fn count_generations(&self, stem: &str) -> usize {
        list_generations(&self.directory, &format!("{}/{stem}", self.owner)).len()
    }
}

#[test]
fn restore_omits_the_names_that_the_last_export_has_found_deleted_or_renamed() {
    let cluster = TestCluster::get_shared();
    let (backup, [deleted, moved, undeleted]) =
        OwnerBackup::export_new_repositories(&cluster, "vacated", ["deleted", "moved", "undeleted"]);
    let first_time = format_current_time();
    backup.run_commands(&["delete OWNER/deleted", "delete OWNER/undeleted", "rename OWNER/moved OWNER/new"]);
    backup.run_commands(&["export . OWNER"]);
    let second_time = format_current_time();
    backup.run_commands(&["undelete OWNER/undeleted", "export . OWNER", "prune-exports . --keep 0s"]);

    let old_names = [("deleted", &deleted), ("moved", &moved), ("undeleted", &undeleted)];
    backup.assert_restore("restore .", &[("new", &moved), ("undeleted", &undeleted)]);
    backup.assert_restore(&format!("restore . OWNER --at {second_time}"), &[("new", &moved)]);
    backup.assert_restore(&format!("restore . --at {first_time}"), &old_names);
    backup.assert_restore("restore . OWNER/deleted", &[("deleted", &deleted)]);
    backup.assert_restore("restore . --include-deleted", &[&old_names[..], &[("new", &moved)]].concat());

    fs::write(find_newest_generation(&backup.directory, "vacated/deleted").join("tombstone.json"), "{}")
        .unwrap();
    assert_contains(&expect_failure(&mut backup.create_command("restore .")), "tombstone.json");
}

#[test]
fn restore_omits_the_former_name_of_a_repository_that_a_later_run_has_exported() {
    let cluster = TestCluster::get_shared();
    let (backup, [moved, other]) =
        OwnerBackup::export_new_repositories(&cluster, "relocated", ["moved", "other"]);
    backup.run_commands(&["rename OWNER/moved OWNER-target/moved", "export . OWNER"]);
    let first_time = format_current_time();
    backup.run_commands(&["export . OWNER-target", "delete OWNER-target/moved"]);
    let all_names = [("moved", &moved), ("other", &other)];
    backup.assert_restore(&format!("restore . --at {first_time}"), &all_names);
    backup.assert_restore("restore . OWNER", &all_names);
    backup.assert_restore("restore .", &[("other", &other)]);
    assert_eq!(cluster.open_remote("relocated-target/moved").list_refs(WEST_1), moved);
    backup.assert_restore("restore . --include-deleted", &all_names);
}

#[test]
fn restore_keeps_the_last_exported_refs_beside_a_later_generation_under_a_third_name() {
    let cluster = TestCluster::get_shared();
    let (backup, [refs, other]) =
        OwnerBackup::export_new_repositories(&cluster, "returned", ["app", "other"]);
    let (remote, oid) = (cluster.open_remote("returned-second/app"), refs.values().next().unwrap().as_str());
    backup.run_commands(&["create OWNER-second/other", "rename OWNER/app OWNER-second/app"]);
    remote.update_refs(EAST_1, &[("refs/heads/topic", None, Some(oid))]).expect_status(200);
    backup.run_commands(&["export . OWNER-second"]);
    remote.update_refs(EAST_1, &[("refs/heads/topic", Some(oid), None)]).expect_status(200);
    backup.run_commands(&["rename OWNER-second/app OWNER/app", "export . OWNER"]);
    backup.run_commands(&["rename OWNER/app OWNER-third/app", "export . OWNER", "export . OWNER-second"]);
    backup.assert_restore("restore .", &[("app", &refs), ("other", &other)]);
}

#[test]
fn export_of_another_cluster_records_no_deletion() {
    let (old_cluster, cluster) =
        (TestCluster::get_shared(), TestCluster::start_private(&["--set=group_count=1"]));
    let (backup, [refs]) = OwnerBackup::export_new_repositories(&old_cluster, "unrestored", ["app"]);
    let backup = OwnerBackup { cluster: &cluster, ..backup };
    backup.run_commands(&["export ."]);
    backup.assert_restore("restore .", &[("app", &refs)]);
}

#[test]
fn export_records_the_deletion_of_an_unchanged_repository_from_an_earlier_release() {
    let cluster = TestCluster::get_shared();
    let (backup, [kept, _]) = OwnerBackup::export_new_repositories(&cluster, "adopted", ["kept", "old"]);
    let generation = find_newest_generation(&backup.directory, "adopted/old");
    let mut manifest = crate::export_generations::read_manifest(&generation);
    for field in ["cluster_id", "file_xxh3_128"] {
        manifest.as_object_mut().unwrap().remove(field);
    }
    fs::write(generation.join("manifest.json"), manifest.to_string()).unwrap();
    backup.run_commands(&["export . OWNER", "delete OWNER/old", "export . OWNER"]);
    assert_eq!(backup.count_generations("old"), 1);
    backup.assert_restore("restore .", &[("kept", &kept)]);
}

#[test]
fn failed_export_hides_no_backup_of_a_renamed_repository() {
    let cluster = TestCluster::get_shared();
    let (backup, [old_refs]) = OwnerBackup::export_new_repositories(&cluster, "hidden", ["app"]);
    backup.run_commands(&["rename OWNER/app OWNER/legacy"]);
    let new_refs = create_distinct_repository(&cluster, "hidden/app");
    backup.fail_export("legacy");
    // An export adds a missing tombstone, which no earlier release has written.
    fs::remove_file(list_generations(&backup.directory, "hidden/app")[0].join("tombstone.json")).ok();
    backup.fail_export("legacy");
    backup.run_commands(&["prune-exports . --keep 0s"]);
    backup.assert_restore("restore .", &[("app", &new_refs), ("legacy", &old_refs)]);

    backup.run_commands(&["export . OWNER", "prune-exports . --keep 0s"]);
    assert_eq!(backup.count_generations("app"), 1);
    backup.assert_restore("restore .", &[("app", &new_refs), ("legacy", &old_refs)]);
}

#[test]
fn killed_export_hides_no_backup_of_a_renamed_repository() {
    let cluster = TestCluster::get_shared();
    for sync_number in 1.. {
        let (backup, [refs]) = OwnerBackup::export_new_repositories(&cluster, "interrupted", ["app"]);
        backup.run_commands(&["rename OWNER/app OWNER/legacy", "create OWNER/app"]);
        let mut export = backup.create_command("export . OWNER --jobs 1");
        let _library = preload_faults(&mut export, sync_number);
        let is_complete = export.output().unwrap().status.success();
        backup.delete_repositories();
        backup.run_commands(&["prune-exports . --keep 0s", "restore ."]);
        let has_refs = |name: &&String| cluster.open_remote(name).list_refs(WEST_1) == refs;
        assert_eq!(backup.list_names().iter().filter(has_refs).count(), 1, "sync_number={sync_number}");
        backup.delete_repositories();
        if is_complete {
            assert!(sync_number > 10, "sync_number={sync_number}");
            break;
        }
    }
}

#[test]
fn failed_export_hides_no_backup_of_two_swapped_repositories() {
    let cluster = TestCluster::get_shared();
    let (backup, [a_refs, b_refs]) = OwnerBackup::export_new_repositories(&cluster, "swapped", ["a", "b"]);
    backup.run_commands(&["rename OWNER/a OWNER/t", "rename OWNER/b OWNER/a", "rename OWNER/t OWNER/b"]);
    backup.fail_export("b");
    backup.run_commands(&["prune-exports . --keep 0s"]);
    assert_eq!(backup.count_generations("a"), 2);
    // The outdated generation of `b` is obsolete, so its name is free.
    backup.assert_restore("restore .", &[("a", &b_refs), ("b", &a_refs)]);
}

#[test]
fn restore_fails_if_two_generations_need_one_name() {
    let cluster = TestCluster::get_shared();
    let (backup, _) = OwnerBackup::export_new_repositories(&cluster, "contested", ["a", "b"]);
    backup.run_commands(&["rename OWNER/a OWNER/t", "rename OWNER/b OWNER/a", "rename OWNER/t OWNER/b"]);
    backup.run_commands(&["export . OWNER/a"]);
    backup.delete_repositories();
    assert_contains(&expect_failure(&mut backup.create_command("restore .")), "generation 1 of contested/a");
}

#[test]
fn export_records_no_deletion_of_a_repository_that_the_recovery_of_one_group_has_lost() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=4"]);
    let call_api = |path| cluster.call_api(EAST_1, "GET", path, &Value::Null).expect_json(200);
    cluster.run_admin("cluster wait");
    let groups: Vec<Vec<String>> =
        serde_json::from_value(call_api("cluster/routes")["groups"].take()).unwrap();
    let group = groups.iter().find(|group| group.iter().any(|node| !groups[0].contains(node))).unwrap();
    // Group 0 has only two of the lost nodes. The two survivors of `group` miss the creations.
    let stale_nodes = [WEST_2, FAR_1];
    let lost_nodes: Vec<_> =
        group.iter().map(String::as_str).filter(|node| !stale_nodes.contains(node)).collect();
    cluster.kill_nodes(&stale_nodes);
    let stems = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let (backup, refs) = OwnerBackup::export_new_repositories(&cluster, "recovered", stems);
    cluster.erase_nodes(&lost_nodes);
    group.iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    wait_until("the recovery succeeds", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    cluster.run_admin("cluster wait");
    assert_eq!(call_api("cluster")["lineage"], json!([]));
    assert!(backup.list_names().len() < stems.len());

    backup.run_commands(&["export ."]);
    backup.assert_restore("restore . OWNER", &Vec::from_iter(stems.into_iter().zip(&refs)));
}

#[test]
fn export_after_a_restore_under_the_former_name_ends_the_rename() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (backup, [refs, kept]) = OwnerBackup::export_new_repositories(&cluster, "origin", ["app", "kept"]);
    backup.run_commands(&["rename OWNER/app destination/app", "export . OWNER"]);
    let directory = backup.directory;
    drop(cluster);

    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let backup = OwnerBackup { cluster: &cluster, owner: "origin", directory };
    backup.run_commands(&["export .", "restore .", "export ."]);
    backup.assert_restore("restore .", &[("app", &refs), ("kept", &kept)]);
    assert!(!cluster.run_admin("repo list").contains("destination/app"));
    backup.run_commands(&["prune-exports . --keep 0s"]);
    assert_eq!(backup.count_generations("app"), 1);
}

#[test]
fn restore_does_not_overwrite_a_repository_that_has_moved_to_an_owner_without_exports() {
    let cluster = TestCluster::get_shared();
    let (backup, [old_refs]) = OwnerBackup::export_new_repositories(&cluster, "sender", ["app"]);
    backup.run_commands(&["rename OWNER/app receiver/app", "create OWNER/app", "export . OWNER"]);
    let moved = cluster.open_remote("receiver/app");
    moved.create_commit(EAST_1, &build_file_commit("refs/heads/topic", None, "content"));
    let new_refs = moved.list_refs(EAST_1);
    backup.run_commands(&["restore . --overwrite", "restore ."]);
    assert_eq!(moved.list_refs(EAST_1), new_refs);

    backup.run_commands(&["delete receiver/app", "restore ."]);
    assert_eq!(cluster.open_remote("receiver/app").list_refs(EAST_1), old_refs);
}

#[test]
fn export_follows_the_rename_of_a_restored_repository_and_not_its_relatives() {
    let old_cluster = TestCluster::get_shared();
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (backup, [reused, moved, source]) =
        OwnerBackup::export_new_repositories(&old_cluster, "migrated", ["reused", "moved", "source"]);
    backup.run_commands(&["fork OWNER/source OWNER/fork", "export . OWNER"]);
    let backup = OwnerBackup { cluster: &cluster, ..backup };
    // The cluster has two relatives of `source`, and no repository that is restored from it.
    backup.run_commands(&[
        "restore . OWNER/reused OWNER/moved OWNER/fork",
        "fork OWNER/fork OWNER/new-fork",
        "rename OWNER/reused OWNER/archived",
        "rename OWNER/moved OWNER/current",
        "create OWNER/reused",
        "export . OWNER/reused",
        "prune-exports . --keep 0s",
    ]);
    assert_eq!(backup.count_generations("reused"), 2);
    let empty = RefMap::new();
    let common = [("archived", &reused), ("reused", &empty), ("source", &source), ("fork", &source)];
    let first_time = format_current_time();

    backup.run_commands(&["export . OWNER/archived"]);
    let second_time = format_current_time();
    backup.run_commands(&["export ."]);
    backup
        .assert_restore("restore .", &[&common[..], &[("current", &moved), ("new-fork", &source)]].concat());
    for time in [first_time, second_time] {
        backup
            .assert_restore(&format!("restore . --at {time}"), &[&common[..], &[("moved", &moved)]].concat());
    }
    backup.run_commands(&["prune-exports . --keep 0s"]);
    assert_eq!(backup.count_generations("reused"), 1);
}

#[test]
fn export_of_a_fork_under_the_new_name_hides_no_backup_of_its_source() {
    let old_cluster = TestCluster::get_shared();
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (backup, [refs]) = OwnerBackup::export_new_repositories(&old_cluster, "related", ["app"]);
    backup.run_commands(&["fork OWNER/app OWNER/fork", "export . OWNER"]);
    backup.run_commands(&["rename OWNER/app related-target/app", "export . OWNER"]);
    let backup = OwnerBackup { cluster: &cluster, ..backup };
    backup.run_commands(&["restore . OWNER/fork", "fork OWNER/fork related-target/app", "export ."]);
    backup.assert_restore("restore . OWNER", &[("app", &refs), ("fork", &refs)]);
}

#[test]
fn export_hides_no_backup_of_an_undeleted_and_renamed_repository() {
    let cluster = TestCluster::get_shared();
    let (backup, [refs, kept]) = OwnerBackup::export_new_repositories(&cluster, "undeleted", ["app", "kept"]);
    backup.run_commands(&["delete OWNER/app", "export . OWNER"]);
    let deletion_time = format_current_time();
    backup.run_commands(&["undelete OWNER/app", "rename OWNER/app OWNER/legacy", "create OWNER/app"]);
    backup.run_commands(&["export . OWNER/app", "prune-exports . --keep 0s"]);
    backup.assert_restore("restore .", &[("app", &RefMap::new()), ("kept", &kept), ("legacy", &refs)]);
    backup.assert_restore(&format!("restore . --at {deletion_time}"), &[("kept", &kept)]);
}

#[test]
fn export_of_an_older_copy_hides_no_later_generation() {
    let old_cluster = TestCluster::get_shared();
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (backup, [old_refs]) = OwnerBackup::export_new_repositories(&old_cluster, "copied", ["app"]);
    let (remote, oid) = (old_cluster.open_remote("copied/app"), old_refs.values().next().unwrap().as_str());
    remote.update_refs(EAST_1, &[("refs/heads/topic", None, Some(oid))]).expect_status(200);
    backup.run_commands(&["export . OWNER"]);
    let backup = OwnerBackup { cluster: &cluster, ..backup };
    backup.run_commands(&["restore . OWNER/app --generation 1", "rename OWNER/app OWNER/copy", "export ."]);
    backup.assert_restore("restore .", &[("app", &remote.list_refs(EAST_1)), ("copy", &old_refs)]);
}
