//! Large ref transactions commit, stay within the limits, and leave other repositories and scopes alone.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::Value;

use crate::harness::*;

/// The size that a name of [`build_names`] counts against the limits.
const REF_SIZE: usize = 1064;

/// Returns names of 1,000 bytes.
fn build_names(directory: &str, count: usize) -> Vec<String> {
    let prefix = format!("refs/heads/{directory}/{}", format!("{}/", "x".repeat(199)).repeat(4));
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
    let cluster = TestCluster::start_private(&["--set=worker_threads=2"]);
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
    let cluster = TestCluster::start_private(&["--set=worker_threads=2"]);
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
