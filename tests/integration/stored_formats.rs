//! Opens data directories that released versions wrote. Never replace an archive: add one for each new format.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;

/// The other two nodes start with empty disks.
const STORED_NODES: [&str; 3] = [EAST_1, WEST_1, FAR_1];
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn run_tar(cluster: &TestCluster, arguments: &[&str], archive: &Path) {
    let mut command = Command::new("tar");
    command.arg("--directory").arg(cluster.get_directory()).arg("--gzip").arg("--file").arg(archive);
    expect_success(command.args(arguments));
}

/// Every node has another address than in the stored cluster map.
#[test]
fn opens_the_data_directories_of_format_2() {
    let mut cluster = TestCluster::start_private(&[]);
    assert!(cluster.process.stop_cluster().unwrap().success());
    fs::remove_dir_all(cluster.get_directory().join("nodes")).unwrap();
    run_tar(&cluster, &["--extract"], &Path::new(FIXTURE_DIRECTORY).join("format-2.tar.gz"));
    cluster.reopen_cluster();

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
    assert_eq!(remote.read_ref(FAR_1, MAIN), Some(oid));
}

/// The result has logged packs, a pack file, a tag, a tombstone, a renamed and a deleted repository, and one
/// node that was killed.
#[test]
#[ignore = "writes the fixture of the current format, if there is none"]
fn writes_the_fixture_of_the_current_format() {
    let stem = Path::new(FIXTURE_DIRECTORY).join(format!("format-{}", refquorum_types::FORMAT_VERSION));
    let archive = stem.with_extension("tar.gz");
    assert!(!archive.exists(), "{} exists", archive.display());

    let mut cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.open_remote("fixture/original"), GitRepository::create_with_history(20));
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    local.run_git(&["tag", "--annotate", "--message", "tag", "v1"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "refs/*:refs/*", "main:refs/heads/deleted"]);
    let incompressible = (0..17_000_u64)
        .flat_map(|index| refquorum_types::NodeId::from_name(&index.to_string()).0.to_le_bytes());
    local.commit_file("large", incompressible.collect::<Vec<u8>>());
    local.run_git(&["push", &remote.get_url(WEST_1), "main", ":refs/heads/deleted"]);
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": "fixture/renamed"})).expect_status(200);
    for (method, expected_status) in [("PUT", 201), ("DELETE", 204)] {
        cluster
            .call_api(EAST_1, method, "repos/fixture/deleted", &Value::Null)
            .expect_status(expected_status);
    }
    cluster.open_remote("fixture/renamed").wait_until_converged(EAST_1);
    drop(remote);
    cluster.kill_nodes(&[FAR_1]);
    assert!(cluster.process.stop_cluster().unwrap().success());

    let paths = STORED_NODES.map(|node_name| format!("nodes/{node_name}/data"));
    run_tar(
        &cluster,
        &[&["--create", "--owner=0", "--group=0"], &paths.each_ref().map(String::as_str)[..]].concat(),
        &archive,
    );
    fs::write(stem.with_extension("json"), format!("{:#}\n", json!(local.list_refs()))).unwrap();
}
