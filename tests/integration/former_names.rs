//! The exports of repositories that were deleted or renamed afterwards.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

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
        let request = serde_json::json!({"transfer_state": "importing"});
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
