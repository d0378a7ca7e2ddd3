//! What a merge copies, what it skips, and when it must not proceed.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::harness::*;

const ARGUMENTS: [&str; 2] = ["--set", "group_count=1"];

/// Returns the data file of a node that contains `bytes`, and their offset.
fn find_stored_bytes(cluster: &TestCluster, node_name: &str, bytes: &[u8]) -> Option<(PathBuf, u64)> {
    let mut paths = fs::read_dir(cluster.get_node(node_name).data_directory.join("data"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths.find_map(|path| {
        let offset = fs::read(&path).ok()?.windows(bytes.len()).position(|window| window == bytes)?;
        Some((path, offset as u64))
    })
}

#[test]
fn unreadable_repository_blocks_no_other_and_gets_no_vote() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 2);
    let (remote, local, content) =
        (cluster.create_remote(), GitRepository::create_empty(), generate_random_bytes(200_000));
    let oid = local.commit_file("file", &content);
    local.run_git(&["-c", "core.compression=0", "push", &remote.get_url(WEST_1), "main"]);
    remote.wait_until_converged(WEST_1);
    let (sample, sources) = (&content[1000..1016], [EAST_2, WEST_1, WEST_2, FAR_1]);
    let locations = sources.map(|node_name| {
        // After a clean restart, the only copy of the blob is in a data file.
        send_signal(cluster.get_node(node_name).pid.unwrap(), "TERM");
        cluster.wait_until_stopped(node_name);
        cluster.restart_nodes(&[node_name]);
        find_stored_bytes(&cluster, node_name, sample).unwrap()
    });
    let write_sample = |bytes: &[u8]| {
        for (path, offset) in &locations {
            fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, *offset).unwrap();
        }
    };
    write_sample(&[0; 16]);
    cluster.erase_nodes(&[EAST_1]);
    cluster.restart_nodes(&[EAST_1]);
    assert_eq!(cluster.read_node_status(WEST_1, EAST_1)["missing_repository_count"], 1);
    assert_contains(&cluster.run_admin("cluster status"), "incomplete");
    assert_eq!(remote.wait_for_refs(EAST_1)[MAIN], oid);

    // With two nodes cut off, a majority needs the vote of east-1.
    cluster.partition_nodes(&[WEST_2, FAR_1]).unwrap();
    workload.assert_complete(EAST_1);
    for node_name in [EAST_1, EAST_2] {
        assert!(remote.send_get(node_name, "/refs").is_refused(), "node_name={node_name}");
    }
    cluster.heal_partition().unwrap();
    write_sample(sample);
    cluster.wait_until_settled(EAST_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    remote.wait_for_refs(EAST_1);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

/// Shows the open bug B961, and that a purge of the history ends it.
#[test]
#[should_panic(expected = "the node does not vote for a repository whose refs are readable")]
fn rebuilds_a_repository_whose_history_has_an_unreadable_value() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let (remote, content) = (cluster.create_remote(), generate_random_bytes(200_000));
    for content in [&content[..], b"replacement"] {
        let local = GitRepository::create_empty();
        local.commit_file("file", content);
        local.run_git(&["-c", "core.compression=0", "push", "--force", &remote.get_url(WEST_1), "main"]);
        remote.wait_until_converged(WEST_1);
    }
    let locations = [EAST_2, WEST_1, WEST_2, FAR_1].map(|node_name| {
        send_signal(cluster.get_node(node_name).pid.unwrap(), "TERM");
        cluster.wait_until_stopped(node_name);
        cluster.restart_nodes(&[node_name]);
        find_stored_bytes(&cluster, node_name, &content[1000..1016]).unwrap()
    });
    for (path, offset) in locations {
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 16], offset).unwrap();
    }
    cluster.erase_nodes(&[EAST_1]);
    cluster.restart_nodes(&[EAST_1]);
    let missing_count = cluster.read_node_status(WEST_1, EAST_1)["missing_repository_count"].clone();
    remote.call_api(WEST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    cluster.wait_until_settled(EAST_1);
    assert_eq!(missing_count, 0, "the node does not vote for a repository whose refs are readable");
}

#[test]
fn merge_after_a_reboot_copies_only_the_changed_repositories() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 2);
    // With their names, these repositories fill more than one page of digests.
    std::thread::scope(|scope| {
        for _ in 0..21 {
            scope.spawn(|| (0..200).for_each(|_| drop(cluster.create_remote())));
        }
    });
    cluster.run_admin("repo verify --timeout 60s");
    cluster.kill_node(EAST_2).unwrap();
    wait_until("a push is acknowledged", || workload.push_commit(1, WEST_1).is_some());
    cluster.reboot_node(EAST_2).unwrap();
    cluster.wait_until_ready(EAST_2, TIMEOUT).unwrap();
    // The second one holds the map.
    assert_eq!(cluster.read_node_status(EAST_2, EAST_2)["copied_repository_count"], 2);
    cluster.kill_nodes(&[EAST_1, WEST_1]);
    workload.assert_complete(EAST_2);
}

#[test]
fn second_declaration_in_a_group_needs_a_confirmation() {
    let cluster = TestCluster::start_private(&ARGUMENTS);
    let workload = Workload::create_repositories(&cluster, 1);
    let declare_node = |node_name| {
        cluster.call_api(FAR_1, "POST", &format!("cluster/nodes/{node_name}/declare-lost"), &Value::Null)
    };
    assert_contains(&declare_node(EAST_1).expect_status(422).text, "is reachable");
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    wait_until("a push is acknowledged", || workload.push_commit(0, EAST_1).is_some());
    cluster.kill_nodes(&NODES);
    let running_nodes = [WEST_1, WEST_2, FAR_1];
    running_nodes.iter().for_each(|node_name| cluster.reboot_node(node_name).unwrap());
    for node_name in running_nodes {
        wait_until("the node awaits two others", || {
            let response = cluster.send_request(node_name, "GET", "/metrics", &[], &[]);
            response.is_ok_and(|response| response.text.contains("\nrefquorum_awaited_nodes 2\n"))
        });
    }
    assert_contains(&cluster.run_admin("cluster declare-lost east-1"), "total at most two");
    assert_contains(&declare_node(EAST_2).expect_status(422).text, "--accept-data-loss");
    assert!(workload.remotes[0].send_get(WEST_1, "/refs").is_refused());
    cluster.run_admin("cluster declare-lost east-2 --accept-data-loss");
    workload.assert_complete(FAR_1);

    // These starts are verified, but the declarations have ended their storage ids.
    cluster.restart_nodes(&[EAST_1, EAST_2]);
    for node_name in [EAST_1, EAST_2] {
        wait_until("the node is active again", || {
            cluster.read_node_status(FAR_1, node_name)["state"] == "active"
        });
    }
    cluster.wait_until_settled(FAR_1);
}
