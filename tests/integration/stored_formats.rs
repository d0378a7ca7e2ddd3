//! Opens data directories that released versions wrote. Never replace an archive: add one for each new format.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use refquorum_dev::ClusterProcess;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::*;
use crate::rolling_upgrade::{NEWEST_VERSION, read_format_version};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn run_tar(cluster: &TestCluster, arguments: &[&str], archive: &Path) {
    let mut command = Command::new("tar");
    command.arg("--directory").arg(cluster.get_directory()).arg("--gzip").arg("--file").arg(archive);
    expect_success(command.args(arguments));
}

/// Every node has another address than in the stored cluster map. Two nodes start with empty disks.
pub fn open_format_2_fixture(cluster: &mut TestCluster) {
    assert!(cluster.process.stop_cluster().unwrap().success());
    fs::remove_dir_all(cluster.get_directory().join("nodes")).unwrap();
    run_tar(cluster, &["--extract"], &Path::new(FIXTURE_DIRECTORY).join("format-2.tar.gz"));
    cluster.reopen_cluster();
}

pub fn start_version_6_cluster() -> TestCluster {
    let mut cluster = TestCluster::start_private(&[]);
    open_format_2_fixture(&mut cluster);
    assert_eq!(cluster.wait_until_settled(EAST_1)["cluster_version"], 6);
    cluster
}

#[test]
fn reports_a_pending_upgrade() {
    let cluster = start_version_6_cluster();
    let read_metrics = || cluster.send_request(EAST_1, "GET", "/metrics", &[], &[]).unwrap().text;
    assert_contains(&read_metrics(), "\nrefquorum_upgrade_pending 1\n");
    cluster.run_admin("cluster upgrade");
    assert_contains(&read_metrics(), "\nrefquorum_upgrade_pending 0\n");
}

#[test]
fn opens_the_data_directories_of_format_2() {
    let mut cluster = TestCluster::start_private(&[]);
    open_format_2_fixture(&mut cluster);

    let expected_text = fs::read(Path::new(FIXTURE_DIRECTORY).join("format-2.json")).unwrap();
    let expected_refs: Value = serde_json::from_slice(&expected_text).unwrap();
    let remote = cluster.open_remote("fixture/renamed");
    for node_name in NODES {
        let mirror = GitRepository::clone_remote(&["--mirror", &remote.get_url(node_name)]);
        mirror.check_objects();
        assert_eq!(json!(mirror.list_refs()), expected_refs, "node_name={node_name}");
    }
    for name in ["fixture/original", "fixture/deleted"] {
        cluster.open_remote(name).call_api(EAST_1, "GET", "", &Value::Null).expect_status(404);
    }
    let clone = GitRepository::clone_remote(&[&remote.get_url(EAST_1)]);
    let oid = clone.commit_file("after-upgrade", "1");
    clone.run_git(&["push", "origin", "main"]);
    assert_eq!(remote.read_ref(FAR_1, MAIN).as_ref(), Some(&oid));

    cluster.call_api(EAST_1, "POST", "repos/fixture/deleted/undelete", &Value::Null).expect_status(404);
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    remote.call_api(WEST_1, "POST", "/undelete", &Value::Null).expect_status(200);
    assert_eq!(remote.read_ref(FAR_1, MAIN), Some(oid));
}

const EAST_3: &str = "east-3";
const CRASHED_NODES: [&str; 6] = [EAST_1, EAST_2, EAST_3, WEST_1, WEST_2, FAR_1];
/// The history in a fixture never expires. Its tokens do, after ten years.
const CRASH_SETTINGS: [&str; 3] =
    ["--set=group_count=8", "--set=retention=100years", "--set=worker_threads=2"];
const TOKEN_KEY_FILE: &str = "keys/token-keys.toml";
const UNDECIDED_REF: &str = "refs/heads/undecided";

/// What the clients of the cluster in a fixture have seen.
#[derive(Serialize, Deserialize)]
struct Observations {
    /// The acknowledged refs of each repository.
    repositories: BTreeMap<String, BTreeMap<String, String>>,
    /// The values of `main` in `fixture/renamed`, newest first. All but the first are unreachable.
    history: Vec<String>,
    /// The old and new value of an update of `fixture/undecided` whose outcome is unknown.
    undecided_oids: [String; 2],
    commit_request: Value,
    commit_oid: Value,
    valid_token: String,
    revoked_token: String,
}

fn get_fixture_path(stem: &str, extension: &str) -> PathBuf {
    Path::new(FIXTURE_DIRECTORY).join(stem).with_extension(extension)
}

/// Replaces the disks of the stopped nodes.
fn extract_crash_fixture(cluster: &TestCluster, fixture: &str) {
    cluster.erase_nodes(&CRASHED_NODES);
    let archive = get_fixture_path(fixture, "tar.gz");
    run_tar(cluster, &["--extract", "nodes"], &archive);
    // A fixture has no witness, like a machine after a reboot.
    expect_success(
        Command::new("find").arg(cluster.get_directory().join("run")).args(["-type", "f", "-delete"]),
    );
}

/// Returns a cluster that also accepts the tokens of the fixture.
fn start_six_nodes(fixture: &str) -> TestCluster {
    let cluster =
        TestCluster::start_private(&[&CRASH_SETTINGS[..], &["--sites=east=3,west=2,far=1"]].concat());
    let key_file = cluster.get_directory().join(TOKEN_KEY_FILE);
    let own_key = fs::read_to_string(&key_file).unwrap();
    run_tar(&cluster, &["--extract", TOKEN_KEY_FILE], &get_fixture_path(fixture, "tar.gz"));
    fs::write(&key_file, own_key + &fs::read_to_string(&key_file).unwrap()).unwrap();
    cluster
}

fn assert_observations(cluster: &TestCluster, fixture: &str, node_names: &[&str]) {
    let text = fs::read(get_fixture_path(fixture, "json")).unwrap();
    let expected: Observations = serde_json::from_slice(&text).unwrap();
    let remote = cluster.open_remote("fixture/renamed");
    let mut decided_oids = BTreeSet::new();
    for node_name in node_names {
        cluster.wait_until_settled(node_name);
        for (name, refs) in &expected.repositories {
            let mirror =
                GitRepository::clone_remote(&["--mirror", &cluster.open_remote(name).get_url(node_name)]);
            mirror.check_objects();
            assert_eq!(mirror.list_refs(), *refs, "name={name}, node_name={node_name}");
        }
        for name in ["fixture/original", "fixture/deleted"] {
            cluster.open_remote(name).send_get(node_name, "").expect_status(404);
        }
        let history = remote.send_get(node_name, &format!("/history/{MAIN}")).expect_json(200);
        let values: Vec<_> =
            history["changes"].as_array().unwrap().iter().map(|change| change["new_oid"].clone()).collect();
        assert_eq!(values, expected.history);
        for oid in &expected.history {
            remote.update_refs(node_name, &[("refs/heads/restored", None, Some(oid))]).expect_status(200);
            remote.update_refs(node_name, &[("refs/heads/restored", Some(oid), None)]).expect_status(200);
        }
        let duplicate = remote.call_api(node_name, "POST", "/commits", &expected.commit_request);
        assert_eq!(duplicate.expect_json(200)["oid"], expected.commit_oid);
        for (token, expected_status) in [(&expected.valid_token, 200), (&expected.revoked_token, 401)] {
            let path = "repos/fixture/renamed/refs";
            cluster
                .call_api_with_token(token, node_name, "GET", path, &Value::Null)
                .expect_status(expected_status);
        }
        decided_oids
            .insert(cluster.open_remote("fixture/undecided").read_ref(node_name, UNDECIDED_REF).unwrap());
    }
    assert_eq!(decided_oids.len(), 1);
    assert!(expected.undecided_oids.contains(decided_oids.first().unwrap()));
    assert!(cluster.read_node_status(WEST_1, EAST_3)["voting_seat_count"].as_u64() >= Some(5));
    for node_name in CRASHED_NODES {
        assert!(!cluster.read_log(node_name).contains("corrupt"), "node_name={node_name}");
    }
}

#[test]
fn opens_a_cluster_of_format_2_that_crashed_during_a_move() {
    check_crash_fixture("format-2-crash", 1, 6);
}

#[test]
fn opens_a_cluster_of_format_3_that_crashed_during_a_move() {
    check_crash_fixture("format-3-crash", 1, 6);
}

#[test]
fn opens_a_cluster_of_format_4_that_crashed_during_a_move() {
    check_crash_fixture("format-4-crash", 1, 6);
}

#[test]
fn opens_a_cluster_of_format_5_that_crashed_during_a_move() {
    check_crash_fixture("format-5-crash", 1, 6);
}

#[test]
fn opens_a_cluster_of_format_6_that_crashed_during_a_move() {
    check_crash_fixture("format-6-crash", 0, 6);
}

#[test]
fn opens_a_cluster_of_release_0_6_0_that_crashed_during_a_move() {
    check_crash_fixture("release-0-6-0-crash", 0, 6);
}

#[test]
fn opens_a_cluster_of_format_7_that_crashed_during_a_move() {
    check_crash_fixture("format-7-crash", 0, 7);
}

fn check_crash_fixture(fixture: &str, expected_upgrade_count: usize, expected_version: u8) {
    let cluster = start_six_nodes(fixture);
    extract_crash_fixture(&cluster, fixture);
    cluster.restart_nodes(&CRASHED_NODES);
    assert_observations(&cluster, fixture, &CRASHED_NODES);
    for node_name in CRASHED_NODES {
        assert_eq!(
            cluster.read_log(node_name).matches("upgraded the disk format").count(),
            expected_upgrade_count
        );
        assert_eq!(read_format_version(&cluster, node_name), expected_version);
    }
    assert_eq!(cluster.wait_until_settled(EAST_1)["cluster_version"], expected_version);
    cluster.run_admin("cluster upgrade");
    assert_eq!(CRASHED_NODES.map(|node_name| read_format_version(&cluster, node_name)), [NEWEST_VERSION; 6]);
    assert_observations(&cluster, fixture, &[FAR_1]);
}

#[test]
fn completes_an_upgrade_that_is_killed_at_any_sync() {
    check_killed_upgrade("format-2-crash");
}

#[test]
fn completes_an_upgrade_from_format_3_that_is_killed_at_any_sync() {
    check_killed_upgrade("format-3-crash");
}

/// Each step of a start ends with a sync, so the kills leave every intermediate state of the directory.
fn check_killed_upgrade(fixture: &str) {
    let cluster = start_six_nodes(fixture);
    for sync_number in 1.. {
        println!("sync_number={sync_number}");
        extract_crash_fixture(&cluster, fixture);
        let mut has_started = false;
        for node_name in CRASHED_NODES {
            let mut node = PreloadedNode::spawn_process(&cluster, node_name, sync_number);
            wait_until("the node has exited or started", || {
                has_started = cluster.send_request(node_name, "GET", "/healthz", &[], &[]).is_ok();
                has_started || node.process.has_exited()
            });
        }
        cluster.restart_nodes(&CRASHED_NODES);
        assert_observations(&cluster, fixture, &[CRASHED_NODES[sync_number as usize % CRASHED_NODES.len()]]);
        if has_started {
            assert!(sync_number > 3, "the replacement of the format marker alone has three syncs");
            break;
        }
    }
}

#[test]
fn refuses_a_newer_directory_and_a_peer_of_the_first_release() {
    let cluster = TestCluster::start_private(&[]);
    let config: toml::Table = fs::read_to_string(cluster.get_config_file(EAST_1)).unwrap().parse().unwrap();
    let mut socket = TcpStream::connect(config["peer_network"]["listen_address"].as_str().unwrap()).unwrap();
    socket.write_all(b"RFQRM\0\x02\x01\0\0\0\0\0\0\0\0").unwrap();
    wait_until("the peer is refused", || cluster.read_log(EAST_1).contains("the peer runs refquorum 0.1.0"));

    cluster.kill_nodes(&[EAST_1]);
    let format_file = cluster.get_node(EAST_1).data_directory.join("FORMAT");
    let (mut marker, mut checksum) = (b"refquorum\x63\0\0\0\0\0\0\0\0\0".to_vec(), flate2::Crc::new());
    checksum.update(&marker);
    marker.extend(checksum.sum().to_le_bytes());
    fs::write(&format_file, &marker).unwrap();
    let output = expect_failure(create_command(&["node", "--config"]).arg(cluster.get_config_file(EAST_1)));
    assert_contains(&output, "has format version 99, but this release reads versions 2 to");
    assert_eq!(fs::read(format_file).unwrap(), marker);
}

/// The result has logged packs, a pack file, a tag, a tombstone, forced updates, a receipt, a revocation, a renamed
/// and a deleted repository, a partial seat copy and a vote of a minority. All nodes are killed just after an update.
#[test]
#[ignore = "writes the fixture FIXTURE_NAME with the release in FIXTURE_EXECUTABLE"]
fn writes_the_fixture_of_a_release() {
    let [stem, executable] =
        ["FIXTURE_NAME", "FIXTURE_EXECUTABLE"].map(|name| std::env::var(name).expect(name));
    let archive = get_fixture_path(&stem, "tar.gz");
    assert!(!archive.exists(), "{} exists", archive.display());
    let mut cluster = TestCluster::start_private(&[]);
    assert!(cluster.process.stop_cluster().unwrap().success());
    let directory = cluster.get_directory().to_owned();
    fs::remove_dir_all(&directory).unwrap();
    // The round trips leave time to cut off an Accept on its way. Much longer ones discard held ballots.
    let arguments =
        [&CRASH_SETTINGS[..], &["--set=copy_rate=1KiB", "--near-rtt=160ms", "--far-rtt=160ms"]].concat();
    cluster.process =
        ClusterProcess::start_cluster(Path::new(&executable), &directory, &arguments, TIMEOUT).unwrap();
    cluster.description = cluster.read_description().unwrap();

    let observations = write_repositories(&mut cluster);
    cluster.process.kill_cluster().unwrap();
    let paths = CRASHED_NODES.map(|name| [format!("nodes/{name}/data"), format!("nodes/{name}/{name}.mark")]);
    let mut arguments = vec!["--create", "--owner=0", "--group=0", TOKEN_KEY_FILE];
    arguments.extend(paths.as_flattened().iter().map(String::as_str));
    run_tar(&cluster, &arguments, &archive);
    fs::write(get_fixture_path(&stem, "json"), format!("{:#}\n", json!(observations))).unwrap();
}

/// Cuts off the site `east` after the barrier of an update, and before its Accept has reached another site.
fn leave_minority_vote(cluster: &TestCluster, [old_oid, new_oid]: &[String; 2]) {
    let (remote, pack) =
        (cluster.open_remote("fixture/undecided"), GitRepository::create_empty().create_pack(&[]));
    let read_pack_count = || {
        let metrics = cluster.send_request(EAST_1, "GET", "/metrics", &[], &[]).unwrap().text;
        metrics.lines().find(|line| line.starts_with("refquorum_validated_packs")).unwrap().to_owned()
    };
    remote.update_refs(EAST_1, &[(UNDECIDED_REF, None, Some(old_oid))]).expect_status(200);
    // The advertisement prepares a ballot, so the push is proposed without a Prepare.
    remote.issue_token(&[UNDECIDED_REF], 3600).read_push_advertisement(EAST_1);
    let initial_count = read_pack_count();
    std::thread::scope(|scope| {
        let updates = [(UNDECIDED_REF, Some(&**old_oid), Some(&**new_oid))];
        let (remote, pack) = (&remote, &pack);
        let push = scope.spawn(move || remote.send_raw_push(EAST_1, "side-band-64k", &updates, pack));
        wait_until("the pack is validated", || read_pack_count() != initial_count);
        cluster.partition_nodes(&[EAST_1, EAST_2]).unwrap();
        assert_contains(&push.join().unwrap(), "outcome unknown");
    });
    assert_eq!(remote.read_ref(WEST_1, UNDECIDED_REF).as_ref(), Some(old_oid));
}

fn write_repositories(cluster: &mut TestCluster) -> Observations {
    let create_repository = |name: &str, object_format| {
        let (remote, local) = (cluster.open_remote(name), GitRepository::create_with_format(object_format));
        remote.call_api(EAST_1, "PUT", "", &json!({"object_format": object_format})).expect_status(201);
        let oids = ["first", "second"].map(|path| local.commit_file(path, generate_random_bytes(1000)));
        local.run_git(&["tag", "--annotate", "--message", "tag", "v1"]);
        local.run_git(&["push", &remote.get_url(EAST_1), "refs/*:refs/*"]);
        (remote, local, oids)
    };
    let mut repositories = BTreeMap::new();
    for (index, object_format) in ["sha1", "sha256", "sha1", "sha1"].into_iter().enumerate() {
        let (remote, local, _) = create_repository(&format!("fixture/{index}"), object_format);
        repositories.insert(remote.name.clone(), local.list_refs());
    }
    create_repository("fixture/deleted", "sha1")
        .0
        .call_api(EAST_1, "DELETE", "", &Value::Null)
        .expect_status(204);
    let undecided_oids = create_repository("fixture/undecided", "sha1").2;
    let (mut remote, local, [_, base_oid]) = create_repository("fixture/original", "sha1");
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": "fixture/renamed"})).expect_status(200);
    remote.name = "fixture/renamed".into();
    let mut history = vec![base_oid.clone()];
    for length in [10, 20, 136_000] {
        local.run_git(&["reset", "--hard", "v1"]);
        history.insert(0, local.commit_file("forced", generate_random_bytes(length)));
        local.run_git(&["push", "--force", &remote.get_url(WEST_1), "main"]);
        remote.wait_until_converged(EAST_1);
    }
    // After the deletion of the ref, only the receipt identifies a duplicate.
    let commit_request = json!({
        "ref": "refs/heads/receipt", "old_oid": null, "parent_oid": base_oid, "message": "message",
        "author": {"name": "Author", "email": "author@example.com"},
        "changes": [{"path": "file", "content": "content"}], "idempotency_key": "key",
    });
    let commit_oid =
        remote.call_api(EAST_1, "POST", "/commits", &commit_request).expect_json(201)["oid"].take();
    remote.update_refs(EAST_1, &[("refs/heads/receipt", commit_oid.as_str(), None)]).expect_status(200);
    let [valid_token, revoked_token] = [(); 2].map(|()| remote.issue_token(&[], 3650 * 86_400).token.clone());
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": revoked_token})).expect_status(204);
    drop(remote);

    let node = cluster.add_node("east").unwrap();
    cluster.description.nodes.push(node);
    cluster.wait_until_ready(EAST_3, TIMEOUT).unwrap();
    let read_count = |name: &str| cluster.read_node_status(WEST_1, EAST_3)[name].as_u64().unwrap_or(0);
    wait_until("a copy is in progress", || read_count("copied_repository_count") > 0);
    assert!(read_count("incoming_seat_count") + read_count("joining_seat_count") > 0);
    cluster.kill_nodes(&[EAST_3]);

    leave_minority_vote(cluster, &undecided_oids);

    local.run_git(&["branch", "last", &base_oid]);
    repositories.insert("fixture/renamed".into(), local.list_refs());
    cluster
        .open_remote("fixture/renamed")
        .update_refs(WEST_1, &[("refs/heads/last", None, Some(&base_oid))])
        .expect_status(200);
    Observations {
        repositories,
        history,
        undecided_oids,
        commit_request,
        commit_oid,
        valid_token,
        revoked_token,
    }
}
