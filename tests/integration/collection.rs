//! Unreachable objects leave the disk.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::harness::*;

const BLOB_BYTES: u64 = 1 << 20;

/// Returns the size of the data files of a node.
fn measure_data_bytes(cluster: &TestCluster, node_name: &str) -> u64 {
    let entries = std::fs::read_dir(cluster.get_node(node_name).data_directory.join("data")).unwrap();
    entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// Returns a repository with one commit of an incompressible file, and the commit's oid.
fn create_large_commit() -> (GitRepository, String) {
    let (local, mut content) = (GitRepository::create_empty(), vec![0; BLOB_BYTES as usize]);
    StdRng::seed_from_u64(1).fill_bytes(&mut content);
    let oid = local.commit_file("file", content);
    (local, oid)
}

#[test]
fn collection_and_purge_free_the_space() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, (local, oid)) = (cluster.create_remote(), create_large_commit());
    local.run_git(&["push", &remote.get_url(EAST_1), "main:work"]);
    for node_name in NODES {
        wait_until("the pack is stored", || measure_data_bytes(&cluster, node_name) > BLOB_BYTES);
    }
    remote.update_refs(EAST_1, &[("refs/heads/work", Some(&oid), None)]).expect_status(200);
    remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    assert_eq!(measure_data_bytes(&cluster, EAST_1), 0);
    assert!(measure_data_bytes(&cluster, WEST_1) > BLOB_BYTES);

    remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    for node_name in NODES {
        wait_until("the data files are deleted", || measure_data_bytes(&cluster, node_name) == 0);
    }
}

#[test]
fn background_collection_removes_a_rejected_push() {
    let cluster = TestCluster::start_private(&["--set", "retention=0s"]);
    let (remote, (local, oid)) = (cluster.create_remote(), create_large_commit());
    let tree_oid = local.resolve_revision("main^{tree}");
    let report =
        remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&tree_oid))], &local.create_pack(&[&oid]));
    assert_contains(&report, "ng refs/heads/main ");
    wait_until("the pack is stored", || measure_data_bytes(&cluster, EAST_1) > BLOB_BYTES);
    for node_name in NODES {
        wait_until("the data files are deleted", || measure_data_bytes(&cluster, node_name) == 0);
    }
}
