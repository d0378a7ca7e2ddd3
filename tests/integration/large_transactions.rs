//! Large ref transactions commit, stay within the limits, and leave other repositories and scopes alone.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::seq::IteratorRandom;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::{Value, json};

use crate::harness::*;

/// The size that a name of [`build_names`] counts against the limits.
const REF_SIZE: usize = 1064;

/// Returns names of 1,000 bytes.
fn build_names(directory: &str, count: usize) -> Vec<String> {
    let prefix = format!("refs/heads/{directory}/{}", format!("{}/", "x".repeat(35)).repeat(24));
    (0..count).map(|index| format!("{prefix}{index:0width$}", width = 1000 - prefix.len())).collect()
}

fn update_names(
    remote: &Remote,
    node_name: &str,
    names: &[String],
    old_oid: Option<&str>,
    new_oid: Option<&str>,
) -> Response {
    remote.update_refs(node_name, &names.iter().map(|name| (&**name, old_oid, new_oid)).collect::<Vec<_>>())
}

/// Starts a cluster whose nodes share four cores.
fn start_small_nodes() -> TestCluster {
    let cluster = TestCluster::start_private(&["--set=worker_threads=2"]);
    let allowed_set = sched_getaffinity(None).unwrap();
    let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed_set.is_set(*core)).sample(&mut rand::rng(), 4);
    let core_list = cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    for node_name in NODES {
        let pid = cluster.get_node(node_name).pid.unwrap().to_string();
        expect_success(Command::new("taskset").args([
            "--all-tasks",
            "--cpu-list",
            "--pid",
            &core_list,
            &pid,
        ]));
    }
    cluster
}

/// Returns a repository with one commit on `main`, and its oid.
fn create_remote(cluster: &TestCluster) -> (Remote<'_>, String) {
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    (remote, oid)
}

/// Creates `count` refs through each node at the same time, and returns the sorted statuses.
fn create_concurrently(remote: &Remote, oid: &str, count: usize) -> [u16; 5] {
    let mut statuses = std::thread::scope(|scope| {
        let create_refs = |node_name| {
            move || update_names(remote, node_name, &build_names(node_name, count), None, Some(oid))
        };
        NODES.map(|node_name| scope.spawn(create_refs(node_name))).map(|thread| thread.join().unwrap().status)
    });
    statuses.sort_unstable();
    statuses
}

/// Runs `action` while `remote` is read through `node_names`. Every read must succeed.
fn run_beside_reads<T>(remote: &Remote, node_names: &[&str], action: impl FnOnce() -> T) -> T {
    let is_done = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        for node_name in node_names {
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    remote.call_api(node_name, "GET", &format!("/{MAIN}"), &Value::Null).expect_status(200);
                    std::thread::sleep(Duration::from_millis(20));
                }
            });
        }
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(action));
        is_done.store(true, Ordering::Relaxed);
        result.unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    })
}

#[test]
fn serves_other_repositories_beside_the_largest_transactions() {
    let cluster = start_small_nodes();
    let ((remote, oid), (other, _)) = (create_remote(&cluster), create_remote(&cluster));
    run_beside_reads(&other, &NODES, || {
        assert_eq!(create_concurrently(&remote, &oid, 15_000), [200; 5]);
        remote.wait_until_converged(EAST_1);
        assert_eq!(create_concurrently(&remote, &oid, 29_000), [422; 5]);
    });
    let deep_name = |depth: usize| [format!("refs{}", "/x".repeat(depth - 1))];
    let response = update_names(&remote, EAST_1, &deep_name(33), None, Some(&oid));
    assert_contains(&response.expect_json(422).to_string(), "max_ref_name_depth=32");
    update_names(&remote, EAST_1, &deep_name(32), None, Some(&oid)).expect_status(200);
}

#[test]
fn serves_other_repositories_beside_a_large_catch_up() {
    let cluster = start_small_nodes();
    let ((remote, oid), (other, _)) = (create_remote(&cluster), create_remote(&cluster));
    cluster.kill_nodes(&[WEST_2]);
    for directory in ["a", "b", "c"] {
        update_names(&remote, EAST_1, &build_names(directory, 10_000), None, Some(&oid)).expect_status(200);
    }
    run_beside_reads(&other, &[EAST_1, WEST_1, FAR_1], || {
        cluster.restart_nodes(&[WEST_2]);
        remote.wait_until_converged(EAST_1);
        assert_eq!(remote.read_ref(WEST_2, &build_names("c", 1)[0]), Some(oid));
    });
}

#[test]
fn keeps_concurrent_transactions_within_max_refs_size() {
    let cluster = TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]);
    let (remote, oid) = create_remote(&cluster);
    assert_eq!(create_concurrently(&remote, &oid, (3 << 20) / REF_SIZE), [200, 200, 422, 422, 422]);
    // A deletion of absent names would add tombstones.
    update_names(&remote, EAST_1, &build_names("absent", (3 << 20) / REF_SIZE), None, None)
        .expect_status(422);
    let names: Vec<_> = remote.list_refs(EAST_1).into_keys().filter(|name| name != MAIN).collect();
    update_names(&remote, FAR_1, &names, Some(&oid), None).expect_status(200);
}

#[test]
fn leaves_room_for_other_scopes_when_one_is_full() {
    let cluster = TestCluster::start_private(&["--set=limits.max_refs_size=8MiB"]);
    let (remote, oid) = create_remote(&cluster);
    let [agent, other_agent, mirror] = ["refs/heads/agents/1/*", "refs/heads/agents/2/*", "refs/heads/*"]
        .map(|pattern| remote.issue_token(&[pattern], 3600));
    let max_count = (8 << 20) / 10 / REF_SIZE;
    // Without a purge, the tombstones of these rounds would exceed `max_refs_size`.
    for round in 0..12 {
        let (node_name, names) = (NODES[round % 5], build_names(&format!("agents/1/{round}"), max_count + 1));
        update_names(&agent, node_name, &names[1..], None, Some(&oid)).expect_status(200);
        let response = update_names(&agent, node_name, &names[..1], None, Some(&oid));
        assert_contains(&response.expect_json(422).to_string(), "max_scope_percent");
        let other_names = build_names(&format!("agents/2/{round}"), 1);
        update_names(&other_agent, node_name, &other_names, None, Some(&oid)).expect_status(200);
        update_names(&agent, node_name, &names[1..], Some(&oid), None).expect_status(200);
    }
    update_names(&mirror, EAST_1, &build_names("mirror", 3 * max_count), None, Some(&oid)).expect_status(200);
}

/// Returns the bytes that the process of a node has written to its files and sockets.
fn read_written_bytes(cluster: &TestCluster, node_name: &str) -> usize {
    let text =
        std::fs::read_to_string(format!("/proc/{}/io", cluster.get_node(node_name).pid.unwrap())).unwrap();
    text.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap()
}

/// Only one of the two updates fits in `max_refs_size`. Three peers receive the end of the large Prepare only after the
/// pause, so east-1 cannot have sent an Accept, however late the pause is.
#[test]
fn takes_the_lock_of_a_paused_coordinator_and_fails_its_update() {
    let cluster = TestCluster::start_private(&[
        "--set=limits.max_refs_size=8MiB",
        "--near-rtt=200ms",
        "--far-rtt=200ms",
    ]);
    let peers = [EAST_2, WEST_2, FAR_1].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    cluster.wait_until_settled(EAST_1);
    let (remote, oid) = create_remote(&cluster);
    remote.wait_until_converged(EAST_1);
    let [first_names, second_names] =
        ["first", "second"].map(|directory| build_names(directory, (5 << 20) / REF_SIZE));
    let prepare_size: usize = first_names.iter().map(String::len).sum();
    let expected_bytes = read_written_bytes(&cluster, EAST_1) + (NODES.len() - 1) * prepare_size;
    peers.iter().for_each(|peer| peer.set_receive_limit(Some(2 << 20)));
    std::thread::scope(|scope| {
        let first = scope.spawn(|| update_names(&remote, EAST_1, &first_names, None, Some(&oid)));
        wait_until("east-1 has the lock and sends the large Prepare", || {
            read_node_metric(&cluster, EAST_1, "refquorum_peer_sent_bytes_total") > prepare_size
        });
        wait_until("east-1 has written the Prepare to all peers, or its update has timed out", || {
            read_written_bytes(&cluster, EAST_1) > expected_bytes || first.is_finished()
        });
        cluster.pause_node(EAST_1).unwrap();
        peers.iter().for_each(|peer| peer.set_receive_limit(None));
        let second = update_names(&remote, WEST_1, &second_names, None, Some(&oid));
        cluster.resume_node(EAST_1).unwrap();
        second.expect_status(200);
        first.join().unwrap().expect_status(503);
    });
    remote.wait_until_converged(WEST_1);
    assert_eq!(remote.read_ref(EAST_1, &first_names[0]), None);
    update_names(&remote, EAST_1, &second_names, Some(&oid), None).expect_status(200);
}

/// With these round trips, all requests are checked before any node knows of another node's.
#[test]
fn keeps_concurrent_small_updates_within_max_refs_size() {
    let cluster = TestCluster::start_private(&[
        "--set=limits.max_refs_size=8MiB",
        "--near-rtt=100ms",
        "--far-rtt=100ms",
    ]);
    let (remote, oid) = &create_remote(&cluster);
    let max_count = (8 << 20) / REF_SIZE;
    let base_count = max_count - 200;
    update_names(remote, EAST_1, &build_names("base", base_count), None, Some(oid)).expect_status(200);
    remote.wait_until_converged(EAST_1);
    std::thread::scope(|scope| {
        for index in 0..100 {
            let names = build_names(&format!("small/{index}"), 10);
            scope.spawn(move || update_names(remote, NODES[index % 5], &names, None, Some(oid)));
        }
    });
    remote.wait_until_converged(EAST_1);
    let ref_count = remote.list_refs(EAST_1).len() - 1;
    assert!((base_count + 10..=max_count).contains(&ref_count), "{ref_count} refs, max_count={max_count}");
}

#[test]
fn counts_receipts_against_the_scope_of_their_refs() {
    let cluster =
        TestCluster::start_private(&["--set=limits.max_refs_size=8MiB", "--set=limits.max_scope_percent=1"]);
    let (remote, oid) = create_remote(&cluster);
    let [agent, other_agent] = ["refs/heads/agents/1/*", "refs/heads/agents/2/*"]
        .map(|pattern| remote.issue_token(&[pattern], 3600));
    let create_commit = |remote: &Remote, name: &str| {
        let request = json!({
            "ref": name, "old_oid": null, "parent_oid": oid, "message": "Change", "changes": [],
            "author": {"name": "Agent", "email": "agent@example.com"}, "idempotency_key": "key",
        });
        remote.call_api(EAST_1, "POST", "/commits", &request)
    };
    // These refs leave under 4 KiB of the scope's limit, and 40 receipts exceed that.
    let names = build_names("agents/1/base", (8 << 20) / 100 / REF_SIZE - 2);
    update_names(&agent, EAST_1, &names, None, Some(&oid)).expect_status(200);
    let rejection = (0..40).find_map(|index| {
        let name = format!("refs/heads/agents/1/{index}");
        let response = create_commit(&agent, &name);
        if response.status != 201 {
            return Some(response);
        }
        let commit = response.expect_json(201);
        update_names(&agent, EAST_1, &[name], commit["oid"].as_str(), None).expect_status(200);
        None
    });
    let rejection = rejection.expect("the receipts of deleted refs count against the scope");
    assert_contains(&rejection.expect_json(422).to_string(), "max_scope_percent");
    create_commit(&agent, "refs/heads/agents/1/0").expect_status(200);
    let long_name = &build_names("agents/2", 1)[0];
    create_commit(&other_agent, long_name).expect_status(201);
    create_commit(&other_agent, long_name).expect_status(200);
}

pub fn read_node_metric(cluster: &TestCluster, node_name: &str, name: &str) -> usize {
    let text = cluster.send_request(node_name, "GET", "/metrics", &[], &[]).unwrap().text;
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap()
}

#[test]
fn charges_large_messages_to_the_memory_budget() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, oid) = create_remote(&cluster);
    let read_reserved_size =
        || read_node_metric(&cluster, EAST_2, r#"refquorum_http_reserved_bytes{budget="request_memory"}"#);
    let mut peak_size = 0;
    std::thread::scope(|scope| {
        let update =
            scope.spawn(|| update_names(&remote, EAST_1, &build_names("a", 15_000), None, Some(&oid)));
        while !update.is_finished() {
            peak_size = read_reserved_size().max(peak_size);
        }
        update.join().unwrap().expect_status(200);
    });
    assert!(peak_size > 15_000_000, "peak_size={peak_size}");
    wait_until("east-2 has released the messages", || read_reserved_size() < 1 << 20);
}
