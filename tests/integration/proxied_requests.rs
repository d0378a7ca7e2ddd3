//! Long polls and administrative requests that a node passes to another.

use std::time::{Duration, Instant};

use refquorum_dev::Partition;
use serde_json::{Value, json};

use crate::harness::*;

/// Longer than `TIMEOUT`, so a poll that is not ended fails its request.
const LONG_WAIT_SECONDS: u64 = 200;

fn start_cluster() -> TestCluster {
    TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set", "group_count=1"])
}

/// Pushes `main`. Returns its oid, the east node without a seat, and the two with one.
fn push_main(remote: &Remote) -> (String, &'static str, Vec<&'static str>) {
    let local = GitRepository::create_empty();
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let replicas = remote.send_get(WEST_1, "").expect_json(200)["replicas"].clone();
    let has_seat = |name: &&str| replicas.as_array().unwrap().contains(&json!(name));
    let (replicas, proxies): (Vec<_>, Vec<_>) = [EAST_1, EAST_2, "east-3"].into_iter().partition(has_seat);
    (oid, proxies[0], replicas)
}

fn count_forwarded_requests(cluster: &TestCluster, node_name: &str) -> String {
    let metrics = cluster.send_request(node_name, "GET", "/metrics", &[], &[]).unwrap().text;
    metrics.lines().filter(|line| line.contains("forwarded_requests")).collect()
}

/// Runs `action` once `proxy` has forwarded a long poll of `main`, and returns the response to the poll.
fn poll_main(remote: &Remote, proxy: &str, oid: &str, wait_seconds: u64, action: impl FnOnce()) -> Response {
    let old_count = count_forwarded_requests(remote.cluster, proxy);
    std::thread::scope(|scope| {
        let poll = scope.spawn(|| {
            remote.send_get(proxy, &format!("/{MAIN}?known_oid={oid}&wait_seconds={wait_seconds}"))
        });
        wait_until("the poll is forwarded", || count_forwarded_requests(remote.cluster, proxy) != old_count);
        action();
        poll.join().unwrap()
    })
}

#[test]
fn long_poll_leaves_replicas_that_lose_their_majority() {
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    let (oid, proxy, replicas) = push_main(&remote);
    let local = GitRepository::create_empty();
    let expected = local.commit_file("file", "2");
    let response = poll_main(&remote, proxy, &oid, LONG_WAIT_SECONDS, || {
        // A read that follows the poll through the same replica ends after the poll's first read.
        remote.read_ref(proxy, MAIN);
        cluster.set_partition(Partition::new(&replicas, &[proxy])).unwrap();
        wait_until("main has moved", || {
            let mut push = local.create_command(&["push", "--force", &remote.get_url(WEST_1), "main"]);
            push.output().unwrap().status.success()
        });
    });
    assert_eq!(response.expect_json(200)["oid"], expected);
}

#[test]
fn long_poll_returns_from_a_relay_that_stops() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let local = GitRepository::create_empty();
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let expected = local.commit_file("file", "2");
    let is_read_forwarded = || {
        let old_count = count_forwarded_requests(&cluster, FAR_1);
        let status = remote.send_get(FAR_1, &format!("/{MAIN}")).status;
        (status == 200).then(|| count_forwarded_requests(&cluster, FAR_1) != old_count)
    };
    cluster.set_partition(Partition::new(&[FAR_1], &[EAST_1])).unwrap();
    wait_until("far-1 uses its relay", || is_read_forwarded() == Some(true));
    let response = poll_main(&remote, FAR_1, &oid, LONG_WAIT_SECONDS, || {
        cluster.heal_partition().unwrap();
        wait_until("far-1 reaches all nodes", || {
            let status = cluster.call_api(FAR_1, "GET", "cluster", &Value::Null).expect_json(200);
            status["nodes"].as_array().unwrap().iter().all(|node| node["is_ready"] == true)
        });
        cluster.kill_nodes(&[EAST_1]);
        local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    });
    assert_eq!(response.expect_json(200)["oid"], expected);
}

#[test]
fn long_poll_keeps_its_deadline_after_a_failover() {
    const WAIT_TIME: Duration = Duration::from_secs(16);
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    let ((oid, proxy, replicas), start_time) = (push_main(&remote), Instant::now());
    let response = poll_main(&remote, proxy, &oid, WAIT_TIME.as_secs(), || {
        // The time that the poll has waited is the input of this test.
        std::thread::sleep(WAIT_TIME * 3 / 4);
        cluster.kill_nodes(&replicas);
    });
    assert_eq!(response.expect_json(200)["oid"], oid);
    let elapsed = start_time.elapsed();
    assert!((WAIT_TIME..WAIT_TIME * 7 / 4).contains(&elapsed), "elapsed={elapsed:?}");
}

#[test]
fn shutdown_ends_a_proxied_long_poll() {
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    let (oid, proxy, _) = push_main(&remote);
    let stop_proxy = || send_signal(cluster.get_node(proxy).pid.unwrap(), "TERM");
    assert_eq!(poll_main(&remote, proxy, &oid, LONG_WAIT_SECONDS, stop_proxy).expect_json(200)["oid"], oid);
}

#[test]
fn long_poll_continues_after_the_shutdown_of_its_replica() {
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    let (oid, proxy, replicas) = push_main(&remote);
    let local = GitRepository::create_empty();
    let expected = local.commit_file("file", "2");
    let response = poll_main(&remote, proxy, &oid, LONG_WAIT_SECONDS, || {
        // A read that follows the poll through the same replica ends after the poll's first read.
        remote.read_ref(proxy, MAIN);
        for replica in &replicas {
            send_signal(cluster.get_node(replica).pid.unwrap(), "TERM");
            wait_until("the replica has exited", || cluster.get_node(replica).pid.is_none());
        }
        wait_until("main has moved", || {
            let mut push = local.create_command(&["push", "--force", &remote.get_url(WEST_1), "main"]);
            push.output().unwrap().status.success()
        });
    });
    assert_eq!(response.expect_json(200)["oid"], expected);
}

#[test]
fn relays_a_creation_to_a_group_that_the_node_does_not_reach() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=3,far=3"]);
    // At least one side reaches a majority of group 0, and each lacks that of some other groups.
    let isolated_names = [EAST_1, EAST_2, WEST_1, FAR_1];
    cluster.set_partition(Partition::new(&isolated_names, &[WEST_2])).unwrap();
    for node_name in [EAST_1, "east-3"] {
        for index in 0..12 {
            let remote = cluster.open_remote(&format!("{node_name}/repository-{index}"));
            wait_until("the repository is created", || {
                [201, 409].contains(&remote.call_api(node_name, "PUT", "", &Value::Null).status)
            });
        }
    }
}
