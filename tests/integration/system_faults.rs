//! Jumps of the time of day, and failing, blocked and full disks, in real node processes.

use std::time::Duration;

use serde_json::json;

use crate::harness::*;

const DAY_SECONDS: i64 = 86_400;
/// The certificates are valid from one day before their creation.
const CLOCK_OFFSETS: [i64; 6] = [DAY_SECONDS, -3600, 0, 365 * DAY_SECONDS, -DAY_SECONDS / 2, 60];

/// Commits a file whose pack a node spools to its disk, and returns the commit's oid.
fn commit_large_file(local: &GitRepository) -> String {
    local.commit_file("file", generate_random_bytes(1 << 20))
}

#[test]
fn keeps_the_guarantees_while_clocks_jump() {
    let cluster = TestCluster::start_private(&["--set=retention=0s"]);
    let nodes = NODES.map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    let short_lived_remote = cluster.create_remote().issue_token(&[], 3600);
    nodes[0].set_clock_offset(DAY_SECONDS);
    let read_day = |node_name| {
        let response = short_lived_remote.send_get(node_name, "");
        response.headers["date"].to_str().unwrap()[.."Mon, 01".len()].to_owned()
    };
    assert_ne!(read_day(NODES[1]), read_day(NODES[0]), "the offset has no effect");

    let parent = create_directory();
    let mut command = create_command(&["check", "--seed=1", "--clients-per-node=1", "--duration=5s"]);
    // The tokens of that client expire within the jumps.
    command.arg("--skip-clients=revocation");
    command.arg("--cluster").arg(cluster.get_directory().join("cluster.json"));
    command.arg("--dir").arg(parent.path().join("run"));
    std::thread::scope(|scope| {
        let check = scope.spawn(|| expect_success(&mut command));
        let mut offsets = CLOCK_OFFSETS.into_iter().cycle();
        while !check.is_finished() {
            nodes.iter().zip(&mut offsets).for_each(|(node, seconds)| node.set_clock_offset(seconds));
            std::thread::sleep(Duration::from_millis(300));
        }
    });
}

/// The one-day tokens are expired by some of the clocks.
#[test]
fn rejects_revoked_tokens_while_clocks_jump() {
    let cluster = TestCluster::start_private(&[]);
    let nodes = NODES.map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    let remote = cluster.create_remote();
    let issue_token = |days: u64| remote.issue_token(&["refs/*"], days * DAY_SECONDS as u64);
    let valid_remote = issue_token(3650);
    let mut revoked_remotes = Vec::new();
    let mut offsets = CLOCK_OFFSETS.into_iter().cycle();
    for node_name in NODES {
        for scoped_remote in [issue_token(1), issue_token(3650)] {
            let request = json!({"token": scoped_remote.token});
            cluster.call_api(node_name, "POST", "tokens/revoke", &request).expect_status(204);
            revoked_remotes.push(scoped_remote);
        }
        nodes.iter().zip(&mut offsets).for_each(|(node, seconds)| node.set_clock_offset(seconds));
        for node_name in NODES {
            valid_remote.send_get(node_name, "/refs").expect_status(200);
            for revoked_remote in &revoked_remotes {
                revoked_remote.send_get(node_name, "/refs").expect_error(401);
                revoked_remote.update_refs(node_name, &[("refs/heads/absent", None, None)]).expect_error(401);
            }
        }
    }
}

#[test]
fn node_with_a_failing_sync_casts_no_vote_and_exits() {
    let cluster = TestCluster::start_private(&[]);
    let workload = Workload::create_repositories(&cluster, 1);
    let mut node = PreloadedNode::replace_process(&cluster, EAST_2);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    wait_until("a push is acknowledged", || workload.push_commit(0, EAST_1).is_some());

    node.set_disk_state(DiskState::FailingSyncs);
    assert_eq!(workload.push_commit(0, EAST_1), None, "only two replicas can sync");
    assert_eq!(node.process.wait_for_exit().code(), Some(1));
    assert_contains(&cluster.read_log(EAST_2), "Input/output error");

    cluster.restart_nodes(&[EAST_2]);
    wait_until("a push is acknowledged", || workload.push_commit(0, EAST_2).is_some());
    cluster.restart_nodes(&NODES);
    cluster.kill_nodes(&[EAST_1, WEST_1]);
    workload.assert_complete(EAST_2);
}

#[test]
fn never_rejects_or_acknowledges_a_large_pack_that_it_cannot_sync() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let node = PreloadedNode::replace_process(&cluster, EAST_1);
    let oid = commit_large_file(&local);
    let pack = local.create_pack(&[&oid]);
    node.set_disk_state(DiskState::FailingSyncs);
    // The node may exit first, because any write of its log fails too.
    let report = remote.try_raw_push(EAST_1, "", &[(MAIN, None, Some(&oid))], &pack);
    if let Some(report) = report.ok().filter(|report| report.text.contains(MAIN)) {
        assert_contains(&report.text, "ng refs/heads/main overloaded");
        assert_eq!(remote.read_ref(WEST_1, MAIN), None);
    }
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    drop(node);
    cluster.restart_nodes(&[EAST_1]);
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

#[test]
fn node_with_a_full_disk_refuses_a_large_push_exits_and_recovers() {
    let cluster = TestCluster::start_private(&[]);
    let workload = Workload::create_repositories(&cluster, 1);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut node = PreloadedNode::replace_process(&cluster, EAST_1);
    let oid = commit_large_file(&local);
    remote.wait_until_converged(EAST_1);
    node.set_disk_state(DiskState::Full);
    let report = remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&oid))], &local.create_pack(&[&oid]));
    assert_contains(&report, "ng refs/heads/main overloaded");

    workload.run_under_load(&NODES, || assert_eq!(node.process.wait_for_exit().code(), Some(1)));
    assert_contains(&cluster.read_log(EAST_1), "No space left on device");
    cluster.restart_nodes(&[EAST_1]);
    cluster.kill_nodes(&[EAST_2, WEST_1]);
    workload.assert_complete(EAST_1);
    assert_eq!(remote.read_ref(EAST_1, MAIN), None);
}

#[test]
fn replica_with_a_blocked_disk_holds_up_no_other_node() {
    let cluster = TestCluster::start_private(&[]);
    let workload = Workload::create_repositories(&cluster, 1);
    for node_name in [FAR_1, EAST_2] {
        let node = PreloadedNode::replace_process(&cluster, node_name);
        node.set_disk_state(DiskState::BlockedSyncs);
        // The load also pushes and reads through the blocked node.
        workload.run_under_load(&NODES, || {
            for writer_node in [EAST_1, WEST_1, WEST_2].repeat(3) {
                assert!(
                    workload.push_commit(0, writer_node).is_some(),
                    "{writer_node} with {node_name} blocked"
                );
                workload.remotes[0].list_refs(writer_node);
            }
            node.set_disk_state(DiskState::Healthy);
        });
        workload.remotes[0].wait_until_converged(EAST_1);
        drop(node);
        cluster.restart_nodes(&[node_name]);
        workload.assert_complete(node_name);
    }
}
