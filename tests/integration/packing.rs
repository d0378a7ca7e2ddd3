//! Nodes move objects into packs, and serve, repair, copy and free them.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::Value;

use crate::harness::*;

pub const SMALL_PACKS: [&str; 6] = [
    "--set",
    "packing.min_object_count=4",
    "--set",
    "packing.max_object_count=64",
    "--set",
    "packing.delay=2s",
];

/// Returns the data files that start like a Git pack, oldest first.
pub fn list_packs(cluster: &TestCluster, node_name: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_node(node_name).data_directory.join("data")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| fs::read(path).is_ok_and(|bytes| bytes.starts_with(b"PACK")));
    paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
    paths
}

fn wait_until_packed(cluster: &TestCluster, node_names: &[&str]) {
    for node_name in node_names {
        wait_until("the node has many packs", || list_packs(cluster, node_name).len() > 8);
    }
}

#[test]
fn serves_copies_and_frees_a_packed_repository() {
    let cluster = TestCluster::start_private(&SMALL_PACKS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(200));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    wait_until_packed(&cluster, &NODES);
    local.assert_mirrored_at(&remote.get_url(EAST_2));
    for option in ["--depth=1", "--filter=blob:none", "--filter=tree:0"] {
        GitRepository::clone_remote(&[option, &remote.get_url(WEST_1)]).check_objects();
    }

    // The second push duplicates packed objects, as deltas against objects that are deltas against them.
    let path = "directory-1/file-1";
    let content = fs::read_to_string(local.get_path().join(path)).unwrap();
    for content in [format!("{content}edit\n"), content] {
        local.commit_file(path, content);
        local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    }
    local.assert_mirrored_at(&remote.get_url(WEST_1));

    local.run_git(&["reset", "--hard", "main~60"]);
    local.commit_file(path, "forced");
    local.run_git(&["push", &remote.get_url(EAST_1), "+main"]);
    // A seat copy sends a smaller repository as one peer pack.
    local.commit_file("large", generate_random_bytes(200_000));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    cluster.kill_nodes(&[EAST_2]);
    cluster.restart_nodes(&[EAST_2]);
    cluster.kill_nodes(&[WEST_1]);
    cluster.erase_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    wait_until("the packs are copied", || cluster.read_log(WEST_1).contains(" packs"));
    wait_until_packed(&cluster, &[WEST_1]);
    for node_name in [EAST_2, WEST_1] {
        remote.wait_until_converged(node_name);
        local.assert_mirrored_at(&remote.get_url(node_name));
    }

    remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    for node_name in NODES {
        assert_eq!(fs::read_dir(cluster.get_node(node_name).data_directory.join("data")).unwrap().count(), 0);
    }
}

#[test]
fn scrub_repairs_a_damaged_pack_from_peers() {
    let cluster = TestCluster::start_private(&[&SMALL_PACKS[..], &["--set", "scrub_interval=1s"]].concat());
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(200));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    wait_until_packed(&cluster, &[WEST_1]);
    let path = &list_packs(&cluster, WEST_1)[3];
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 600], 500).unwrap();
    wait_until("the pack is rewritten", || cluster.read_log(WEST_1).contains("rewrote a damaged pack"));
    assert!(!path.exists());
    local.assert_mirrored_at(&remote.get_url(WEST_1));
}
