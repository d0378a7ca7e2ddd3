//! The generations of an export directory: increments, `--at`, pruning, erasures, clocks and earlier releases.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::backups::{RefMap, create_repo_command};
use crate::harness::*;
use crate::transfer::assert_settings;

const YEAR_SECONDS: i64 = 365 * 24 * 3600;

/// Returns the directories of the generations of `name`, oldest first.
pub fn list_generations(export_directory: impl AsRef<Path>, name: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(export_directory.as_ref().join(format!("{name}@generations"))).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

pub fn find_newest_generation(export_directory: impl AsRef<Path>, name: &str) -> PathBuf {
    list_generations(export_directory, name).pop().unwrap()
}

pub fn read_manifest(generation: &Path) -> Value {
    serde_json::from_slice(&fs::read(generation.join("manifest.json")).unwrap()).unwrap()
}

fn parse_number(generation: &Path) -> u64 {
    generation.file_name().unwrap().to_str().unwrap().parse().unwrap()
}

/// Creates a shell for the commands of `docs/backups.md`. `last` has the leading zeros of the directory name.
fn create_stock_restore(generation: &Path, restored: &GitRepository) -> Command {
    let (_, section) =
        include_str!("../../docs/backups.md").split_once("### Restore with stock Git").unwrap();
    let script = section.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let manifest = read_manifest(generation);
    let mut command = Command::new("sh");
    command.args(["-c", script]).current_dir(generation.parent().unwrap());
    command.envs(["object_format", "default_branch"].map(|field| (field, manifest[field].as_str().unwrap())));
    command.env("last", generation.file_name().unwrap()).env("GIT_DIR", restored.get_path());
    command.env("GIT_CONFIG_GLOBAL", "/dev/null");
    command
}

pub fn restore_with_stock_git(generation: &Path) -> RefMap {
    let restored = GitRepository::create_uninitialized();
    expect_success(&mut create_stock_restore(generation, &restored));
    restored.check_objects();
    restored.list_refs()
}

/// A repository, its local clone and its export directory.
pub struct Backup<'a> {
    cluster: &'a TestCluster,
    pub remote: Remote<'a>,
    local: GitRepository,
    pub directory: TempDir,
}

impl<'a> Backup<'a> {
    pub fn new(cluster: &'a TestCluster) -> Self {
        let remote = cluster.open_remote(&cluster.create_remote().name);
        Self { cluster, remote, local: GitRepository::create_empty(), directory: create_directory() }
    }

    pub fn create_command(&self, line: &str) -> Command {
        create_repo_command(self.cluster, &self.directory, &line.replace("NAME", &self.remote.name))
    }

    pub fn run_command(&self, line: &str) -> String {
        expect_success(&mut self.create_command(line))
    }

    /// Returns whether the command has succeeded. With `fatal_sync_number` 0, it is not killed.
    fn run_with_faults(&self, line: &str, clock_offset_seconds: i64, fatal_sync_number: i64) -> bool {
        let mut command = self.create_command(line);
        let (fault_file, _library) = preload_faults(&mut command, fatal_sync_number);
        fault_file.write_all_at(&clock_offset_seconds.to_ne_bytes(), 0).unwrap();
        command.output().unwrap().status.success()
    }

    fn push_refs(&self) -> RefMap {
        self.local.run_git(&["push", "--mirror", &self.remote.get_url(EAST_1)]);
        self.local.list_refs()
    }

    pub fn push_commit(&self, file_size: usize) -> RefMap {
        self.local.commit_file("file", generate_random_bytes(file_size));
        self.push_refs()
    }

    pub fn export_commit(&self, file_size: usize) -> RefMap {
        let refs = self.push_commit(file_size);
        assert_contains(&self.run_command("export . NAME"), "exported");
        refs
    }

    /// Restores into a new repository, so the next export starts a new chain.
    pub fn restore_refs(&self, options: &str) -> RefMap {
        self.run_command("delete NAME");
        self.run_command(format!("restore . NAME {options}").trim_end());
        self.remote.list_refs(WEST_1)
    }

    pub fn list_generations(&self) -> Vec<PathBuf> {
        list_generations(&self.directory, &self.remote.name)
    }

    pub fn list_numbers(&self) -> Vec<u64> {
        self.list_generations().iter().map(|path| parse_number(path)).collect()
    }

    fn list_parents(&self) -> Value {
        self.list_generations().iter().map(|path| read_manifest(path)["parent"].take()).collect()
    }

    fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let entries = self.list_generations().into_iter().flat_map(|path| fs::read_dir(path).unwrap());
        entries
            .map(|entry| entry.unwrap().path())
            .map(|path| (path.clone(), fs::read(path).unwrap()))
            .collect()
    }

    pub fn get_legacy_path(&self, extension: &str) -> PathBuf {
        self.directory.path().join(format!("{}.{extension}", self.remote.name))
    }

    /// Writes the files with which release 0.6.0 exports the repository.
    pub fn write_legacy_export(&self, bundle_extension: &str) {
        let other_directory = create_directory();
        self.run_command(&format!("export {} NAME", other_directory.path().display()));
        let generation = find_newest_generation(&other_directory, &self.remote.name);
        let manifest = read_manifest(&generation);
        let metadata = json!({
            "name": manifest["name"], "id": manifest["id"], "default_branch": "main", "object_format": "sha1",
            "max_stored_size": null, "has_bundle": true, "bundle_xxh3_128": manifest["bundles"][0]["xxh3_128"],
        });
        fs::create_dir_all(self.get_legacy_path("json").parent().unwrap()).unwrap();
        fs::write(self.get_legacy_path("json"), metadata.to_string()).unwrap();
        fs::copy(generation.join("0.bundle"), self.get_legacy_path(bundle_extension)).unwrap();
    }
}

pub fn format_current_time() -> String {
    humantime::format_rfc3339_nanos(SystemTime::now()).to_string()
}

#[test]
fn restores_every_incremental_generation_by_time_and_with_stock_git() {
    let cluster = TestCluster::get_shared();
    for object_format in ["sha1", "sha256"] {
        let backup =
            Backup { local: GitRepository::create_with_format(object_format), ..Backup::new(&cluster) };
        backup.run_command("delete NAME");
        backup.run_command(&format!("create NAME --object-format {object_format}"));
        backup.local.commit_file("small", "1");
        let start_time = format_current_time();
        let mut states = vec![(backup.export_commit(100_000), format_current_time())];
        let changes: [&[&str]; 7] = [
            &["commit", "--allow-empty", "-m", "Second"],
            &["branch", "topic", "main~"],
            &["branch", "--move", "topic", "topic/child"],
            &["tag", "--annotate", "-m", "Blob", "blob", "main:small"],
            &["commit", "--allow-empty", "--amend", "-m", "Amended"],
            &["branch", "--delete", "topic/child"],
            &["reset", "--hard", "main@{1}"],
        ];
        for arguments in changes {
            backup.local.run_git(arguments);
            let (refs, old_files) = (backup.push_refs(), backup.read_files());
            backup.run_command("export . NAME");
            states.push((refs, format_current_time()));
            let mut new_files = backup.read_files();
            assert!(old_files.into_iter().all(|(path, content)| new_files.remove(&path) == Some(content)));
            let added_size: usize = new_files.values().map(Vec::len).sum();
            assert!((1..3000).contains(&added_size), "arguments={arguments:?}, added_size={added_size}");
        }
        assert_contains(&backup.run_command("export . NAME"), "unchanged");
        assert_eq!(backup.list_parents(), json!([null, 1, 2, 3, 4, 5, 6, 7]));
        for (generation, (expected, time)) in backup.list_generations().iter().zip(states) {
            assert_eq!(restore_with_stock_git(generation), expected);
            assert_eq!(backup.restore_refs(&format!("--at {time}")), expected);
        }
        assert_settings(&cluster, &backup.remote.name, ["main", object_format]);
        for time in [start_time, format_current_time().replace('Z', "+05:30")] {
            let mut restore = backup.create_command(&format!("restore . --at {time}"));
            assert_contains(&expect_failure(&mut restore), "no generation was complete");
        }
    }
}

/// The hook replaces each pack by a valid one that lacks an object, or has another.
#[test]
fn export_publishes_no_generation_with_a_missing_or_an_unreachable_object() {
    let cluster = TestCluster::get_shared();
    let (backup, hook_directory) = (Backup::new(&cluster), create_directory());
    let unreachable_oid = backup.local.run_git_with_input(&["hash-object", "-w", "--stdin"], b"secret");
    let export_objects = |revisions: &[&str], extra_line: &[u8]| {
        let mut oids = revisions
            .iter()
            .map(|name| backup.local.resolve_revision(name) + "\n")
            .collect::<String>()
            .into_bytes();
        oids.extend(extra_line);
        let pack = backup.local.run_git_with_input(&["pack-objects", "--stdout", "--quiet"], &oids);
        let head =
            format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n000dpackfile\n{:04x}\x01", pack.len() + 5);
        fs::write(hook_directory.path().join("replacement"), [head.as_bytes(), &pack, b"0000"].concat())
            .unwrap();
        let mut export = backup.create_command("export . NAME");
        // A failed attempt is repeated, and then gets the correct pack.
        let hook = r#"[ "$1" = after:git-upload-pack ] && mv "$directory/replacement" "$directory/response""#;
        cluster.hook_requests(&mut export, hook_directory.path(), hook);
        expect_success(&mut export);
        let requests = fs::read_to_string(hook_directory.path().join("requests")).unwrap();
        fs::remove_file(hook_directory.path().join("requests")).unwrap();
        let generation = find_newest_generation(&backup.directory, &backup.remote.name);
        assert_eq!(restore_with_stock_git(&generation), backup.local.list_refs());
        requests.matches("after:git-upload-pack").count()
    };
    let all_revisions = ["main", "main^{tree}", "main:file"];
    backup.push_commit(10);
    assert_eq!(export_objects(&all_revisions, &unreachable_oid), 2);
    backup.push_commit(10);
    assert_eq!(export_objects(&all_revisions, b""), 1);
    for revisions in [&all_revisions[..2], &all_revisions[1..]] {
        backup.push_commit(10);
        assert_eq!(export_objects(revisions, b""), 2, "revisions={revisions:?}");
    }
    assert_eq!(backup.list_parents(), json!([null, 1, null, null]));
}

#[test]
fn restore_omits_the_unreachable_objects_of_a_chain_and_opens_few_files() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    backup.export_commit(10);
    let secret_commit = backup.local.commit_file("secret", generate_random_bytes(1000));
    let secret_oids = [backup.local.resolve_revision("main:secret"), secret_commit];
    backup.export_commit(10);
    backup.local.run_git(&["reset", "--hard", "main~2"]);
    (0..14).for_each(|_| _ = backup.export_commit(10));
    assert_eq!(backup.list_parents()[15], 15);
    // These refs need a second push.
    let oid = backup.local.resolve_revision("main~");
    let names: Vec<_> = (0..5000).map(|index| format!("refs/a/{index}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (&**name, None, Some(&*oid))).collect();
    backup.remote.update_refs(EAST_1, &updates).expect_status(200);
    let expected = backup.remote.list_refs(EAST_1);
    backup.run_command("export . NAME");
    backup.run_command("delete NAME");
    let restore = backup.create_command("restore .");
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"ulimit -n 16 && exec "$@""#, "restore", EXECUTABLE]).args(restore.get_args());
    expect_success(shell.current_dir(&backup.directory));
    assert!(backup.remote.list_refs(WEST_1) == expected);
    let (clone, url) = (GitRepository::create_empty(), backup.remote.get_url(EAST_1));
    clone.run_git(&["fetch", &url, "main"]);
    for oid in secret_oids {
        assert_contains(&expect_failure(&mut clone.create_command(&["fetch", &url, &oid])), "not our ref");
    }
}

/// A shell parses `00000010` as 8.
#[test]
fn stock_git_restores_only_the_chain_of_generation_10_and_fails_without_one_of_its_files() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    backup.export_commit(10);
    backup.local.run_git(&["branch", "deleted"]);
    (2..=8).for_each(|_| _ = backup.export_commit(10));
    backup.restore_refs("");
    backup.local.run_git(&["branch", "--delete", "deleted"]);
    let [_, expected] = [10, 10].map(|file_size| backup.export_commit(file_size));
    let generations = backup.list_generations();
    assert_eq!(restore_with_stock_git(&generations[9]), expected);
    fs::remove_file(generations[8].join("refs")).unwrap();
    let restored = GitRepository::create_uninitialized();
    assert_contains(&expect_failure(&mut create_stock_restore(&generations[9], &restored)), "00000009/refs");
}

/// A recovery that loses updates moves refs back in the same way.
#[test]
fn keeps_the_commits_that_the_cluster_has_lost() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    let (older_refs, lost_refs) = (backup.push_commit(10), backup.export_commit(10));
    backup.local.run_git(&["reset", "--hard", "main~"]);
    backup.push_refs();
    backup.run_command("export . NAME");
    backup.run_command("prune-exports . --keep 1h");
    assert_eq!(backup.restore_refs(""), older_refs);
    assert_eq!(backup.restore_refs("--generation 1"), lost_refs);
    assert_contains(
        &expect_failure(&mut backup.create_command("restore . NAME --generation 3")),
        "does not exist",
    );
}

#[test]
fn pruning_deletes_whole_chains_and_keeps_the_newest_generation_of_a_deleted_repository() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    let [.., expected] = [10, 600_000, 600_000, 10, 10].map(|file_size| backup.export_commit(file_size));
    assert_eq!(backup.list_parents(), json!([null, 1, 2, null, 4]));
    backup.run_command("delete NAME");
    assert_contains(&backup.run_command("prune-exports . --keep 1h"), "deleted 0 of 5");

    let bundle_file = backup.list_generations()[3].join("0.bundle");
    let bundle = fs::read(&bundle_file).unwrap();
    fs::write(&bundle_file, &bundle[..100]).unwrap();
    // The time that three clocks confirm is up to a round trip behind.
    let mut prune = backup.create_command("prune-exports . --keep 1ms");
    wait_until("the pruning finds the damage", || {
        let output = prune.output().unwrap();
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains("is damaged")
    });
    fs::write(&bundle_file, bundle).unwrap();
    wait_until("the first chain is deleted", || expect_success(&mut prune).contains("deleted 3 of 5"));
    assert_eq!(backup.list_numbers(), [4, 5]);
    backup.run_command("restore .");
    assert_eq!(backup.remote.list_refs(WEST_1), expected);
}

#[test]
fn restore_fails_a_repository_whose_generation_at_that_time_was_pruned() {
    let cluster = TestCluster::get_shared();
    for is_legacy in [false, true] {
        let (backup, names) = (Backup::new(&cluster), [(); 2].map(|()| cluster.create_remote().name.clone()));
        backup.push_commit(10);
        match is_legacy {
            true => backup.write_legacy_export("bundle"),
            false => drop(backup.run_command("export . NAME")),
        }
        backup.run_command(&format!("export . {}", names[0]));
        let line = format!("restore . --overwrite --at {}", format_current_time());
        backup.restore_refs("");
        backup.run_command(&format!("export . NAME {}", names[1]));
        assert_contains(&backup.run_command(&line), "absent");
        backup.run_command("prune-exports . --keep 0s");
        let output = expect_failure(&mut backup.create_command(&line));
        assert_contains(&output, "the earlier ones were deleted");
        assert_contains(&output, "3 total, 1 absent, 1 unchanged, 1 failed");
    }
}

#[test]
fn pruning_that_is_killed_at_any_sync_leaves_only_complete_generations() {
    let cluster = TestCluster::get_shared();
    for sync_number in 1.. {
        let backup = Backup::new(&cluster);
        let [first_refs, second_refs] = [10, 10].map(|file_size| backup.export_commit(file_size));
        backup.restore_refs("");
        let expected = [first_refs, second_refs, backup.export_commit(10)];
        let is_complete = backup.run_with_faults("prune-exports . --keep 0s", 0, sync_number);
        for generation in backup.list_generations() {
            assert_eq!(restore_with_stock_git(&generation), expected[parse_number(&generation) as usize - 1]);
        }
        backup.run_command("prune-exports . --keep 0s");
        let bundles =
            expect_success(Command::new("find").arg(backup.directory.path()).args(["-name", "*.bundle"]));
        assert_eq!(
            (backup.list_numbers(), bundles.lines().count()),
            (vec![3], 1),
            "sync_number={sync_number}"
        );
        if is_complete {
            assert!(sync_number > 4, "sync_number={sync_number}");
            break;
        }
    }
}

#[test]
fn export_and_pruning_after_an_erasure_remove_the_secret() {
    let cluster = TestCluster::start_private(&[]);
    let backup = Backup::new(&cluster);
    let expected = backup.export_commit(10);
    // Deflate stores random bytes unchanged.
    let secret = generate_random_bytes(1000);
    backup.local.commit_file("secret", &secret);
    backup.export_commit(10);
    backup.local.run_git(&["reset", "--hard", &expected[MAIN]]);
    backup.push_refs();
    backup.run_command("export . NAME");
    let has_secret = || {
        backup.read_files().values().any(|content| content.windows(100).any(|bytes| bytes == &secret[..100]))
    };
    assert!(has_secret());
    for line in ["create other/a", "export . other", "delete other/a"].repeat(2) {
        backup.run_command(line);
    }

    for line in ["gc NAME --retention 0s", "export . NAME", "prune-exports . --keep 0s --repository NAME"] {
        backup.run_command(line);
    }
    assert!(!has_secret());
    assert_eq!(backup.restore_refs(""), expected);
    assert_eq!(list_generations(&backup.directory, "other/a").len(), 2);
}

#[test]
fn export_and_pruning_remove_the_second_bundle_of_an_interrupted_export_of_release_0_6() {
    let cluster = TestCluster::get_shared();
    for (valid_extension, other_extension) in [("bundle", "bundle.new"), ("bundle.new", "bundle")] {
        let backup = Backup::new(&cluster);
        let expected = backup.push_commit(10);
        backup.write_legacy_export(valid_extension);
        fs::write(backup.get_legacy_path(other_extension), "secret").unwrap();
        backup.run_command("export . NAME");
        backup.run_command("prune-exports . --keep 0s --repository NAME");
        let has_secret = backup.read_files().values().any(|content| content == b"secret");
        assert!(!has_secret, "other_extension={other_extension}");
        assert_eq!(backup.restore_refs(""), expected);
    }
}

#[test]
fn wrong_local_clock_expires_no_generation() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    for clock_offset_seconds in [-YEAR_SECONDS, -YEAR_SECONDS, 0, YEAR_SECONDS, 0, YEAR_SECONDS] {
        let expected = backup.push_commit(10);
        assert!(backup.run_with_faults("export . NAME", clock_offset_seconds, 0));
        assert_eq!(backup.restore_refs(""), expected);
    }
    for clock_offset_seconds in [0, 2 * YEAR_SECONDS] {
        assert!(backup.run_with_faults("prune-exports . --keep 1h", clock_offset_seconds, 0));
    }
    let prune_without_cluster = |retention| {
        let mut command = create_command(&["repo", "prune-exports", ".", "--keep", retention]);
        let (fault_file, _library) = preload_faults(command.current_dir(&backup.directory), 0);
        fault_file.write_all_at(&(2 * YEAR_SECONDS).to_ne_bytes(), 0).unwrap();
        expect_success(&mut command);
        backup.list_numbers()
    };
    assert_eq!(prune_without_cluster("1h"), [1, 2, 3, 4, 5, 6]);
    assert_eq!(prune_without_cluster("0s"), [6]);
}

#[test]
fn damage_to_any_file_of_a_chain_fails_its_restore_and_starts_a_new_chain() {
    let cluster = TestCluster::get_shared();
    for file_name in ["0.bundle", "refs", "manifest.json"] {
        let backup = Backup::new(&cluster);
        let [_, expected] = [10, 10].map(|file_size| backup.export_commit(file_size));
        fs::write(backup.list_generations()[0].join(file_name), "").unwrap();
        assert_contains(
            &expect_failure(&mut backup.create_command("restore .")),
            &format!("00000001/{file_name}"),
        );
        backup.run_command("export . NAME");
        assert_eq!(backup.restore_refs(""), expected, "file_name={file_name}");
        wait_until("a chain is deleted", || {
            backup.run_command("prune-exports . --keep 1ms").contains("pruned")
        });
        assert_eq!(backup.list_numbers(), [3], "file_name={file_name}");
    }
}

#[test]
fn moves_an_export_of_release_0_6_into_generation_0_despite_a_kill_at_any_sync() {
    let cluster = TestCluster::get_shared();
    for sync_number in 1.. {
        let backup = Backup::new(&cluster);
        let old_refs = backup.push_commit(10);
        backup.write_legacy_export("bundle");
        let (time, new_refs) = (format_current_time(), backup.push_commit(10));
        let is_complete = backup.run_with_faults("export . NAME", 0, sync_number);
        let actual = backup.restore_refs("");
        assert!(actual == new_refs || (!is_complete && actual == old_refs), "sync_number={sync_number}");
        assert!(
            actual == old_refs || !backup.get_legacy_path("bundle").exists(),
            "sync_number={sync_number}"
        );
        backup.run_command("export . NAME");
        assert_eq!(
            ["json", "bundle"].map(|extension| backup.get_legacy_path(extension).exists()),
            [false; 2]
        );
        assert_eq!(backup.restore_refs(&format!("--at {time}")), old_refs, "sync_number={sync_number}");
        if is_complete {
            let bundle_file = backup.list_generations()[0].with_file_name("00000000/export.bundle");
            assert_eq!(
                GitRepository::clone_remote(&["--mirror", bundle_file.to_str().unwrap()]).list_refs(),
                old_refs
            );
            assert!(sync_number > 10, "sync_number={sync_number}");
            break;
        }
    }
}

#[test]
fn interrupted_export_of_release_0_6_after_a_downgrade_is_the_newest_generation() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    let first_refs = backup.export_commit(10);
    backup.write_legacy_export("bundle");
    let second_refs = backup.push_commit(10);
    backup.write_legacy_export("bundle.new");
    assert_contains(&backup.run_command("restore ."), "unchanged   1 refs, generation 2");
    assert_contains(&backup.run_command("export . NAME"), "generation 3");
    assert!(!backup.get_legacy_path("bundle").exists());
    assert_eq!(backup.restore_refs("--generation 2"), second_refs);
    assert_eq!(backup.restore_refs("--generation 1"), first_refs);
}

#[test]
fn shards_export_each_repository_once_despite_renames_between_them() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    (0..20).for_each(|index| _ = cluster.run_admin(&format!("repo create sharded/{index}")));
    let create_export =
        |shard| create_repo_command(&cluster, &directory, &format!("export . sharded --shard {shard}"));
    let first_count = expect_success(&mut create_export("0/2")).matches("generation 1").count();
    assert!((1..20).contains(&first_count), "first_count={first_count}");
    (0..20)
        .for_each(|index| _ = cluster.run_admin(&format!("repo rename sharded/{index} sharded/{index}-new")));
    expect_success(&mut create_export("1/2"));
    for index in 0..20 {
        let is_exported =
            |suffix| directory.path().join(format!("sharded/{index}{suffix}@generations")).exists();
        assert_ne!(is_exported(""), is_exported("-new"), "index={index}");
    }
    assert_contains(&expect_failure(&mut create_export("2/2")), "0 <= INDEX < COUNT");
}

pub fn copy_directory(source: &Path, target: &Path) {
    expect_success(Command::new("cp").args(["-a", "--remove-destination"]).arg(source.join(".")).arg(target));
}

fn replace_text(path: &Path, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert_contains(&text, old_text);
    fs::write(path, text.replacen(old_text, new_text, 1)).unwrap();
}

#[test]
fn files_of_release_0_6_in_a_copy_without_deletions_supersede_no_generation() {
    let cluster = TestCluster::get_shared();
    for has_generation_0 in [true, false] {
        let (backup, copy) = (Backup::new(&cluster), create_directory());
        backup.push_commit(10);
        backup.write_legacy_export("bundle");
        copy_directory(backup.directory.path(), copy.path());
        let [_, expected] = [10, 10].map(|file_size| backup.export_commit(file_size));
        if !has_generation_0 {
            backup.run_command("prune-exports . --keep 0s");
        }
        copy_directory(backup.directory.path(), copy.path());
        let backup = Backup { directory: copy, ..backup };
        if has_generation_0 {
            assert_eq!(backup.restore_refs(&format!("--at {}", format_current_time())), expected);
            backup.run_command("prune-exports . --keep 0s");
            assert_eq!(backup.restore_refs(""), expected);
            assert!(!backup.get_legacy_path("bundle").exists());
        } else {
            for line in ["restore . --overwrite", "export . NAME", "prune-exports . --keep 0s"] {
                assert_contains(&expect_failure(&mut backup.create_command(line)), "cannot tell whether");
            }
        }
        assert_eq!(backup.list_numbers(), [1, 2]);
    }
}

/// An export of release 0.7.0 into such a copy has moved those files into the next number.
#[test]
fn restore_by_time_rejects_outdated_files_of_release_0_6_in_a_later_generation() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    backup.push_commit(10);
    backup.write_legacy_export("bundle");
    backup.export_commit(10);
    let (time, generations) = (format_current_time(), backup.list_generations());
    copy_directory(&generations[0], &generations[0].with_file_name("00000002"));
    backup.export_commit(10);
    let mut restore = backup.create_command(&format!("restore . --overwrite --at {time}"));
    assert_contains(&expect_failure(&mut restore), "generation 2 is dated before its predecessor");
}

#[test]
fn restore_fails_for_a_directory_on_an_absent_volume() {
    let cluster = TestCluster::get_shared();
    for link in ["unmounted", "unmounted/a@generations"] {
        let backup = Backup::new(&cluster);
        backup.export_commit(10);
        let link = backup.directory.path().join(link);
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(backup.directory.path().join("@absent"), link).unwrap();
        assert_contains(&expect_failure(&mut backup.create_command("restore .")), "unmounted");
        backup.run_command("restore . NAME");
    }
}

#[test]
fn flipped_bit_in_a_manifest_fails_its_restore_and_starts_a_new_chain() {
    let cluster = TestCluster::get_shared();
    for (old_text, new_text) in
        [(r#""parent":3"#, r#""parent":2"#), (r#""parent""#, r#""parenu""#), (r#""main""#, r#""maio""#)]
    {
        let backup = Backup::new(&cluster);
        let [.., expected] = [10; 4].map(|file_size| backup.export_commit(file_size));
        replace_text(&backup.list_generations()[3].join("manifest.json"), old_text, new_text);
        for line in ["restore . --overwrite", "prune-exports . --keep 0s"] {
            assert_contains(&expect_failure(&mut backup.create_command(line)), "00000004/manifest.json");
        }
        backup.run_command("export . NAME");
        backup.run_command("prune-exports . --keep 0s");
        assert_eq!((backup.list_numbers(), backup.restore_refs("")), (vec![5], expected));
    }
}

/// Both parents have the same refs, but only one has the objects that the child omits.
#[test]
fn export_detects_a_parent_from_another_export_directory() {
    let cluster = TestCluster::get_shared();
    let (backup, other_directory) = (Backup::new(&cluster), create_directory());
    backup.export_commit(10);
    backup.export_commit(10);
    backup.local.run_git(&["reset", "--hard", "main~"]);
    backup.push_refs();
    backup.run_command("export . NAME");
    for branch in ["first", "second", "main"] {
        backup.remote.call_api(EAST_1, "PATCH", "", &json!({"default_branch": branch})).expect_status(200);
        backup.run_command(&format!("export {} NAME", other_directory.path().display()));
    }
    backup.local.run_git(&["reset", "--hard", "main@{1}"]);
    let expected = backup.export_commit(10);
    fs::remove_dir_all(&backup.list_generations()[2]).unwrap();
    copy_directory(other_directory.path(), backup.directory.path());
    assert_contains(&backup.run_command("export . NAME"), "exported");
    assert_eq!(backup.restore_refs(""), expected);
}

#[test]
fn restore_by_time_fails_if_the_next_generation_is_deleted() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    let states = [10; 3].map(|file_size| (backup.export_commit(file_size), format_current_time()));
    backup.restore_refs("");
    backup.export_commit(10);
    // A pruning deletes this one first.
    fs::remove_dir_all(&backup.list_generations()[2]).unwrap();
    let mut restore = backup.create_command(&format!("restore . --overwrite --at {}", states[2].1));
    assert_contains(&expect_failure(&mut restore), "generation 3 was deleted");
    assert_eq!(backup.restore_refs(&format!("--at {}", states[0].1)), states[0].0);
}

#[test]
fn restore_by_time_selects_no_wrong_generation_after_a_wrong_local_clock() {
    let cluster = TestCluster::get_shared();
    for clock_offset_seconds in [-60, -3, 3600] {
        let backup = Backup::new(&cluster);
        let (expected, earlier_time) = (backup.export_commit(10), format_current_time());
        backup.push_commit(10);
        assert!(backup.run_with_faults("export . NAME", clock_offset_seconds, 0));
        if clock_offset_seconds < 0 {
            assert_eq!(backup.restore_refs(&format!("--at {earlier_time}")), expected);
        } else {
            let mut restore =
                backup.create_command(&format!("restore . --overwrite --at {}", format_current_time()));
            assert_contains(&expect_failure(&mut restore), "both before and after --at");
        }
    }
}

/// Exports three chains of one generation each.
pub fn export_chains(backup: &Backup) {
    for _ in 0..3 {
        backup.export_commit(10);
        backup.restore_refs("");
    }
}

/// The hook makes the node's status that of release 0.6.0, or of an isolated node of 0.7.0 with the same wrong clock.
#[test]
fn pruning_trusts_no_time_from_a_node_of_an_earlier_release() {
    let cluster = TestCluster::get_shared();
    let wrong_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + YEAR_SECONDS;
    for status in [json!({}), json!({"unix_time": wrong_time})] {
        let (backup, hook_directory) = (Backup::new(&cluster), create_directory());
        export_chains(&backup);
        let hook = format!(
            r#"[ "$1" = after:cluster ] && printf 'HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{status}' >"$directory/response""#
        );
        for line in ["export . NAME", "prune-exports . --keep 30d"] {
            let mut command = backup.create_command(line);
            cluster.hook_requests(&mut command, hook_directory.path(), &hook);
            let (fault_file, _library) = preload_faults(&mut command, 0);
            fault_file.write_all_at(&YEAR_SECONDS.to_ne_bytes(), 0).unwrap();
            expect_success(&mut command);
        }
        assert_eq!(backup.list_numbers(), [1, 2, 3, 4], "status={status}");
    }
}

#[test]
fn node_reports_no_time_before_it_has_read_three_clocks() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    cluster.wait_until_settled(EAST_1);
    let read_times = || {
        let mut status = Value::Null;
        wait_until("the node reports its status", || {
            let output = cluster.create_admin_command("cluster status --json").output().unwrap();
            serde_json::from_slice(&output.stdout).map(|value| status = value).is_ok()
        });
        ["unix_time", "unix_milliseconds", "confirmed_unix_milliseconds"].map(|field| status[field].is_u64())
    };
    wait_until("the node reports its times", || read_times() == [true; 3]);
    cluster.kill_nodes(&NODES);
    cluster.start_node(EAST_1).unwrap();
    assert_eq!(read_times(), [false; 3]);
}

#[test]
fn shard_exports_a_renamed_repository_whose_generation_it_supersedes() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let expected = crate::backups::create_distinct_repository(&cluster, "superseded/app");
    let export_shard = |directory: &TempDir, index: usize| {
        expect_success(&mut create_repo_command(
            &cluster,
            directory,
            &format!("export . superseded --shard {index}/2"),
        ))
    };
    let find_shard_index = || usize::from(!export_shard(&create_directory(), 0).contains("superseded/app"));
    let first_index = find_shard_index();
    export_shard(&directory, first_index);
    cluster.run_admin("repo rename superseded/app superseded/old");
    cluster.run_admin("repo create superseded/app");
    while find_shard_index() == first_index {
        cluster.run_admin("repo delete superseded/app");
        cluster.run_admin("repo create superseded/app");
    }
    assert_contains(&export_shard(&directory, 1 - first_index), "superseded/old");
    assert_eq!(restore_with_stock_git(&find_newest_generation(&directory, "superseded/old")), expected);
    assert!(!export_shard(&directory, 1 - first_index).contains("superseded/old"));
}
