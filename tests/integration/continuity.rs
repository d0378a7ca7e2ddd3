//! Rebooted, reinstalled and restored machines, and operator commands that could discard the last copy.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

const ARGUMENTS: [&str; 2] = ["--set", "group_count=8"];
/// How long a test repeats an assertion. It exceeds the failure detection and every delay of a node's start.
const OBSERVATION_TIME: Duration = Duration::from_secs(6);
const HOLDERS: [&str; 3] = [EAST_1, EAST_2, WEST_1];
const OUTDATED_NODES: [&str; 2] = [WEST_2, FAR_1];
const DECLARATION_COMMAND: &str = "cluster declare-lost";

/// The directory with all durable files of a node, including its mark file.
fn get_machine_directory<'a>(cluster: &'a TestCluster, node_name: &str) -> &'a Path {
    cluster.get_node(node_name).data_directory.parent().unwrap()
}

fn copy_directory(source: &Path, destination: &Path) {
    expect_success(Command::new("cp").arg("-aT").args([source, destination]));
}

/// Copies the durable files of a running node as of one instant.
fn create_image(cluster: &TestCluster, node_name: &str) -> TempDir {
    let image = create_directory();
    cluster.pause_node(node_name).unwrap();
    copy_directory(get_machine_directory(cluster, node_name), image.path());
    cluster.resume_node(node_name).unwrap();
    fs::remove_file(image.path().join("node.log")).unwrap();
    image
}

/// Kills the node, and removes its files except for the configuration and the text log.
fn erase_machine(cluster: &TestCluster, node_name: &str) {
    cluster.erase_nodes(&[node_name]);
    for entry in fs::read_dir(get_machine_directory(cluster, node_name)).unwrap() {
        let path = entry.unwrap().path();
        if !path.ends_with("node.toml") && !path.ends_with("node.log") {
            fs::remove_file(path).unwrap();
        }
    }
}

fn wait_until_listening(cluster: &TestCluster, node_names: &[&str]) {
    for node_name in node_names {
        wait_until(&format!("{node_name} listens"), || {
            cluster.send_request(node_name, "GET", "/healthz", &[], &[]).is_ok()
        });
    }
}

fn start_nodes(cluster: &TestCluster, node_names: &[&str]) {
    node_names.iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    wait_until_listening(cluster, node_names);
}

fn reboot_nodes(cluster: &TestCluster, node_names: &[&str]) {
    for node_name in node_names {
        cluster.run_admin(&format!("dev start {node_name} --reboot"));
    }
}

fn boot_image(cluster: &TestCluster, node_name: &str, image: &TempDir) {
    erase_machine(cluster, node_name);
    copy_directory(image.path(), get_machine_directory(cluster, node_name));
    reboot_nodes(cluster, &[node_name]);
}

/// Restores only the data directory, so the node keeps its mark file and its witness.
fn start_from_backup(cluster: &TestCluster, node_name: &str, image: &TempDir) {
    cluster.erase_nodes(&[node_name]);
    copy_directory(&image.path().join("data"), &cluster.get_node(node_name).data_directory);
    cluster.start_node(node_name).unwrap();
}

fn run_init(cluster: &TestCluster, node_name: &str) {
    expect_success(create_command(&["init", "--config"]).arg(cluster.get_config_file(node_name)));
}

fn reinstall_machines(cluster: &TestCluster, node_names: &[&str]) {
    node_names.iter().for_each(|node_name| erase_machine(cluster, node_name));
    for boot_directory in fs::read_dir(cluster.get_directory().join("run")).unwrap() {
        let boot_directory = boot_directory.unwrap().path();
        for directory in node_names.iter().map(|node_name| boot_directory.join(node_name)) {
            fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
        }
    }
    node_names.iter().for_each(|node_name| run_init(cluster, node_name));
    // The operator also repeats the command that is meant for the first deployment only.
    expect_success(create_command(&["create-cluster", "--config"]).arg(cluster.get_config_file(EAST_1)));
    start_nodes(cluster, node_names);
}

fn repeat_assertion(mut assertion: impl FnMut()) {
    let start_time = Instant::now();
    while start_time.elapsed() < OBSERVATION_TIME {
        assertion();
        std::thread::sleep(Duration::from_millis(50));
    }
    assertion();
}

/// Returns the oid of a new commit on `main`, once its push is acknowledged.
fn advance_main(local: &GitRepository, remote: &Remote<'_>, node_name: &str) -> String {
    let oid = local.commit_file("file", generate_random_bytes(16));
    wait_until("the push is acknowledged", || {
        local.create_command(&["push", &remote.get_url(node_name), "main"]).output().unwrap().status.success()
    });
    oid
}

#[track_caller]
fn assert_main(remote: &Remote<'_>, node_names: &[&str], expected_oid: &str) {
    for node_name in node_names {
        assert_eq!(remote.wait_for_refs(node_name)[MAIN], expected_oid, "node_name={node_name}");
    }
}

#[track_caller]
fn assert_main_or_refusal(remote: &Remote<'_>, node_names: &[&str], expected_oid: &str) {
    for node_name in node_names {
        if let Some(response) = remote.try_get(node_name, &format!("/{MAIN}")) {
            assert_eq!(response.expect_json(200)["oid"], expected_oid, "node_name={node_name}");
        }
    }
}

/// Repeats the command while the nodes have different maps.
pub(crate) fn recover_groups(cluster: &TestCluster) {
    wait_until_listening(cluster, &NODES);
    let mut command = cluster.create_admin_command("cluster recover --accept-data-loss");
    wait_until("`cluster recover` succeeds", || command.output().unwrap().status.success());
    cluster.restart_nodes(&NODES);
    cluster.wait_until_settled(EAST_1);
}

#[test]
fn restored_image_with_its_mark_file_completes_no_majority() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let [other_oid, old_oid] = [(); 2].map(|()| advance_main(&local, &remote, EAST_1));
    remote.wait_until_converged(EAST_1);
    // The holders restart, so that the partition buffers no message about the next push.
    cluster.partition_nodes(&OUTDATED_NODES).unwrap();
    cluster.kill_nodes(&HOLDERS);
    cluster.restart_nodes(&HOLDERS);
    let image = create_image(&cluster, EAST_1);
    let oid = advance_main(&local, &remote, EAST_2);
    cluster.kill_nodes(&HOLDERS);
    cluster.heal_partition().unwrap();
    boot_image(&cluster, EAST_1, &image);
    wait_until_listening(&cluster, &[EAST_1]);

    repeat_assertion(|| assert_main_or_refusal(&remote, &[EAST_1, WEST_2, FAR_1], &oid));
    let response = remote.update_refs(WEST_2, &[(MAIN, Some(&old_oid), Some(&other_oid))]);
    assert!(response.is_refused(), "{response:?}");
    cluster.restart_nodes(&NODES);
    remote.wait_until_converged(EAST_1);
    assert_main(&remote, &NODES, &oid);
}

#[test]
fn site_reboots_beside_a_dead_node_but_its_restored_tickets_complete_no_majority() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let site_nodes = [EAST_1, EAST_2];
    advance_main(&local, &remote, EAST_1);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[FAR_1]);
    let images = site_nodes.map(|node_name| {
        cluster.run_admin(&format!("dev shutdown {node_name}"));
        let image = create_directory();
        copy_directory(get_machine_directory(&cluster, node_name), image.path());
        fs::remove_file(image.path().join("node.log")).unwrap();
        image
    });
    reboot_nodes(&cluster, &site_nodes);
    cluster.run_admin(&format!("cluster wait {EAST_1} {EAST_2} --timeout {}s", TIMEOUT.as_secs()));
    let oid = advance_main(&local, &remote, EAST_1);

    // far-1 has neither that commit nor a mark that the images lack.
    cluster.kill_nodes(&NODES);
    site_nodes.iter().zip(&images).for_each(|(node_name, image)| boot_image(&cluster, node_name, image));
    start_nodes(&cluster, &[EAST_1, EAST_2, FAR_1]);
    repeat_assertion(|| assert_main_or_refusal(&remote, &[EAST_1, EAST_2, FAR_1], &oid));
    cluster.restart_nodes(&NODES);
    assert_main(&remote, &NODES, &oid);
}

fn check_copy_from_before_a_recovery(restore_copy: fn(&TestCluster, &str, &TempDir)) {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let recovered_oid = advance_main(&local, &remote, EAST_1);
    remote.wait_until_converged(EAST_1);
    let older_image = create_image(&cluster, EAST_1);
    // The newer image has a higher version of `main` than the commit after the recovery.
    for _ in 0..5 {
        advance_main(&local, &remote, EAST_1);
    }
    remote.wait_until_converged(EAST_1);
    let newer_image = create_image(&cluster, EAST_1);
    cluster.kill_nodes(&NODES);
    cluster.erase_nodes(&NODES[1..]);
    restore_copy(&cluster, EAST_1, &older_image);
    start_nodes(&cluster, &NODES[1..]);
    recover_groups(&cluster);
    assert_main(&remote, &NODES, &recovered_oid);
    local.run_git(&["reset", "--hard", &recovered_oid]);
    let oid = advance_main(&local, &remote, WEST_1);
    remote.wait_until_converged(WEST_1);

    restore_copy(&cluster, EAST_1, &newer_image);
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    repeat_assertion(|| assert_main(&remote, &NODES, &oid));
    remote.wait_until_converged(WEST_1);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

#[test]
fn backup_from_before_a_recovery_reverts_no_later_commit() {
    check_copy_from_before_a_recovery(start_from_backup);
}

#[test]
fn image_from_before_a_recovery_reverts_no_later_commit() {
    check_copy_from_before_a_recovery(boot_image);
}

#[test]
fn init_on_three_reinstalled_machines_creates_no_second_cluster() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = advance_main(&local, &remote, EAST_1);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&NODES);
    reinstall_machines(&cluster, &NODES[..3]);

    repeat_assertion(|| assert_main_or_refusal(&remote, &NODES[..3], &oid));
    let response = remote.call_api(EAST_1, "PUT", "", &Value::Null);
    assert!(response.is_refused(), "{response:?}");
    start_nodes(&cluster, &NODES[3..]);
    repeat_assertion(|| assert_main_or_refusal(&remote, &NODES, &oid));
    recover_groups(&cluster);
    assert_main(&remote, &NODES, &oid);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

const SURVIVOR: &str = "far-2";

/// Moves the seats of a founder to `SURVIVOR`, and returns the cluster id.
fn add_survivor(cluster: &mut TestCluster) -> Value {
    let node = cluster.add_node("far").unwrap();
    cluster.wait_until_ready(&node.name, TIMEOUT).unwrap();
    cluster.description.nodes.push(node);
    cluster.call_api(WEST_1, "POST", "cluster/nodes/far-1/drain", &Value::Null).expect_status(200);
    cluster.wait_until_settled(WEST_1)["cluster_id"].take()
}

#[test]
fn reinstalled_founders_join_the_cluster_of_a_running_survivor() {
    let mut cluster = TestCluster::start_private(&[&ARGUMENTS[..], &["--set=founding_delay=5s"]].concat());
    let cluster_id = add_survivor(&mut cluster);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = advance_main(&local, &remote, SURVIVOR);
    reinstall_machines(&cluster, &NODES);
    wait_until("a founder has a map", || {
        cluster.send_request(EAST_1, "GET", "/healthz", &[], &[]).is_ok()
            && cluster.call_api(EAST_1, "GET", "cluster", &Value::Null).status == 200
    });
    assert_eq!(
        cluster.call_api(EAST_1, "GET", "cluster", &Value::Null).expect_json(200)["cluster_id"],
        cluster_id
    );
    repeat_assertion(|| assert_main_or_refusal(&remote, &NODES, &oid));
}

#[test]
fn survivor_of_all_reinstalled_founders_keeps_its_data_and_reports_the_conflict() {
    let mut cluster = TestCluster::start_private(&ARGUMENTS);
    let cluster_id = add_survivor(&mut cluster);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = advance_main(&local, &remote, SURVIVOR);
    remote.wait_until_converged(SURVIVOR);
    cluster.kill_nodes(&[SURVIVOR]);
    reinstall_machines(&cluster, &NODES);
    NODES.iter().for_each(|node_name| cluster.wait_until_ready(node_name, TIMEOUT).unwrap());

    start_nodes(&cluster, &[SURVIVOR]);
    for (node_name, expected_count) in [(SURVIVOR, 5), (EAST_1, 1)] {
        let expected_line = format!("\nrefquorum_foreign_peers {expected_count}\n");
        wait_until(&format!("{node_name} reports {expected_count} foreign peers"), || {
            let response = cluster.send_request(node_name, "GET", "/metrics", &[], &[]);
            response.is_ok_and(|response| response.text.contains(&expected_line))
        });
        let log_file = get_machine_directory(&cluster, node_name).join("node.log");
        wait_until(&format!("{node_name} logs the conflict"), || {
            fs::read_to_string(&log_file).unwrap().contains("belongs to another cluster")
        });
    }
    assert!(remote.send_get(SURVIVOR, "/refs").is_refused());

    NODES.iter().for_each(|node_name| erase_machine(&cluster, node_name));
    start_nodes(&cluster, &NODES);
    repeat_assertion(|| assert_main_or_refusal(&remote, &NODES, &oid));
    recover_groups(&cluster);
    assert_main(&remote, &NODES, &oid);
    assert_eq!(cluster.wait_until_settled(WEST_1)["cluster_id"], cluster_id);
}

#[test]
fn disk_of_an_earlier_cluster_with_the_same_names_affects_no_other_node() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (earlier_remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    advance_main(&local, &earlier_remote, EAST_1);
    // The rebuild gives the earlier cluster the higher map version. Marks of peers are synced every second.
    cluster.erase_nodes(&[FAR_1]);
    cluster.restart_nodes(&[FAR_1]);
    std::thread::sleep(Duration::from_secs(2));
    let image = create_image(&cluster, EAST_1);
    reinstall_machines(&cluster, &NODES);
    cluster.restart_nodes(&NODES);
    let remote = cluster.create_remote();
    let oid = advance_main(&local, &remote, EAST_1);
    let map_version = cluster.wait_until_settled(WEST_1)["map_version"].take();

    boot_image(&cluster, EAST_1, &image);
    repeat_assertion(|| {
        assert_main_or_refusal(&remote, &NODES, &oid);
        for response in NODES.iter().filter_map(|node_name| earlier_remote.try_get(node_name, "")) {
            response.expect_status(404);
        }
        for node_name in &NODES[1..] {
            cluster.send_request(node_name, "GET", "/readyz", &[], &[]).unwrap().expect_status(200);
            assert_eq!(cluster.read_node_status(node_name, node_name)["map_version"], map_version);
        }
    });
    let oid = advance_main(&local, &remote, WEST_1);
    reinstall_machines(&cluster, &[EAST_1]);
    remote.wait_until_converged(WEST_1);
    assert_main(&remote, &NODES, &oid);
}

#[test]
fn init_on_running_and_stopped_members_changes_nothing() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 1);
    let expected_status = cluster.wait_until_settled(EAST_1);
    workload.run_under_load(&NODES, || {
        NODES.iter().for_each(|node_name| run_init(&cluster, node_name));
        workload.wait_for_pushes();
        cluster.kill_nodes(&NODES);
    });
    NODES.iter().for_each(|node_name| run_init(&cluster, node_name));
    cluster.restart_nodes(&NODES);
    let status = cluster.wait_until_settled(EAST_1);
    for field in ["cluster_id", "map_version"] {
        assert_eq!(status[field], expected_status[field], "field={field}");
    }
    workload.assert_complete(FAR_1);
}

#[test]
fn refuses_to_remove_a_drained_node_until_its_successor_votes() {
    let mut cluster = TestCluster::start_private(&["--set", "group_count=1", "--set", "copy_rate=32KiB"]);
    let node = cluster.add_node("far").unwrap();
    cluster.wait_until_ready(&node.name, TIMEOUT).unwrap();
    cluster.description.nodes.push(node);
    cluster.wait_until_settled(WEST_1);
    let workload = Workload::create_repositories(&cluster, 1);
    // Each name prolongs a pass of the copy, so that the successor is killed before it votes.
    let _first_remotes = [(); 24].map(|()| cluster.create_remote());
    let has_seat = |node_name| cluster.read_node_status(WEST_1, node_name)["seat_count"] != 0;
    let (occupant, successor) = if has_seat(FAR_1) { (FAR_1, "far-2") } else { ("far-2", FAR_1) };
    cluster
        .call_api(WEST_1, "POST", &format!("cluster/nodes/{occupant}/drain"), &Value::Null)
        .expect_status(200);
    wait_until("the first pass has begun", || {
        cluster.read_node_status(WEST_1, successor)["copied_repository_count"].as_u64() > Some(0)
    });
    let _second_remotes = [(); 24].map(|()| cluster.create_remote());
    wait_until("the drained node has no seat", || !has_seat(occupant));
    cluster.kill_node(successor).unwrap();

    let remove_node =
        || cluster.call_api(WEST_1, "DELETE", &format!("cluster/nodes/{occupant}"), &Value::Null);
    repeat_assertion(|| assert_eq!(remove_node().expect_error(422), "invalid_request"));
    cluster.erase_nodes(&[EAST_1, EAST_2]);
    cluster.restart_nodes(&[successor, EAST_1, EAST_2]);
    wait_until("the removal succeeds", || remove_node().status == 200);
    cluster.kill_nodes(&[occupant, WEST_1, WEST_2]);
    workload.assert_complete(successor);
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Returns the path and size of each file below the node's `damaged-*` directories.
fn list_quarantined_files(cluster: &TestCluster, node_name: &str) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(&cluster.get_node(node_name).data_directory).unwrap().map(Result::unwrap);
    let mut files: Vec<_> = entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with("damaged-"))
        .flat_map(|entry| list_files(&entry.path()))
        .map(|path| (path.clone(), path.metadata().unwrap().len()))
        .collect();
    files.sort();
    files
}

#[test]
fn recovery_keeps_the_damaged_directories_with_the_only_copies_of_a_commit() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    advance_main(&local, &remote, EAST_1);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&OUTDATED_NODES);
    advance_main(&local, &remote, EAST_1);
    // A clean stop writes the index files.
    for node in HOLDERS.map(|node_name| cluster.get_node(node_name)) {
        send_signal(node.pid.unwrap(), "TERM");
        cluster.wait_until_stopped(&node.name);
        for path in list_files(&node.data_directory.join("index")) {
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().skip(48).step_by(97).for_each(|byte| *byte = !*byte);
            fs::write(path, bytes).unwrap();
        }
    }
    start_nodes(&cluster, &NODES);
    let expected_files = HOLDERS.map(|node_name| {
        wait_until("the damage is detected", || !list_quarantined_files(&cluster, node_name).is_empty());
        list_quarantined_files(&cluster, node_name)
    });
    let assert_files_exist = || {
        for (node_name, expected_files) in HOLDERS.iter().zip(&expected_files) {
            let files = list_quarantined_files(&cluster, node_name);
            assert!(expected_files.iter().all(|file| files.contains(file)), "{node_name} has only {files:?}");
        }
    };

    recover_groups(&cluster);
    repeat_assertion(assert_files_exist);
    cluster.kill_nodes(&HOLDERS);
    cluster.restart_nodes(&HOLDERS[1..]);
    reboot_nodes(&cluster, &HOLDERS[..1]);
    cluster.wait_until_settled(FAR_1);
    repeat_assertion(assert_files_exist);
}

#[test]
fn recovers_without_an_operator_after_all_machines_reboot() {
    let cluster = TestCluster::start_private(&[]);
    let workload = Workload::create_repositories(&cluster, 3);
    let output = expect_failure(&mut cluster.create_admin_command("dev start east-1 --reboot"));
    assert_contains(&output, "east-1 is running");
    workload.run_under_load(&NODES, || {
        for _ in 0..2 {
            cluster.kill_nodes(&NODES);
            reboot_nodes(&cluster, &NODES);
            cluster.restart_nodes(&NODES);
            workload.wait_for_pushes();
        }
    });
    for remote in &workload.remotes {
        remote.wait_until_converged(EAST_1);
    }
    workload.assert_complete(FAR_1);
}

#[test]
fn waits_for_a_missing_machine_after_a_reboot_until_it_is_declared_lost() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let old_oid = advance_main(&local, &remote, EAST_1);
    cluster.kill_nodes(&OUTDATED_NODES);
    let oid = advance_main(&local, &remote, WEST_1);
    cluster.kill_nodes(&NODES);
    let running_nodes = [EAST_1, EAST_2, WEST_2, FAR_1];
    reboot_nodes(&cluster, &running_nodes);
    wait_until_listening(&cluster, &running_nodes);

    repeat_assertion(|| assert!(remote.try_get(EAST_1, "/refs").is_none()));
    let command = format!("{DECLARATION_COMMAND} {WEST_1}");
    for node_name in running_nodes {
        assert_contains(&remote.send_get(node_name, "/refs").expect_status(503).text, &command);
    }
    let update = json!({"updates": [{"name": MAIN, "old_oid": oid, "new_oid": old_oid}]});
    assert_contains(
        &remote.call_api(EAST_2, "POST", "/ref-transactions", &update).expect_status(503).text,
        &command,
    );
    assert_contains(&local.run_failing_git(&["push", &remote.get_url(FAR_1), "main:other"]), &command);
    let status = cluster.create_admin_command("cluster status").output().unwrap();
    assert_contains(&String::from_utf8_lossy(&status.stdout), &command);

    cluster.run_admin(&command);
    assert_main(&remote, &running_nodes, &oid);
    let oid = advance_main(&local, &remote, FAR_1);
    local.assert_mirrored_at(&remote.get_url(WEST_2));
    reboot_nodes(&cluster, &[WEST_1]);
    repeat_assertion(|| assert_main_or_refusal(&remote, &NODES, &oid));
}

#[test]
fn running_member_deletes_a_request_of_create_cluster() {
    let cluster = TestCluster::start_private(&[]);
    let path = cluster.get_node(EAST_1).data_directory.join("CREATE_CLUSTER");
    wait_until("the request of the founding is deleted", || !path.exists());
    expect_success(create_command(&["create-cluster", "--config"]).arg(cluster.get_config_file(EAST_1)));
    wait_until("the repeated request is deleted", || !path.exists());
}
