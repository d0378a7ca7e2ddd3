//! Nodes on small file systems. The tests need permission to create a user namespace.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;

use refquorum_dev::ClusterProcess;
use serde_json::{Value, json};

use crate::damaged_objects::build_commit;
use crate::harness::*;

const MIB: u64 = 1 << 20;
/// The reserve is an eighth of it.
const DISK_BYTES: u64 = 256 * MIB;

/// Returns a cluster in a mount namespace, in which each data directory is a tmpfs.
fn start_on_small_disks() -> TestCluster {
    start_small_disk_cluster(&[])
}

pub fn start_small_disk_cluster(arguments: &[&str]) -> TestCluster {
    let mut cluster = TestCluster::start_private(arguments);
    let directory = cluster.get_directory().to_owned();
    let script = format!(
        r#"#!/usr/bin/env -S unshare --map-root-user --mount sh -e
        for data in '{}'/nodes/*/data; do
            (cd "$data" && mount -t tmpfs -o size={DISK_BYTES} tmpfs "$data" && cp -r . "$data")
        done
        exec '{EXECUTABLE}' "$@""#,
        directory.display()
    );
    let script_file = directory.with_file_name("launcher");
    fs::write(&script_file, script).unwrap();
    fs::set_permissions(&script_file, fs::Permissions::from_mode(0o755)).unwrap();
    assert!(cluster.process.stop_cluster().unwrap().success());
    cluster.process = ClusterProcess::start_cluster(&script_file, &directory, arguments, TIMEOUT).unwrap();
    cluster
}

fn list_pids(cluster: &TestCluster) -> Vec<u32> {
    cluster.read_description().unwrap().nodes.iter().filter_map(|node| node.pid).collect()
}

/// Returns a path on the disk of a node, through the namespace of any running node.
fn get_filler_path(cluster: &TestCluster, node_name: &str) -> PathBuf {
    // An absolute symbolic link would lead out of the namespace.
    let data_directory = cluster.get_node(node_name).data_directory.canonicalize().unwrap();
    format!("/proc/{}/root{}/filler", list_pids(cluster)[0], data_directory.display()).into()
}

/// Uses the space of a node as another program would, and waits until its peers can know.
pub fn set_free_space(cluster: &TestCluster, node_name: &str, free_bytes: u64) {
    let mut file = File::create(get_filler_path(cluster, node_name)).unwrap();
    let statistics = rustix::fs::fstatvfs(&file).unwrap();
    assert_eq!(statistics.f_blocks * statistics.f_frsize, DISK_BYTES, "the filler is not on the node's disk");
    io::copy(&mut io::repeat(0).take(statistics.f_bavail * statistics.f_frsize - free_bytes), &mut file)
        .unwrap();
    std::thread::sleep(std::time::Duration::from_millis(500));
}

/// Returns the output of Git if the push fails.
fn push_file(remote: &Remote, local: &GitRepository, node_name: &str, content: &[u8]) -> Option<String> {
    local.commit_file("file", content);
    let output = local.create_command(&["push", &remote.get_url(node_name), "main"]).output().unwrap();
    (!output.status.success()).then(|| {
        local.run_git(&["reset", "--hard", "HEAD~"]);
        String::from_utf8_lossy(&output.stderr).into_owned()
    })
}

fn create_repository(cluster: &TestCluster) -> (Remote<'_>, GitRepository) {
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.run_git(&["config", "core.compression", "0"]);
    assert_eq!(push_file(&remote, &local, EAST_1, b"first"), None);
    (remote, local)
}

#[track_caller]
fn assert_refused(output: Option<String>) {
    let output = output.expect("the push succeeded");
    assert!(output.contains("(overloaded: ") && output.contains("low disk space"), "{output}");
}

#[test]
fn refuses_large_blobs_and_their_deltas_before_the_disks_are_full() {
    let cluster = start_on_small_disks();
    let ((remote, local), (other_remote, other_local)) =
        (create_repository(&cluster), create_repository(&cluster));
    let mut content = generate_random_bytes(17 << 20);
    assert_refused((0..DISK_BYTES / (16 * MIB)).find_map(|index| {
        // Packing stores similar versions as deltas again, so only unrelated ones are sure to fill the disks.
        if index < 3 {
            content.push(0)
        } else {
            content = generate_random_bytes(17 << 20)
        }
        push_file(&remote, &local, EAST_1, &content)
    }));
    // Small packs go through the log, whose failure stops a node.
    assert_refused(
        (0..1000).find_map(|_| push_file(&remote, &local, WEST_1, &generate_random_bytes(120_000))),
    );
    // One small pack that expands to more than the disk holds.
    for _ in 0..8 {
        content.push(0);
        other_local.commit_file("large", &content);
    }
    assert_refused(Some(other_local.run_failing_git(&["push", &other_remote.get_url(EAST_1), "main"])));
    other_local.run_git(&["reset", "--hard", "HEAD~8"]);

    for node_name in NODES {
        assert_eq!(push_file(&other_remote, &other_local, node_name, node_name.as_bytes()), None);
    }
    assert_eq!(list_pids(&cluster).len(), NODES.len());
    cluster.kill_nodes(&NODES);
    cluster.restart_nodes(&NODES);
    local.assert_mirrored_at(&remote.get_url(FAR_1));
    remote.call_api(EAST_2, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    assert_eq!(push_file(&other_remote, &other_local, EAST_1, &content), None);
}

#[test]
fn needs_space_on_a_majority_only_and_serves_deletions_without() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    for node_name in [EAST_1, EAST_2] {
        set_free_space(&cluster, node_name, 12 * MIB);
    }
    assert_eq!(push_file(&remote, &local, WEST_1, &generate_random_bytes(16 << 20)), None);
    for node_name in NODES {
        assert_eq!(
            push_file(&remote, &local, node_name, node_name.as_bytes()),
            None,
            "node_name={node_name}"
        );
    }
    local.run_git(&["push", &remote.get_url(WEST_1), "main:refs/heads/other"]);

    set_free_space(&cluster, FAR_1, 12 * MIB);
    let oid = local.resolve_revision("main");
    for node_name in NODES {
        assert_refused(push_file(&remote, &local, node_name, b"refused"));
        remote.update_refs(node_name, &[("refs/heads/new", None, Some(&oid))]).expect_status(503);
    }
    local.run_git(&["push", &remote.get_url(FAR_1), ":refs/heads/other"]);
    for node_name in NODES {
        local.assert_mirrored_at(&remote.get_url(node_name));
    }
    remote.call_api(FAR_1, "POST", "/gc", &Value::Null).expect_status(200);

    for node_name in [EAST_1, EAST_2, FAR_1] {
        fs::remove_file(get_filler_path(&cluster, node_name)).unwrap();
    }
    remote.wait_until_converged(WEST_1);
    assert_eq!(list_pids(&cluster).len(), NODES.len());
}

#[test]
fn starts_and_purges_on_a_disk_without_a_free_byte() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    assert_eq!(push_file(&remote, &local, EAST_1, &generate_random_bytes(48 << 20)), None);
    remote.wait_until_converged(EAST_1);
    let node_names = [EAST_1, EAST_2, WEST_1, WEST_2];
    cluster.kill_nodes(&node_names);
    node_names.iter().for_each(|node_name| set_free_space(&cluster, node_name, 0));
    cluster.restart_nodes(&node_names);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
    remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    let (remote, local) = (cluster.open_remote("tests/new"), GitRepository::create_with_history(20));
    // The peers report the freed space with their next heartbeats.
    wait_until("the creation succeeds", || {
        let response = remote.call_api(EAST_1, "PUT", "", &Value::Null);
        assert!(matches!(response.status, 201 | 503), "status={}: {}", response.status, response.text);
        response.status == 201
    });
    wait_until("a push succeeds", || {
        let Some(output) = push_file(&remote, &local, EAST_1, b"content") else { return true };
        assert!(output.contains("overloaded") || output.contains("no quorum"), "{output}");
        false
    });
    assert_eq!(list_pids(&cluster).len(), NODES.len());
}

#[test]
fn rejects_objects_beyond_max_stored_size() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = create_repository(&cluster);
    let read_stored_bytes =
        |node_name| remote.send_get(node_name, "").expect_json(200)["stored_bytes"].as_u64().unwrap();
    let set_limit =
        |limit| remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": limit})).expect_status(200);
    let mut content = generate_random_bytes(17 << 20);
    set_limit(Some(20 * MIB));
    assert_eq!(push_file(&remote, &local, EAST_1, &content), None);
    content.push(0);
    assert_contains(&push_file(&remote, &local, WEST_1, &content).unwrap(), "max_stored_size=20971520");
    for node_name in NODES {
        assert_eq!(read_stored_bytes(node_name) / MIB, 17, "node_name={node_name}");
    }

    set_limit(Some(MIB));
    let request = json!({
        "ref": "refs/heads/new", "old_oid": null, "message": "message",
        "author": {"name": "Author", "email": "author@example.com"}, "changes": [{"path": "a", "content": "a"}],
    });
    assert_eq!(remote.call_api(FAR_1, "POST", "/commits", &request).expect_error(422), "limit_exceeded");
    local.run_git(&["push", &remote.get_url(EAST_1), "main:refs/heads/other"]);
    local.run_git(&["push", &remote.get_url(EAST_1), ":refs/heads/other"]);
    set_limit(None);
    remote.call_api(FAR_1, "POST", "/commits", &request).expect_status(201);
}

#[test]
fn full_replica_votes_for_its_other_repositories_after_a_reboot() {
    let cluster = start_on_small_disks();
    let ((remote, local), (other_remote, _)) = (create_repository(&cluster), create_repository(&cluster));
    remote.wait_until_converged(EAST_1);
    other_remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_2]);
    set_free_space(&cluster, EAST_2, 12 * MIB);
    assert_eq!(push_file(&remote, &local, EAST_1, &generate_random_bytes(MIB as usize)), None);
    cluster.reboot_node(EAST_2).unwrap();
    wait_until("east-2 has merged all of its seats", || {
        let status = cluster.read_node_status(EAST_1, EAST_2);
        status["missing_repository_count"] == 1 && status["joining_seat_count"] == 0
    });
    fs::remove_file(get_filler_path(&cluster, EAST_2)).unwrap();
    remote.wait_until_converged(EAST_1);
}

/// Pushes a branch without parents that has `size` random bytes, and returns its commit.
fn push_branch(remote: &Remote, branch: &str, size: u64) -> String {
    let local = GitRepository::create_empty();
    local.run_git(&["config", "core.compression", "0"]);
    let oid = local.commit_file("file", generate_random_bytes(size as usize));
    let arguments = ["push", &remote.get_url(EAST_1), &format!("main:refs/heads/{branch}")];
    // A replica that downloads a pack which does not fit reports less space meanwhile.
    wait_until("the push succeeds", || local.create_command(&arguments).output().unwrap().status.success());
    oid
}

/// Leaves east-2 and west-2 without the branch `first`, and far-1 without `second`. Returns their commits.
fn fill_three_replicas(cluster: &TestCluster, remote: &Remote) -> [String; 2] {
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(cluster, node_name, 40 * MIB));
    let first_oid = push_branch(remote, "first", 18 * MIB);
    // This resets the growth by which the coordinator judges the space of its peers.
    remote.call_api(EAST_1, "POST", "/gc", &Value::Null).expect_status(200);
    set_free_space(cluster, FAR_1, 20 * MIB);
    [first_oid, push_branch(remote, "second", MIB)]
}

fn wait_for_ref(remote: &Remote, node_name: &str, branch: &str, expected_oid: &str) {
    wait_until(&format!("{node_name} answers for {branch}"), || {
        let response = remote.send_get(node_name, &format!("/refs/heads/{branch}"));
        !response.is_refused() && response.expect_json(200)["oid"] == expected_oid
    });
}

fn read_free_space(cluster: &TestCluster, node_name: &str) -> u64 {
    let statistics = rustix::fs::statvfs(get_filler_path(cluster, node_name)).unwrap();
    statistics.f_bavail * statistics.f_frsize
}

#[test]
fn deletes_restores_and_collects_a_repository_that_three_replicas_cannot_store() {
    let cluster = start_on_small_disks();
    let (remote, _) = create_repository(&cluster);
    let [first_oid, second_oid] = fill_three_replicas(&cluster, &remote);
    remote.call_api(EAST_2, "DELETE", "", &Value::Null).expect_status(204);
    wait_until("the undeletion succeeds", || {
        remote.call_api(FAR_1, "POST", "/undelete", &Value::Null).status == 200
    });
    for node_name in [EAST_2, FAR_1] {
        GitRepository::clone_remote(&["--mirror", &remote.get_url(node_name)]).check_objects();
    }

    remote.update_refs(WEST_2, &[("refs/heads/first", Some(&first_oid), None)]).expect_status(200);
    let request = json!({"retention_seconds": 0, "erase": true});
    remote.call_api(FAR_1, "POST", "/gc", &request).expect_status(200);
    remote.wait_until_converged(EAST_1);
    wait_for_ref(&remote, FAR_1, "second", &second_oid);
}

#[test]
fn reads_and_purges_a_repository_whose_majority_needs_full_replicas_after_a_power_loss() {
    let cluster = start_on_small_disks();
    let (remote, _) = create_repository(&cluster);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_2, WEST_2]);
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 20 * MIB));
    let oid = push_branch(&remote, "first", 18 * MIB);
    set_free_space(&cluster, EAST_1, 20 * MIB);
    cluster.kill_nodes(&[EAST_1, WEST_1, FAR_1]);
    NODES.iter().for_each(|node_name| cluster.reboot_node(node_name).unwrap());
    for node_name in NODES {
        wait_until("the node has merged its seats", || {
            cluster.read_node_status(EAST_1, node_name)["is_ready"] == true
        });
    }
    cluster.kill_nodes(&[FAR_1]);
    for node_name in [EAST_1, EAST_2, WEST_2] {
        wait_for_ref(&remote, node_name, "first", &oid);
    }
    cluster.restart_nodes(&[FAR_1]);
    wait_until("the purge succeeds", || {
        remote.call_api(EAST_2, "DELETE", "?purge=true", &Value::Null).status == 204
    });
    wait_until("east-1 has space", || read_free_space(&cluster, EAST_1) > 36 * MIB);
    cluster.wait_until_settled(EAST_1);
    push_branch(&cluster.create_remote(), "main", MIB);
}

#[test]
fn full_replica_stores_no_update_until_a_collection_needs_it() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let old_oid = local.resolve_revision("main");
    assert_eq!(push_file(&remote, &local, EAST_1, &generate_random_bytes(8 << 20)), None);
    let old_digest = remote.wait_until_converged(EAST_1);
    set_free_space(&cluster, WEST_2, 14 * MIB);
    let new_oid = local.resolve_revision("main");
    remote.update_refs(WEST_2, &[("refs/heads/main", Some(&new_oid), Some(&old_oid))]).expect_status(200);
    wait_for_ref(&remote, WEST_2, "main", &old_oid);
    let replicas = remote.send_get(EAST_1, "/replicas").expect_json(200);
    let find_digest = |node_name| {
        &replicas["replicas"].as_array().unwrap().iter().find(|replica| replica["node"] == node_name).unwrap()
            ["ref_digest"]
    };
    assert_eq!(*find_digest(WEST_2), old_digest);
    let other_remote = cluster.create_remote();
    other_remote.call_api(WEST_2, "DELETE", "?purge=true", &Value::Null).expect_status(204);

    remote
        .call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true}))
        .expect_status(200);
    wait_until("west-2 has space", || read_free_space(&cluster, WEST_2) > 16 * MIB);
    remote.wait_until_converged(EAST_1);
}

#[test]
fn recovery_from_full_replicas_keeps_their_last_readable_values() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let (old_oid, old_digest) = (local.resolve_revision("main"), remote.wait_until_converged(EAST_1));
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 20 * MIB));
    assert_eq!(push_file(&remote, &local, EAST_1, &generate_random_bytes(6 << 20)), None);
    wait_until("all replicas have merged the ref", || {
        let listing = remote.send_get(EAST_1, "/replicas").expect_json(200);
        listing["replicas"].as_array().unwrap().iter().all(|replica| replica["ref_digest"] != old_digest)
    });
    remote.call_api(EAST_2, "POST", "/gc", &Value::Null).expect_status(200);
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    crate::recovery::start_nodes(&cluster, &[EAST_1, WEST_1, FAR_1], EAST_2);
    wait_until("the recovery starts", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    wait_for_ref(&remote, EAST_1, "main", &old_oid);
}

#[test]
fn full_replica_votes_for_an_update_that_no_other_majority_can_store() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let old_oid = local.resolve_revision("main");
    remote.wait_until_converged(EAST_1);
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 30 * MIB));
    let large_oid = push_branch(&remote, "large", 12 * MIB);
    set_free_space(&cluster, FAR_1, 12 * MIB);
    wait_until("the rewind is applied", || {
        remote.update_refs(EAST_1, &[("refs/heads/large", Some(&large_oid), Some(&old_oid))]);
        let response = remote.send_get(EAST_1, "/refs/heads/large");
        !response.is_refused() && response.expect_json(200)["oid"] == old_oid
    });
}

#[test]
fn refuses_an_update_whose_third_copy_is_on_a_replica_without_space_for_a_vote() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let old_oid = local.resolve_revision("main");
    remote.wait_until_converged(EAST_1);
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 30 * MIB));
    let large_oid = push_branch(&remote, "large", 12 * MIB);
    wait_until_merged(&remote);
    set_free_space(&cluster, FAR_1, 3 * MIB / 2);
    let rewind = [("refs/heads/large", Some(&*large_oid), Some(&*old_oid))];
    for updates in [rewind, [("refs/heads/copy", None, Some(&*large_oid))]] {
        remote.update_refs(EAST_1, &updates).expect_status(503);
        wait_for_ref(&remote, WEST_1, "large", &large_oid);
    }
    let creation = [("refs/heads/new", None, Some(&*old_oid))];
    wait_until("another ref is updated", || remote.update_refs(EAST_1, &creation).status == 200);
    fs::remove_file(get_filler_path(&cluster, FAR_1)).unwrap();
    wait_until("the rewind is applied", || remote.update_refs(EAST_1, &rewind).status == 200);
}

#[test]
fn recovery_keeps_a_ref_whose_creation_a_full_source_has_missed() {
    let cluster = start_on_small_disks();
    let remote = cluster.create_remote();
    let local = GitRepository::create_empty();
    local.run_git(&["config", "core.compression", "0"]);
    let read_replica = |node_name: &str| {
        let listing = remote.send_get(EAST_1, "/replicas").expect_json(200);
        listing["replicas"]
            .as_array()
            .unwrap()
            .iter()
            .find(|replica| replica["node"] == node_name)
            .unwrap()
            .clone()
    };
    let has_merged = |node_name| read_replica(node_name)["ref_digest"] == read_replica(EAST_1)["ref_digest"];
    cluster.kill_nodes(&[EAST_2]);
    set_free_space(&cluster, EAST_2, 20 * MIB);
    assert_eq!(push_file(&remote, &local, EAST_1, b"first"), None);
    let expected_oid = local.resolve_revision("main");
    wait_until("west-2 has the first value", || has_merged(WEST_2));
    cluster.kill_nodes(&[WEST_2]);
    assert_eq!(push_file(&remote, &local, EAST_1, b"second"), None);
    assert_eq!(push_file(&remote, &local, EAST_1, &generate_random_bytes(6 << 20)), None);
    cluster.restart_nodes(&[EAST_2]);
    wait_until("east-2 has merged the ref", || has_merged(EAST_2));
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    fs::remove_file(get_filler_path(&cluster, EAST_2)).unwrap();
    crate::recovery::start_nodes(&cluster, &[EAST_1, WEST_1, WEST_2, FAR_1], EAST_2);
    wait_until("the recovery starts", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    wait_for_ref(&remote, EAST_1, "main", &expected_oid);
}

fn wait_until_merged(remote: &Remote) {
    wait_until("all replicas have merged the refs", || {
        let listing = remote.send_get(EAST_1, "/replicas").expect_json(200);
        let replicas = listing["replicas"].as_array().unwrap();
        replicas.iter().all(|replica| replica["ref_digest"] == replicas[0]["ref_digest"])
    });
}

/// Runs `run_requests` after an atomic push that east-2 and west-2 cannot store, and recovers from those two.
fn assert_recovery_undoes_atomic_push(run_requests: impl FnOnce(&Remote, &GitRepository)) {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let (main_oid, release_oid) = (local.resolve_revision("main"), push_branch(&remote, "release", 1));
    remote.wait_until_converged(EAST_1);
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 20 * MIB));
    local.commit_file("file", generate_random_bytes(6 << 20));
    local.run_git(&["push", "--atomic", &remote.get_url(EAST_1), "main", ":release"]);
    wait_until_merged(&remote);
    run_requests(&remote, &local);
    wait_until_merged(&remote);
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    crate::recovery::start_nodes(&cluster, &[EAST_1, WEST_1, FAR_1], EAST_2);
    wait_until("the recovery starts", || {
        let line = "cluster recover --accept-data-loss --related-refs revert";
        cluster.create_admin_command(line).output().unwrap().status.success()
    });
    for node_name in NODES {
        wait_for_ref(&remote, node_name, "main", &main_oid);
        wait_for_ref(&remote, node_name, "release", &release_oid);
    }
    remote.wait_until_converged(EAST_1);
}

#[test]
fn recovery_from_full_replicas_undoes_a_whole_push_after_another_push_and_an_erasure() {
    assert_recovery_undoes_atomic_push(|remote, local| {
        assert_eq!(push_file(remote, local, EAST_1, b"next"), None);
        let request = json!({"retention_seconds": 3600, "erase": true});
        remote.call_api(EAST_1, "POST", "/gc", &request).expect_status(200);
    });
}

#[test]
fn recovery_from_full_replicas_undoes_a_whole_push_after_a_write_of_the_root() {
    assert_recovery_undoes_atomic_push(|remote, _| {
        remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": DISK_BYTES})).expect_status(200);
    });
}

/// Inverts the first byte of an uncompressed blob on the disk of a node.
fn damage_blob(cluster: &TestCluster, node_name: &str, content: &[u8]) {
    let invert_byte = |path: PathBuf| {
        let offset = fs::read(&path).ok()?.windows(32).position(|bytes| bytes == &content[..32])?;
        File::options().write(true).open(path).ok()?.write_all_at(&[!content[0]], offset as u64).ok()
    };
    let files = fs::read_dir(get_filler_path(cluster, node_name).with_file_name("data")).unwrap();
    files.map(|entry| entry.unwrap().path()).find_map(invert_byte).unwrap();
}

#[test]
fn one_recovery_undoes_a_push_that_one_source_lacks_and_the_other_cannot_read() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let (expected_oid, content) = (local.resolve_revision("main"), generate_random_bytes(6 << 20));
    remote.wait_until_converged(EAST_1);
    set_free_space(&cluster, EAST_2, 20 * MIB);
    assert_eq!(push_file(&remote, &local, WEST_2, &content), None);
    wait_until_merged(&remote);
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    damage_blob(&cluster, WEST_2, &content);
    crate::recovery::start_nodes(&cluster, &[EAST_1, WEST_1, FAR_1], EAST_2);
    wait_until("the recovery starts", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    wait_for_ref(&remote, EAST_1, "main", &expected_oid);
}

#[test]
fn one_recovery_undoes_a_damaged_push_that_a_full_source_has_missed() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let (expected_oid, content) = (local.resolve_revision("main"), generate_random_bytes(6 << 20));
    remote.wait_until_converged(EAST_1);
    set_free_space(&cluster, EAST_2, 20 * MIB);
    let side_oid = push_branch(&remote, "side", 6 * MIB);
    wait_until_merged(&remote);
    // Without space for registers, east-2 does not learn of the damaged value.
    cluster.kill_nodes(&[EAST_2]);
    set_free_space(&cluster, EAST_2, 14 * MIB);
    assert_eq!(push_file(&remote, &local, WEST_2, &content), None);
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    damage_blob(&cluster, WEST_2, &content);
    crate::recovery::start_nodes(&cluster, &[EAST_1, EAST_2, WEST_1, FAR_1], WEST_2);
    wait_until("the recovery starts", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    fs::remove_file(get_filler_path(&cluster, EAST_2)).unwrap();
    wait_for_ref(&remote, EAST_1, "main", &expected_oid);
    wait_for_ref(&remote, EAST_1, "side", &side_oid);
}

#[test]
fn full_source_forgets_the_lost_updates_that_its_peers_reported_before_a_recovery() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let old_oid = local.resolve_revision("main");
    remote.wait_until_converged(EAST_1);
    // Without space for this branch, west-2 merges only after the new generation has reused a version of `main`.
    set_free_space(&cluster, WEST_2, 14 * MIB);
    let side_oid = push_branch(&remote, "side", 6 * MIB);
    remote.call_api(EAST_2, "POST", "/gc", &Value::Null).expect_status(200);
    cluster.kill_nodes(&[EAST_2]);
    assert_eq!(push_file(&remote, &local, EAST_1, b"lost"), None);
    // The barrier of this read reports the register to west-2.
    wait_for_ref(&remote, WEST_2, "main", &local.resolve_revision("main"));
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    crate::recovery::start_nodes(&cluster, &[EAST_1, EAST_2, WEST_1, FAR_1], WEST_2);
    wait_until("the recovery starts", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    wait_for_ref(&remote, EAST_1, "main", &old_oid);
    wait_until("the update is not refused", || {
        !remote.update_refs(EAST_1, &[("refs/heads/main", Some(&old_oid), Some(&side_oid))]).is_refused()
    });
    wait_for_ref(&remote, EAST_1, "main", &side_oid);
    fs::remove_file(get_filler_path(&cluster, WEST_2)).unwrap();
    cluster.wait_until_settled(EAST_1);
    remote.wait_until_converged(EAST_1);
    remote.assert_refs(&[("refs/heads/main", &side_oid), ("refs/heads/side", &side_oid)]);
}

#[test]
fn refuses_an_update_whose_replaced_value_no_running_majority_can_store() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let old_oid = local.resolve_revision("main");
    remote.wait_until_converged(EAST_1);
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 30 * MIB));
    let large_oid = push_branch(&remote, "large", 12 * MIB);
    wait_until_merged(&remote);
    cluster.kill_nodes(&[EAST_1, FAR_1]);
    // It then has only heartbeats from after the merges.
    cluster.restart_nodes(&[EAST_1]);
    for node_name in [EAST_1, EAST_2] {
        let rewind = [("refs/heads/large", Some(&*large_oid), Some(&*old_oid))];
        remote.update_refs(node_name, &rewind).expect_status(503);
        wait_for_ref(&remote, node_name, "large", &large_oid);
    }
    let creation = [("refs/heads/new", None, Some(&*old_oid))];
    wait_until("another ref is updated", || remote.update_refs(EAST_1, &creation).status == 200);
}

#[test]
fn updates_a_ref_with_the_votes_of_full_replicas_after_their_reboot() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let oid = local.resolve_revision("main");
    remote.update_refs(EAST_1, &[("refs/heads/old", None, Some(&oid))]).expect_status(200);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_2, WEST_2]);
    [EAST_2, WEST_2].iter().for_each(|node_name| set_free_space(&cluster, node_name, 30 * MIB));
    push_branch(&remote, "large", 12 * MIB);
    for node_name in [EAST_2, WEST_2] {
        cluster.reboot_node(node_name).unwrap();
        wait_until("the node has merged its seats", || {
            let status = cluster.read_node_status(EAST_1, node_name);
            status["missing_repository_count"] == 1 && status["joining_seat_count"] == 0
        });
    }
    cluster.kill_nodes(&[FAR_1]);
    let deletion = [("refs/heads/old", Some(&*oid), None)];
    wait_until("the deletion commits", || remote.update_refs(EAST_1, &deletion).status == 200);
}

#[test]
fn recovery_after_a_write_of_the_root_leaves_no_divergence_on_a_lagging_source() {
    let cluster = start_on_small_disks();
    let (remote, local) = create_repository(&cluster);
    let expected_oid = local.resolve_revision("main");
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_2]);
    set_free_space(&cluster, WEST_2, 20 * MIB);
    assert_eq!(push_file(&remote, &local, EAST_1, &generate_random_bytes(6 << 20)), None);
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": DISK_BYTES})).expect_status(200);
    // The reply of a collection follows a read of all refs on the called replica.
    wait_until("west-2 has merged the refs", || {
        remote.call_api(WEST_2, "POST", "/gc", &Value::Null).status == 200
    });
    cluster.erase_nodes(&[EAST_1, WEST_1, FAR_1]);
    crate::recovery::start_nodes(&cluster, &[EAST_1, EAST_2, WEST_1, FAR_1], WEST_2);
    // The barrier of this read reports the registers of west-2 to east-2.
    assert!(remote.send_get(EAST_2, "/refs/heads/main").is_refused());
    wait_until("the recovery starts", || {
        cluster.create_admin_command("cluster recover --accept-data-loss").output().unwrap().status.success()
    });
    NODES.iter().for_each(|node_name| wait_for_ref(&remote, node_name, "main", &expected_oid));
}

#[test]
fn repair_waits_until_the_spare_node_has_space_for_the_group() {
    let cluster = start_small_disk_cluster(&["--sites=east=3,west=2,far=1", "--set=group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    assert_eq!(push_file(&remote, &local, WEST_1, &generate_random_bytes(8 * MIB as usize)), None);
    let count_seats = |node_name: &str| cluster.read_node_status(WEST_1, node_name)["seat_count"].as_u64();
    let mut east_names = [EAST_1, EAST_2, "east-3"];
    east_names.sort_by_key(|node_name| count_seats(node_name));
    let [spare_name, replaced_name, _] = east_names;
    set_free_space(&cluster, spare_name, DISK_BYTES / 8 + 4 * MIB);

    cluster.run_admin(&format!("cluster replace {replaced_name} --no-wait"));
    // The rebalancer plans twice a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(count_seats(spare_name), Some(0));
    assert_contains(&cluster.run_admin("cluster status"), "needs a node with free space");

    fs::remove_file(get_filler_path(&cluster, spare_name)).unwrap();
    wait_until("the seat has moved", || count_seats(spare_name) == Some(1));
    cluster.wait_until_settled(WEST_1);
}

#[test]
fn concurrent_forks_leave_the_reserve() {
    let cluster = &start_small_disk_cluster(&["--set=group_count=1"]);
    let (remote, (main, _, pack)) = (cluster.create_remote(), build_commit(b"text", None));
    assert_contains(&remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&main))], &pack), "ok refs/");
    let (oid, _, pack) = build_commit(&generate_random_bytes(24 << 20), Some(&main));
    assert_contains(
        &remote.send_raw_push(EAST_1, "", &[("refs/heads/topic", None, Some(&oid))], &pack),
        "ok refs/",
    );
    remote.wait_until_converged(EAST_1);
    // The first temporary copies of four forks fit, and so does any one of their second copies.
    set_free_space(cluster, EAST_1, DISK_BYTES / 8 + 124 * MIB);
    let filler = File::open(get_filler_path(cluster, EAST_1)).unwrap();
    let request = &json!({"source": {"repository": remote.name, "revision": "topic"}});
    let min_free_bytes = std::thread::scope(|scope| {
        let start_fork = |index| {
            let fork = cluster.open_remote(&format!("{}-{index}", remote.name));
            scope.spawn(move || fork.call_api(EAST_1, "PUT", "", request).status)
        };
        let (forks, mut min_free_bytes) = (Vec::from_iter((0..4).map(start_fork)), u64::MAX);
        while !forks.iter().all(|fork| fork.is_finished()) {
            let statistics = rustix::fs::fstatvfs(&filler).unwrap();
            min_free_bytes = min_free_bytes.min(statistics.f_bavail * statistics.f_frsize);
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let statuses: Vec<_> = forks.into_iter().map(|fork| fork.join().unwrap()).collect();
        assert!(statuses.iter().all(|status| [201, 503].contains(status)), "statuses={statuses:?}");
        min_free_bytes
    });
    assert!(min_free_bytes > DISK_BYTES / 16, "min_free_bytes={min_free_bytes}");
}
