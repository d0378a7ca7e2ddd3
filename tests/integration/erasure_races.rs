//! Readers, delayed messages and restored disks do not bring an erased secret back.

use std::sync::atomic::{AtomicBool, Ordering};

use refquorum_dev::Partition;
use serde_json::json;

use crate::erasure::{push_secret, rewind_main};
use crate::harness::*;
use crate::history::Backup;

fn erase_garbage(remote: &Remote, node_name: &str) -> Response {
    remote.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true}))
}

/// Repeats a read of the commit `oid` while the node refuses it.
#[track_caller]
fn assert_unknown(remote: &Remote, node_name: &str, oid: &str) {
    wait_until("the node answers the read", || {
        let response = remote.try_get(node_name, &format!("/commits/{oid}"));
        response.map(|response| response.expect_status(404)).is_some()
    });
}

#[test]
fn replica_that_missed_an_erasure_offers_no_removed_object() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = push_secret(&remote, &local);
    secret.wait_until_stored(&cluster, &NODES);
    cluster.kill_nodes(&[EAST_2]);
    rewind_main(&remote, &local);
    erase_garbage(&remote, EAST_1).expect_status(504);
    cluster.restart_nodes(&[EAST_2]);
    remote.wait_until_converged(EAST_1);
    // Each majority now includes the replica that missed the erasure.
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    assert_unknown(&remote, EAST_1, &local.resolve_revision("main"));
}

#[test]
fn erasure_succeeds_while_clients_read_the_secret() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(300));
    let secret = push_secret(&remote, &local);
    secret.wait_until_stored(&cluster, &NODES);
    rewind_main(&remote, &local);
    let (oid, is_finished) = (local.resolve_revision("main"), AtomicBool::new(false));
    let response = std::thread::scope(|scope| {
        for node_name in NODES {
            let (remote, oid, is_finished) = (&remote, &oid, &is_finished);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    remote.try_get(node_name, &format!("/files/secret?revision={oid}"));
                }
            });
        }
        let response = scope.spawn(|| erase_garbage(&remote, EAST_1)).join();
        is_finished.store(true, Ordering::Relaxed);
        response.unwrap()
    });
    response.expect_status(200);
    NODES.into_iter().for_each(|node_name| assert_unknown(&remote, node_name, &oid));
    secret.assert_erased(&cluster);
}

#[test]
fn restored_disk_neither_serves_nor_keeps_an_erased_secret() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = push_secret(&remote, &local);
    let backup = Backup::new(&remote, EAST_2);
    rewind_main(&remote, &local);
    remote.wait_until_converged(EAST_1);
    erase_garbage(&remote, EAST_1).expect_status(200);

    backup.restore_node(&cluster);
    let oid = local.resolve_revision("main");
    [EAST_2, EAST_1].into_iter().for_each(|node_name| assert_unknown(&remote, node_name, &oid));
    wait_until("the restored disk is erased", || secret.find_files(&cluster, EAST_2).is_empty());
    secret.assert_erased(&cluster);
}

#[test]
fn delayed_accept_does_not_store_an_erased_secret() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = crate::erasure::Secret::generate_new();
    let base_oid = local.commit_file("file", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let oid = local.commit_file("secret", &secret.0);
    let pack = local.run_git_with_input(
        &["pack-objects", "--stdout", "--revs"],
        format!("{oid}\n^{base_oid}\n").as_bytes(),
    );
    remote.wait_until_converged(EAST_1);

    cluster.set_partition(Partition::new(&[EAST_1], &[EAST_2, WEST_1, WEST_2])).unwrap();
    let report = remote.send_raw_push(EAST_1, "", &[(MAIN, Some(&base_oid), Some(&oid))], &pack);
    assert_contains(&report, "ok refs/heads/main");
    remote.update_refs(WEST_1, &[(MAIN, Some(&oid), Some(&base_oid))]).expect_status(200);
    erase_garbage(&remote, WEST_1).expect_status(200);
    cluster.heal_partition().unwrap();
    // With these two nodes down, far-1 must vote for this update, whose Accept follows the delayed one.
    cluster.kill_nodes(&[EAST_2, WEST_2]);
    wait_until("east-1 commits an update", || {
        let name = format!("refs/heads/{}", rand::random::<u64>());
        remote.update_refs(EAST_1, &[(&name, None, Some(&base_oid))]).status == 200
    });
    secret.assert_erased(&cluster);
}
