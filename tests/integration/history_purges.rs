//! Purges and expiry of ref history with wrong clocks, late replicas and full repositories.

use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::*;

const TWO_HOURS_SECONDS: i64 = 7200;

/// Pushes a root commit to `main` by force, and returns its oid.
fn replace_main(remote: &Remote, node_name: &str) -> String {
    let local = GitRepository::create_empty();
    let oid = local.commit_file("file", generate_random_bytes(20));
    local.run_git(&["push", "--force", &remote.get_url(node_name), "main"]);
    oid
}

/// Checks that `node_name` lists the changes of `main` through `oids`, which are oldest first.
#[track_caller]
fn assert_history(remote: &Remote, node_name: &str, oids: &[Option<&String>]) {
    let mut response = None;
    wait_until("the node lists the history", || {
        response = remote.try_get(node_name, &format!("/history/{MAIN}"));
        response.is_some()
    });
    let page = response.unwrap().expect_json(200);
    let changes = page["changes"].as_array().unwrap().iter();
    let actual: Vec<_> = changes.map(|change| json!([change["old_oid"], change["new_oid"]])).collect();
    let expected: Vec<_> = oids.windows(2).rev().map(|pair| json!(pair)).collect();
    assert_eq!(actual, expected, "node_name={node_name}");
}

#[track_caller]
fn collect_garbage(remote: &Remote, node_name: &str, request: Value) {
    remote.call_api(node_name, "POST", "/gc", &request).expect_status(200);
}

#[test]
fn purge_ignores_one_wrong_clock() {
    let cluster = TestCluster::start_private(&[]);
    let node = PreloadedNode::replace_process(&cluster, FAR_1);
    for offset_seconds in [TWO_HOURS_SECONDS, -TWO_HOURS_SECONDS] {
        let remote = cluster.create_remote();
        let first_oid = replace_main(&remote, EAST_1);
        remote.wait_until_converged(EAST_1);
        node.set_clock_offset(offset_seconds);
        collect_garbage(&remote, FAR_1, json!({"retention_seconds": 1800}));
        let second_oid = replace_main(&remote, FAR_1);
        collect_garbage(&remote, FAR_1, json!({"retention_seconds": 3600, "erase": true}));
        for node_name in NODES {
            assert_history(&remote, node_name, &[None, Some(&first_oid), Some(&second_oid)]);
            remote.send_get(node_name, &format!("/commits/{first_oid}")).expect_status(200);
        }

        collect_garbage(&remote, FAR_1, json!({"retention_seconds": 0}));
        let third_oid = replace_main(&remote, FAR_1);
        for node_name in NODES {
            assert_history(&remote, node_name, &[Some(&second_oid), Some(&third_oid)]);
        }
    }
}

#[test]
fn expiry_ignores_one_wrong_clock() {
    let cluster = TestCluster::start_private(&["--set", "retention=1h"]);
    let (node, remote) = (PreloadedNode::replace_process(&cluster, EAST_1), cluster.create_remote());
    cluster.kill_nodes(&[EAST_2, WEST_1]);
    let oids = [(); 3].map(|()| replace_main(&remote, EAST_1));
    cluster.restart_nodes(&[EAST_2, WEST_1]);
    remote.wait_until_converged(EAST_1);
    node.set_clock_offset(TWO_HOURS_SECONDS);
    collect_garbage(&remote, EAST_1, Value::Null);

    cluster.kill_nodes(&[WEST_2, FAR_1]);
    assert_history(&remote, EAST_2, &[None, Some(&oids[0]), Some(&oids[1]), Some(&oids[2])]);
    remote.send_get(EAST_2, &format!("/commits/{}", oids[1])).expect_status(200);
}

#[test]
fn purge_covers_updates_that_replicas_apply_late() {
    let cluster = TestCluster::start_private(&[]);
    for retention_seconds in [0, 3] {
        let remote = cluster.create_remote();
        let purged_oid = replace_main(&remote, EAST_1);
        remote.wait_until_converged(EAST_1);
        cluster.kill_nodes(&[FAR_1]);
        cluster.pause_node(EAST_2).unwrap();
        let oids = [(); 2].map(|()| replace_main(&remote, EAST_1));
        // The age of the updates is the input of this test.
        std::thread::sleep(Duration::from_secs(retention_seconds));
        collect_garbage(&remote, EAST_1, json!({"retention_seconds": retention_seconds}));
        cluster.resume_node(EAST_2).unwrap();
        cluster.restart_nodes(&[FAR_1]);
        remote.wait_until_converged(EAST_1);
        NODES.into_iter().for_each(|node_name| assert_history(&remote, node_name, &[]));

        collect_garbage(&remote, EAST_1, json!({"erase": true}));
        for oid in [&purged_oid, &oids[0]] {
            remote.send_get(WEST_1, &format!("/commits/{oid}")).expect_status(404);
        }
    }
}

#[test]
fn history_omits_a_change_across_expired_entries() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    replace_main(&remote, EAST_1);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[FAR_1]);
    _ = [(); 2].map(|()| replace_main(&remote, EAST_1));
    // The age of the updates is the input of this test.
    std::thread::sleep(Duration::from_secs(3));
    cluster.restart_nodes(&[FAR_1]);
    remote.wait_until_converged(EAST_1);
    collect_garbage(&remote, EAST_1, json!({"retention_seconds": 3}));
    NODES.into_iter().for_each(|node_name| assert_history(&remote, node_name, &[]));
}

#[test]
fn history_omits_the_purged_entries_of_a_lagging_peer() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    _ = [(); 2].map(|()| replace_main(&remote, EAST_1));
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_2]);
    // The replica merges the horizon only after it has fetched this file.
    local.commit_file("file", generate_random_bytes(20 << 20));
    local.run_git(&["push", &remote.get_url(EAST_1), "main:large"]);
    collect_garbage(&remote, EAST_1, json!({"retention_seconds": 0}));
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    cluster.start_node(EAST_2).unwrap();
    assert_history(&remote, EAST_1, &[]);
}

#[test]
fn purge_succeeds_at_max_refs_size() {
    let cluster = TestCluster::start_private(&["--set", "limits.max_refs_size=8MiB"]);
    let remote = cluster.create_remote();
    let [purged_oid, oid] = [(); 2].map(|()| replace_main(&remote, EAST_1));
    let (long_directory, mut ref_count) = (format!("{}/", "x".repeat(240)).repeat(4), 0);
    for (directory, batch_length) in [(&*long_directory, 1000), (&long_directory, 50), ("", 50), ("", 1)] {
        wait_until("the refs exceed max_refs_size", || {
            let names: Vec<_> =
                (ref_count..).take(batch_length).map(|index| format!("refs/a/{directory}{index}")).collect();
            ref_count += batch_length;
            let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(&*oid))).collect();
            remote.update_refs(EAST_1, &updates).status == 422
        });
    }
    collect_garbage(&remote, EAST_1, json!({"retention_seconds": 0, "erase": true}));
    remote.send_get(EAST_1, &format!("/commits/{purged_oid}")).expect_status(404);
}

#[test]
fn history_rejects_the_cursor_of_another_repository_or_ref() {
    let cluster = TestCluster::get_shared();
    let [remote, other_remote] = [(); 2].map(|()| cluster.create_remote());
    for remote in [&remote, &other_remote] {
        let oids = [(); 2].map(|()| replace_main(remote, EAST_1));
        remote.update_refs(EAST_1, &[("refs/heads/other", None, Some(&oids[0]))]).expect_status(200);
    }
    let page = remote.send_get(EAST_1, &format!("/history/{MAIN}?limit=1")).expect_json(200);
    let cursor = page["next_cursor"].as_str().unwrap();
    for (remote, name, status) in
        [(&remote, MAIN, 200), (&remote, "refs/heads/other", 422), (&other_remote, MAIN, 422)]
    {
        remote.send_get(WEST_1, &format!("/history/{name}?cursor={cursor}")).expect_status(status);
    }
}
