//! Imports, exports and prunings whose file system fails. `strace` injects the errors.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use refquorum_config::TEMPORARY_FILE_PREFIX;

use crate::export_generations::{Backup, export_chains, format_current_time, read_manifest};
use crate::harness::*;
use crate::transfer::{create_import, wrap_git};

/// Makes a copy of a file use `write`, as between two file systems without hard links.
const DISABLE_LINKS: &str = "inject=linkat,copy_file_range,sendfile,splice:error=ENOSYS";
/// Each `write` reports one byte, and stores none.
const DISCARD_WRITES: &str = "inject=write:retval=1";

/// Applies `expressions` to the system calls of `command` that name one of `paths`, and logs those in `log_file`.
fn trace_command(command: &Command, log_file: &Path, paths: &[&Path], expressions: &[&str]) -> Command {
    let mut strace = Command::new("strace");
    strace.args(["-f", "-qq", "-o"]).arg(log_file);
    paths.iter().for_each(|path| _ = strace.arg("-P").arg(path));
    strace.args(expressions.iter().flat_map(|expression| ["-e", expression]));
    strace.arg(command.get_program()).args(command.get_args());
    strace.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    strace.current_dir(command.get_current_dir().unwrap_or(Path::new(".")));
    strace
}

/// Runs an export that injects `expressions` for one file of a new generation. Returns its success and the trace.
fn trace_export(backup: &Backup, file_name: &str, expressions: &[&str]) -> (bool, String) {
    let (owner, stem) = backup.remote.name.split_once('/').unwrap();
    let directory = backup.directory.path().canonicalize().unwrap();
    let path = directory.join(format!("{owner}/{TEMPORARY_FILE_PREFIX}{stem}@staging/{file_name}"));
    let export = backup.create_command(&format!("export {} NAME", directory.display()));
    let log_file = directory.join("@trace");
    let output = trace_command(&export, &log_file, &[&path], expressions).output().unwrap();
    (output.status.success(), fs::read_to_string(log_file).unwrap())
}

#[test]
fn export_syncs_each_file_on_the_descriptor_that_wrote_it() {
    let cluster = TestCluster::get_shared();
    for file_name in ["0.bundle", "refs", "manifest.json", "export.json", "export.bundle"] {
        let backup = Backup::new(&cluster);
        backup.push_commit(10);
        backup.write_legacy_export("bundle");
        backup.push_commit(10);
        let (is_success, trace) = trace_export(&backup, file_name, &[DISABLE_LINKS]);
        let (_, later_calls) = trace.rsplit_once(" write(").unwrap();
        let (calls_before_close, _) = later_calls.split_once(" close(").unwrap();
        assert!(is_success && calls_before_close.contains(" fsync("), "file_name={file_name}, trace={trace}");
    }
}

#[test]
fn export_publishes_no_generation_after_a_lost_write() {
    let cluster = TestCluster::get_shared();
    for file_name in ["refs", "manifest.json"] {
        let backup = Backup::new(&cluster);
        let expected = backup.export_commit(10);
        backup.push_commit(10);
        assert!(!trace_export(&backup, file_name, &[DISCARD_WRITES]).0, "file_name={file_name}");
        assert_eq!((backup.list_numbers(), backup.restore_refs("")), (vec![1], expected));
    }
}

#[test]
fn export_keeps_the_files_of_release_0_6_after_a_lost_write_of_their_copy() {
    let cluster = TestCluster::get_shared();
    for file_name in ["export.json", "export.bundle"] {
        let backup = Backup::new(&cluster);
        let expected = backup.push_commit(10);
        backup.write_legacy_export("bundle");
        backup.push_commit(10);
        assert!(
            !trace_export(&backup, file_name, &[DISABLE_LINKS, DISCARD_WRITES]).0,
            "file_name={file_name}"
        );
        assert_eq!(backup.restore_refs(""), expected);
    }
}

#[test]
fn keeps_the_files_of_release_0_6_beside_their_incomplete_copy() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    backup.push_commit(10);
    backup.write_legacy_export("bundle");
    let generation = backup.directory.path().join(format!("{}@generations/00000000", backup.remote.name));
    fs::create_dir_all(&generation).unwrap();
    fs::copy(backup.get_legacy_path("json"), generation.join("export.json")).unwrap();
    fs::write(generation.join("export.bundle"), "").unwrap();
    for line in ["export . NAME", "prune-exports . --keep 0s"] {
        assert_contains(&expect_failure(&mut backup.create_command(line)), "differs from its copy");
        assert!(backup.get_legacy_path("bundle").exists());
    }
}

#[test]
fn restore_by_time_skips_an_empty_manifest_only_if_it_is_provably_later() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    let export_state = || (backup.export_commit(10), format_current_time());
    let (first_state, mut last_state) = (export_state(), None);
    wait_until("three clocks date a generation after the first", || {
        last_state = Some(export_state());
        let manifest = read_manifest(&backup.list_generations().pop().unwrap());
        *manifest["earliest_completed_at"].as_str().unwrap() > *first_state.1
    });
    let states = [first_state, last_state.unwrap(), export_state()];
    let generations = backup.list_generations();
    let [.., intact_generation, damaged_generation] = &generations[..] else { unreachable!() };
    fs::write(damaged_generation.join("manifest.json"), "").unwrap();
    let set_future_time = |path: &Path| {
        File::open(path).unwrap().set_modified(SystemTime::now() + Duration::from_hours(24)).unwrap()
    };
    let assert_refusal = |time: &str| {
        let mut restore = backup.create_command(&format!("restore . --overwrite --at {time}"));
        assert_contains(&expect_failure(&mut restore), "may have been complete");
    };
    // An intact generation is later than this time, and so is its successor.
    assert_eq!(backup.restore_refs(&format!("--at {}", states[0].1)), states[0].0);
    states[1..].iter().for_each(|(_, time)| assert_refusal(time));

    set_future_time(&damaged_generation.join("refs"));
    assert_eq!(backup.restore_refs(&format!("--at {}", states[1].1)), states[1].0);
    // A copy without the original times.
    set_future_time(&intact_generation.join("manifest.json"));
    assert_refusal(&states[1].1);
}

#[test]
fn pruning_needs_no_new_file() {
    let cluster = TestCluster::get_shared();
    for is_marker_failing in [true, false] {
        let backup = Backup::new(&cluster);
        export_chains(&backup);
        let directory = backup.directory.path().canonicalize().unwrap();
        let (lock_directory, log_file) = (directory.join(".locks"), directory.join("@trace"));
        let lock_name = format!("{TEMPORARY_FILE_PREFIX}{}", backup.remote.name.replace('/', "@"));
        // The first three calls open `.lock` and list its directory.
        let (path, expression) = match is_marker_failing {
            true => (&*lock_directory, "inject=openat:error=EDQUOT:when=4+"),
            false => (Path::new(&lock_name), "inject=openat:error=ENOSPC"),
        };
        let pruning = backup.create_command("prune-exports . --keep 0s");
        let mut pruning = trace_command(&pruning, &log_file, &[path], &[expression]);
        if is_marker_failing {
            expect_success(&mut pruning);
        } else {
            // A running export has this lock.
            let lock_file = File::open(lock_directory.join(".lock")).unwrap();
            lock_file.lock_shared().unwrap();
            let error_file = directory.join("@errors");
            let mut process =
                pruning.stdout(Stdio::null()).stderr(File::create(&error_file).unwrap()).spawn().unwrap();
            wait_until("the pruning waits", || {
                fs::read_to_string(&error_file).unwrap().contains("waiting for")
            });
            assert_eq!(backup.list_numbers(), [1, 2, 3]);
            lock_file.unlock().unwrap();
            assert!(process.wait().unwrap().success());
        }
        let trace = fs::read_to_string(log_file).unwrap();
        assert!(
            trace.lines().any(|line| line.contains("O_CREAT") && line.contains("INJECTED")),
            "trace={trace}"
        );
        assert_eq!(backup.list_numbers(), [3]);
    }
}

#[test]
fn export_fails_through_a_link_to_an_unmounted_volume() {
    let cluster = TestCluster::get_shared();
    let backup = Backup::new(&cluster);
    let mount_point = create_directory();
    symlink(mount_point.path().join("git"), backup.directory.path().join("link")).unwrap();
    assert_contains(&expect_failure(&mut backup.create_command("export link NAME")), "cannot create or lock");
    assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);
}

#[test]
fn import_fails_for_refs_that_git_cannot_read() {
    let (cluster, local, directory) =
        (TestCluster::get_shared(), GitRepository::create_empty(), create_directory());
    local.commit_file("file", "1");
    local.run_git(&["branch", "team/packed"]);
    local.run_git(&["branch", "only-packed"]);
    local.run_git(&["pack-refs", "--all"]);
    local.commit_file("file", "2");
    local.run_git(&["branch", "--force", "team/packed"]);
    let git_directory = local.get_path().canonicalize().unwrap().join(".git");
    let work_tree = directory.path().join("linked");
    local.run_git(&["worktree", "add", "--detach", work_tree.to_str().unwrap()]);
    let create_command = |source: &Path| create_import(&cluster, "unreadable/a --overwrite", source);
    expect_success(&mut create_command(local.get_path()));
    let (expected, remote) = (local.list_refs(), cluster.open_remote("unreadable/a"));
    let assert_failure = |mut import: Command, message| {
        assert_contains(&expect_failure(&mut import), message);
        assert_eq!(remote.list_refs(WEST_1), expected);
    };

    let (team_directory, log_file) = (git_directory.join("refs/heads/team"), directory.path().join("trace"));
    let url = format!("file://{}", local.get_path().display());
    for source in [local.get_path(), &git_directory, &work_tree, Path::new(&url)] {
        let import = trace_command(
            &create_command(source),
            &log_file,
            &[&team_directory],
            &["inject=getdents64:error=EIO"],
        );
        assert_failure(import, "refs/heads/team: Input/output error");
    }

    // The directory is unreadable only while Git clones it.
    let mut import = create_command(local.get_path());
    local.run_git(&["branch", "new"]);
    let hook = format!(
        r#"[ "$1" = clone ] && PATH=$REAL_PATH exec strace -f -o /dev/null -P '{}' -e inject=getdents64:retval=0 git "$@""#,
        team_directory.display()
    );
    wrap_git(&mut import, directory.path(), &hook);
    assert_failure(import, "git has not read the value");

    for name in ["refs/heads/team", "packed-refs"] {
        let (path, moved_path) = (git_directory.join(name), directory.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        symlink(directory.path().join("unmounted"), &path).unwrap();
        assert_failure(create_command(local.get_path()), name);
        fs::remove_file(&path).unwrap();
        fs::rename(moved_path, path).unwrap();
    }
}

#[test]
fn import_lists_a_symbolic_ref_without_a_target() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["symbolic-ref", "refs/heads/alias", "refs/heads/absent"]);
    for _ in 0..2 {
        let output = expect_success(&mut create_import(&cluster, "dangling-ref/a", local.get_path()));
        assert_contains(
            &output,
            "symbolic ref refs/heads/alias (its target refs/heads/absent does not exist)",
        );
    }
}

#[test]
fn import_ignores_files_below_refs_that_are_no_refs() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    local.commit_file("file", "1");
    let oid = local.run_git(&["rev-parse", "main"]);
    for name in ["topic.lock", ".hidden"] {
        fs::write(local.get_path().join(".git/refs/heads").join(name), &oid).unwrap();
    }
    expect_success(&mut create_import(&cluster, "other-files/a", local.get_path()));
    assert_eq!(cluster.open_remote("other-files/a").list_refs(WEST_1), local.list_refs());
}
