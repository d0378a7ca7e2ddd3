//! Recovery from erased, restored and damaged data directories.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;

const ARGUMENTS: [&str; 2] = ["--set", "group_count=8"];

fn get_mark_file(cluster: &TestCluster, node_name: &str) -> PathBuf {
    cluster.get_node(node_name).data_directory.with_file_name(format!("{node_name}.mark"))
}

fn read_log(cluster: &TestCluster, node_name: &str) -> String {
    fs::read_to_string(&cluster.get_node(node_name).log_file).unwrap()
}

/// Copies the data directory of a running node as of one instant, and returns the path of the copy.
fn create_backup(cluster: &TestCluster, node_name: &str) -> PathBuf {
    let directory = &cluster.get_node(node_name).data_directory;
    cluster.pause_node(node_name).unwrap();
    expect_success(Command::new("cp").arg("-a").arg(directory).arg(directory.with_extension("backup")));
    cluster.resume_node(node_name).unwrap();
    directory.with_extension("backup")
}

fn restore_backup(cluster: &TestCluster, node_name: &str, backup: &Path) {
    let directory = &cluster.get_node(node_name).data_directory;
    fs::remove_dir_all(directory).unwrap();
    fs::rename(backup, directory).unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Inverts one byte of every `stride` bytes in all files of a part of the data directory.
fn flip_bytes(cluster: &TestCluster, node_name: &str, part: &str, stride: usize) {
    for path in list_files(&cluster.get_node(node_name).data_directory.join(part)) {
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().skip(stride / 2).step_by(stride).for_each(|byte| *byte = !*byte);
        // A running node must never see the file truncated.
        fs::File::options().write(true).open(path).unwrap().write_all(&bytes).unwrap();
    }
}

/// Returns the value of the counter whose name ends with `name`.
pub fn read_counter(cluster: &TestCluster, node_name: &str, name: &str) -> u64 {
    let metrics = cluster.send_request(node_name, "GET", "/metrics", &[], &[]).unwrap().text;
    let mut samples = metrics.lines().filter_map(|line| line.split_once(' '));
    samples.find(|(key, _)| key.ends_with(name)).unwrap().1.parse().unwrap()
}

fn count_quarantine_directories(cluster: &TestCluster, node_name: &str) -> usize {
    let entries = fs::read_dir(&cluster.get_node(node_name).data_directory).unwrap();
    entries
        .filter(|entry| entry.as_ref().unwrap().file_name().to_string_lossy().starts_with("damaged-"))
        .count()
}

/// Returns a cluster with one pushed repository, its source and its name. A clean stop writes the index files.
fn create_stopped_cluster(commit_count: usize) -> (TestCluster, GitRepository, String) {
    let mut cluster = TestCluster::start_private(&ARGUMENTS);
    let local = GitRepository::create_with_history(commit_count);
    let name = cluster.create_remote().name.clone();
    local.run_git(&["push", "--mirror", &cluster.open_remote(&name).get_url(EAST_1)]);
    cluster.process.stop_cluster().unwrap();
    (cluster, local, name)
}

#[test]
fn rebuilds_two_erased_disks_under_load_until_no_original_disk_remains() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 4);
    workload.run_under_load(&NODES, || {
        for node_names in [&[EAST_1, WEST_1][..], &[EAST_2, FAR_1], &[WEST_2]] {
            cluster.kill_nodes(node_names);
            for node_name in node_names {
                fs::remove_dir_all(&cluster.get_node(node_name).data_directory).unwrap();
            }
            cluster.restart_nodes(node_names);
            workload.wait_for_pushes();
        }
    });
    for remote in &workload.remotes {
        remote.wait_until_converged(EAST_1);
    }
    workload.assert_complete(WEST_2);
}

#[test]
fn restarts_from_three_nodes_without_mark_files_and_reports_no_loss() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 1);
    workload.run_under_load(&NODES, || cluster.kill_nodes(&NODES));
    fs::remove_file(get_mark_file(&cluster, EAST_1)).unwrap();
    fs::write(get_mark_file(&cluster, FAR_1), "torn").unwrap();
    cluster.restart_nodes(&[EAST_1, WEST_2, FAR_1]);
    workload.assert_complete(FAR_1);
    cluster.restart_nodes(&[EAST_2, WEST_1]);
    assert_eq!(cluster.wait_until_settled(EAST_1)["map_version"], 1);
}

#[test]
fn mark_file_detects_a_restored_disk_that_no_reachable_peer_can() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 1);
    // The cut-off nodes keep running, because a restarted node votes only with two other members. The others
    // restart, so that the partition holds back no message about the push.
    let connected_nodes = [EAST_1, EAST_2, WEST_1];
    cluster.partition_nodes(&[WEST_2, FAR_1]).unwrap();
    cluster.kill_nodes(&connected_nodes);
    cluster.restart_nodes(&connected_nodes);
    let backup = create_backup(&cluster, EAST_1);
    wait_until("a push is acknowledged", || workload.push_commit(0, EAST_2).is_some());
    cluster.kill_nodes(&connected_nodes);
    restore_backup(&cluster, EAST_1, &backup);

    // None of east-1, west-2 and far-1 has the push, so they must not form a majority.
    cluster.heal_partition().unwrap();
    cluster.start_node(EAST_1).unwrap();
    for node_name in [WEST_2, FAR_1] {
        wait_until("the node votes and is reachable", || {
            cluster.read_node_status(EAST_1, node_name)["voting_seat_count"] == 8
        });
    }
    // A node that trusted its disk would vote within this time.
    std::thread::sleep(std::time::Duration::from_secs(2));
    for node_name in [WEST_2, FAR_1, EAST_1] {
        assert!(workload.remotes[0].send_get(node_name, "/refs").is_refused(), "node_name={node_name}");
    }
    assert_contains(&read_log(&cluster, EAST_1), "older than its mark");
    cluster.restart_nodes(&NODES);
    workload.assert_complete(EAST_1);
}

#[test]
fn peers_detect_a_restored_disk_without_its_mark_file_after_repeated_starts() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 1);
    let backup = create_backup(&cluster, EAST_1);
    workload.run_under_load(&NODES, || workload.wait_for_pushes());
    cluster.kill_node(EAST_1).unwrap();
    restore_backup(&cluster, EAST_1, &backup);
    fs::remove_file(get_mark_file(&cluster, EAST_1)).unwrap();

    cluster.partition_nodes(&[EAST_1]).unwrap();
    for _ in 0..3 {
        cluster.kill_node(EAST_1).unwrap();
        cluster.reboot_node(EAST_1).unwrap();
        wait_until("the node listens", || cluster.send_request(EAST_1, "GET", "/healthz", &[], &[]).is_ok());
    }
    cluster.heal_partition().unwrap();
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    assert_contains(&read_log(&cluster, EAST_1), "older than a peer's mark");
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    workload.assert_complete(EAST_1);
}

#[test]
fn rebuilds_a_damaged_log_and_a_damaged_index() {
    let (mut cluster, local, name) = create_stopped_cluster(30);
    // Indexed records are not read again, so the stride is short enough to reach every frame header.
    flip_bytes(&cluster, EAST_1, "log", 7);
    flip_bytes(&cluster, WEST_1, "index", 97);
    cluster.reopen_cluster();
    for node_name in [EAST_1, WEST_1] {
        wait_until("the damage is logged", || {
            read_log(&cluster, node_name).contains("the storage is corrupt")
        });
        cluster.wait_until_ready(node_name, TIMEOUT).unwrap();
        wait_until("the damaged files are deleted", || {
            count_quarantine_directories(&cluster, node_name) == 0
        });
    }
    cluster.kill_nodes(&[EAST_2, WEST_2]);
    for node_name in [EAST_1, WEST_1] {
        let remote = cluster.open_remote(&name);
        remote.wait_for_refs(node_name);
        local.assert_mirrored_at(&remote.get_url(node_name));
    }
}

/// The stride misses most frame headers, so a node may or may not need one of the damaged bytes.
#[test]
fn loses_nothing_with_sparse_damage_to_a_log() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 1);
    // The clean stop indexes every record of east-1. The log of west-1 is replayed.
    send_signal(cluster.get_node(EAST_1).pid.unwrap(), "TERM");
    cluster.wait_until_stopped(EAST_1);
    cluster.kill_nodes(&[WEST_1]);
    for node_name in [EAST_1, WEST_1] {
        flip_bytes(&cluster, node_name, "log", 97);
    }
    cluster.restart_nodes(&[EAST_1, WEST_1]);
    assert_contains(&read_log(&cluster, WEST_1), "the storage is corrupt");
    cluster.kill_nodes(&[EAST_2, WEST_2]);
    for node_name in [EAST_1, WEST_1] {
        workload.assert_complete(node_name);
    }
}

#[test]
fn keeps_the_damaged_files_if_all_five_nodes_are_damaged() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let remote = cluster.create_remote();
    cluster.kill_nodes(&NODES);
    for node_name in NODES {
        fs::write(cluster.get_node(node_name).data_directory.join("FORMAT"), "damaged").unwrap();
        cluster.start_node(node_name).unwrap();
    }
    for node_name in NODES {
        wait_until("the node listens", || {
            cluster.send_request(node_name, "GET", "/healthz", &[], &[]).is_ok()
        });
        assert!(remote.send_get(node_name, "").is_refused());
    }
    assert!(NODES.iter().all(|node_name| count_quarantine_directories(&cluster, node_name) == 1));
}

#[test]
fn repairs_damaged_objects_from_a_peer() {
    let (mut cluster, local, name) = create_stopped_cluster(30);
    flip_bytes(&cluster, EAST_1, "data", 1999);
    cluster.reopen_cluster();

    let (url, mirror) = (cluster.open_remote(&name).get_url(EAST_1), create_directory());
    let arguments = ["clone", "--mirror", &url, mirror.path().to_str().unwrap()];
    wait_until("a clone succeeds", || local.create_command(&arguments).output().unwrap().status.success());
    wait_until("an object is repaired", || read_counter(&cluster, EAST_1, "repaired_objects_total") > 0);
    assert_eq!(cluster.wait_until_settled(EAST_1)["map_version"], 1);
}

#[test]
fn scrub_finds_and_repairs_an_object_that_no_request_reads() {
    let cluster = TestCluster::start_private(&[&ARGUMENTS[..], &["--set", "scrub_interval=500ms"]].concat());
    let (remote, local, mut content) = (cluster.create_remote(), GitRepository::create_empty(), [0; 100_000]);
    StdRng::seed_from_u64(1).fill_bytes(&mut content);
    local.commit_file("file", content);
    local.run_git(&["push", "--mirror", &remote.get_url(WEST_1)]);
    remote.wait_until_converged(WEST_1);
    let read_counters = |node_name| {
        ["corruptions_total", "repaired_objects_total"].map(|name| read_counter(&cluster, node_name, name))
    };
    let data_directory = cluster.get_node(EAST_1).data_directory.join("data");
    let has_blob = |path: &PathBuf| path.metadata().unwrap().len() > content.len() as u64;
    wait_until("the blob is in a data file", || list_files(&data_directory).iter().any(has_blob));
    assert_eq!(read_counters(EAST_1), [0, 0]);

    flip_bytes(&cluster, EAST_1, "data", content.len());
    wait_until("the blob is repaired", || read_counters(EAST_1)[1] > 0);
    assert_contains(&read_log(&cluster, EAST_1), local.run_git(&["rev-parse", "main:file"]).trim());
    let [corruption_count, repaired_count] = read_counters(EAST_1);
    assert!(corruption_count > 0 && repaired_count == 1, "{corruption_count}, {repaired_count}");

    let read_scrubbed_bytes = || read_counter(&cluster, EAST_1, "scrubbed_bytes_total");
    let end_bytes = read_scrubbed_bytes() + content.len() as u64;
    wait_until("the scrub has read the blob again", || read_scrubbed_bytes() > end_bytes);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
    assert_eq!((read_counters(EAST_1), read_counters(WEST_1)), ([corruption_count, 1], [0, 0]));
}

#[test]
fn init_does_not_change_the_erased_disk_of_a_member() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let directory = &cluster.get_node(EAST_1).data_directory;
    cluster.kill_node(EAST_1).unwrap();
    fs::remove_dir_all(directory).unwrap();
    let output =
        expect_success(create_command(&["init", "--config"]).arg(directory.with_file_name("node.toml")));
    assert_contains(&output, "already belongs to a cluster");
    cluster.restart_nodes(&[EAST_1]);
}

#[test]
fn restarts_and_rebuilds_when_the_index_is_damaged_at_run_time() {
    let (mut cluster, local, name) = create_stopped_cluster(300);
    cluster.reopen_cluster();
    let remote = cluster.open_remote(&name);
    flip_bytes(&cluster, EAST_1, "index", 97);

    let (url, mirror) = (remote.get_url(EAST_1), create_directory());
    let arguments = ["clone", "--mirror", &url, mirror.path().to_str().unwrap()];
    wait_until("a clone succeeds", || local.create_command(&arguments).output().unwrap().status.success());
    wait_until("the damage is logged", || read_log(&cluster, EAST_1).contains("the storage is corrupt"));
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    local.assert_mirrored_at(&url);
}

/// The storage opens, because it does not read a block that has only these keys. The start of the node does.
#[test]
fn restarts_and_rebuilds_when_the_start_finds_the_index_damaged() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1024"]);
    send_signal(cluster.get_node(EAST_1).pid.unwrap(), "TERM");
    cluster.wait_until_stopped(EAST_1);
    for path in list_files(&cluster.get_node(EAST_1).data_directory.join("index/tables")) {
        let (mut bytes, key) = (fs::read(&path).unwrap(), b"occupancy/");
        let offsets: Vec<_> = (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(key)).collect();
        if let Some(&offset) = offsets.get(offsets.len() / 2) {
            bytes[offset] = !bytes[offset];
            fs::write(path, bytes).unwrap();
        }
    }
    cluster.start_node(EAST_1).unwrap();
    wait_until("the damage is logged", || read_log(&cluster, EAST_1).contains("the storage is corrupt"));
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
}
