//! Readers, delayed messages and restored disks do not bring an erased secret back.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_dev::Partition;
use serde_json::{Value, json};

use crate::erasure::{Secret, push_secret, rewind_main};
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

/// Runs `action` while one client per node reads the file `secret` of the commit `oid` in a loop.
fn run_with_readers(remote: &Remote, oid: &str, action: impl FnOnce() + Send) {
    let is_finished = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        for node_name in NODES {
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    remote.try_get(node_name, &format!("/files/secret?revision={oid}"));
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
        }
        let result = scope.spawn(action).join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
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
    let oid = local.resolve_revision("main");
    run_with_readers(&remote, &oid, || drop(erase_garbage(&remote, EAST_1).expect_status(200)));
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
fn restored_disk_erases_a_purged_repository() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = push_secret(&remote, &local);
    let backup = Backup::new(&remote, EAST_2);
    remote.wait_until_converged(EAST_1);
    remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    backup.restore_node(&cluster);
    wait_until("the restored disk is erased", || secret.find_files(&cluster, EAST_2).is_empty());
}

#[test]
fn delayed_accept_does_not_store_an_erased_secret() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let secret = Secret::generate_new();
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

#[test]
fn purge_requires_the_destination_of_a_cancelled_move() {
    let mut cluster = TestCluster::start_private(&["--set", "group_count=1", "--set", "copy_rate=1MiB"]);
    let node = cluster.add_node("east").unwrap();
    cluster.wait_until_ready(&node.name, TIMEOUT).unwrap();
    cluster.description.nodes.push(node.clone());
    cluster.wait_until_settled(WEST_1);
    let seatless_name = {
        let description = cluster.create_remote().send_get(WEST_1, "").text;
        [&node.name, EAST_1, EAST_2].into_iter().find(|name| !description.contains(name)).unwrap()
    };
    let remote = cluster.create_remote();
    // The map keeps no trace of a cancelled move, so this node is like its destination.
    cluster.kill_nodes(&[seatless_name]);
    let response = remote.call_api(WEST_1, "DELETE", "?purge=true", &Value::Null);
    assert_contains(&response.expect_status(504).text, seatless_name);
}

#[test]
fn purge_erases_an_expired_repository_and_its_predecessor() {
    let cluster = TestCluster::start_private(&["--set", "retention=1s"]);
    let [remote, other_remote] = [(); 2].map(|()| cluster.create_remote());
    // These bytes keep the shared data files from the background compaction.
    push_secret(&other_remote, &GitRepository::create_empty());
    let purged_secret = push_secret(&remote, &GitRepository::create_empty());
    purged_secret.wait_until_stored(&cluster, &NODES);
    cluster.kill_nodes(&[FAR_1]);
    remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(504);
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    let expired_secret = push_secret(&remote, &GitRepository::create_empty());
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    wait_until("the repository has expired", || {
        NODES
            .iter()
            .any(|name| cluster.read_log(name).contains("the retention of a deleted repository has ended"))
    });
    cluster.restart_nodes(&[FAR_1]);
    remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    wait_until("the purge succeeds", || {
        remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).status == 204
    });
    [purged_secret, expired_secret].iter().for_each(|secret| secret.assert_erased(&cluster));
}

/// The seed selects the nodes, the sizes and the moments of the kills. `ERASURE_SEED` overrides it.
#[test]
fn erases_secrets_beside_readers_pushes_compaction_and_kills() {
    let seed = std::env::var("ERASURE_SEED").map_or(1, |text| text.parse().unwrap());
    let (cluster, mut generator) = (TestCluster::start_private(&[]), StdRng::seed_from_u64(seed));
    let (workload, mut secrets) = (Workload::create_repositories(&cluster, 2), Vec::new());
    let remote = &workload.remotes[0];
    workload.run_under_load(&NODES, || {
        for round in 0..4 {
            let (local, secret) = (GitRepository::create_empty(), Secret::generate_new());
            let coordinator_index = generator.random_range(0..NODES.len());
            let [coordinator, victim] = [0, generator.random_range(1..NODES.len())]
                .map(|offset| NODES[(coordinator_index + offset) % NODES.len()]);
            // The kept file shares the secret's pack, so that the erasure has live entries to compact.
            local.commit_file("kept", generate_random_bytes(1 << generator.random_range(10..22)));
            let oid = local.commit_file("secret", &secret.0);
            remote.wait_until_converged(coordinator);
            for refspec in
                [format!("main:refs/heads/leak-{round}"), format!("+main~:refs/heads/leak-{round}")]
            {
                local.run_git(&["push", &remote.get_url(coordinator), &refspec]);
            }
            let kill_delay = Duration::from_millis(generator.random_range(0..600));
            run_with_readers(remote, &oid, || {
                std::thread::scope(|scope| {
                    scope.spawn(|| erase_garbage(remote, coordinator));
                    std::thread::sleep(kill_delay);
                    cluster.kill_nodes(&[victim]);
                });
                cluster.restart_nodes(&[victim]);
                wait_until("the erasure succeeds", || erase_garbage(remote, coordinator).status == 200);
            });
            NODES.into_iter().for_each(|node_name| assert_unknown(remote, node_name, &oid));
            secrets.push(secret);
        }
    });
    secrets.iter().for_each(|secret| secret.assert_erased(&cluster));
    NODES.into_iter().for_each(|node_name| workload.assert_complete(node_name));
}
