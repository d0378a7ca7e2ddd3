//! Long polls, refused requests and administrative requests that a node passes to another.

use std::io::Write;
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
fn load_balancer_may_retry_the_refusal_of_an_isolated_node() {
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    let (oid, proxy, _) = push_main(&remote);
    let path =
        format!("/api/v1/repos/{}/{MAIN}?known_oid={oid}&wait_seconds={LONG_WAIT_SECONDS}", remote.name);
    let authorization = format!("Bearer {}", remote.token);
    let headers = [("Authorization", &*authorization), ("Refquorum-Balancer-Retries", "1")];
    let old_count = count_forwarded_requests(&cluster, proxy);
    std::thread::scope(|scope| {
        let poll = scope.spawn(|| cluster.send_request(proxy, "GET", &path, &headers, &[]).unwrap());
        wait_until("the poll is forwarded", || count_forwarded_requests(&cluster, proxy) != old_count);
        cluster.partition_nodes(&[proxy]).unwrap();
        poll.join().unwrap().expect_status(503);
    });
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
            wait_until("the replica has exited", || {
                cluster.read_description().unwrap().get_node(replica).unwrap().pid.is_none()
            });
        }
        wait_until("main has moved", || {
            let mut push = local.create_command(&["push", "--force", &remote.get_url(WEST_1), "main"]);
            push.output().unwrap().status.success()
        });
    });
    assert_eq!(response.expect_json(200)["oid"], expected);
}

#[test]
fn long_poll_continues_after_the_shutdown_of_an_intermediate_node() {
    let cluster = TestCluster::start_private(&["--sites=east=2,west=2,far=4", "--set=group_count=16"]);
    // A poll through far-2 passes far-1 if that has the seat for the new name, and another node that of the repository.
    let is_intermediate = |remote: &Remote| {
        // A replica forwards requests too, but only while it lacks the rename.
        let replicas = remote.send_get(EAST_1, "").expect_json(200)["replicas"].take();
        if replicas.as_array().unwrap().iter().any(|name| name == FAR_1 || name == "far-2") {
            return false;
        }
        let count = count_forwarded_requests(&cluster, FAR_1);
        remote.wait_for_refs("far-2");
        count_forwarded_requests(&cluster, FAR_1) != count
    };
    let mut remote = cluster.create_remote();
    wait_until("far-1 is an intermediate node", || {
        let old_remote = cluster.create_remote();
        let name = format!("{}-renamed", old_remote.name);
        old_remote.call_api(EAST_1, "POST", "/rename", &json!({"name": name})).expect_status(200);
        remote = cluster.open_remote(&name);
        is_intermediate(&remote)
    });
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let (old_count, mut expected) = (count_forwarded_requests(&cluster, FAR_1), String::new());
    let response = poll_main(&remote, "far-2", &oid, LONG_WAIT_SECONDS, || {
        wait_until("far-1 forwards the poll", || count_forwarded_requests(&cluster, FAR_1) != old_count);
        send_signal(cluster.get_node(FAR_1).pid.unwrap(), "TERM");
        cluster.wait_until_stopped(FAR_1);
        expected = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&oid), "2"));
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

#[test]
fn retries_a_read_but_no_write_that_an_overloaded_replica_refuses() {
    // This exceeds the size of a small task, so the unfinished requests leave no memory for it.
    let padding = " ".repeat(3 << 20);
    let cluster = TestCluster::start_private(&[
        "--sites=east=2,west=2,far=2",
        "--set=group_count=1",
        "--set=limits.memory_budget=512MiB",
        "--set=limits.slow_client_timeout=10m",
    ]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let replicas = remote.send_get(WEST_1, "").expect_json(200)["replicas"].clone();
    let has_seat = |name: &str| replicas.as_array().unwrap().contains(&json!(name));
    // The first target of the node without a seat is the other node of its site.
    let pairs = [[EAST_1, EAST_2], [WEST_1, WEST_2], [FAR_1, "far-2"]].into_iter();
    let [proxy, replica] = pairs
        .flat_map(|[first, second]| [[first, second], [second, first]])
        .find(|pair| !has_seat(pair[0]))
        .unwrap();
    let send_padded = |node_name: &str, suffix: &str, body: Value| {
        exchange_request(
            &cluster.connect_socket(node_name),
            &remote,
            "POST",
            suffix,
            &format!("{body}{padding}"),
        )
    };
    let mut sockets = Vec::new();
    let mut start_unfinished_requests = || {
        for _ in 0..24 {
            let headers = format!("Content-Length: {}", padding.len() + 1);
            let mut socket = remote.send_raw_request(replica, "POST", "git-upload-pack", &headers);
            // The replica closes the connection of a request that it refuses.
            sockets.extend(socket.write_all(padding.as_bytes()).is_ok().then_some(socket));
        }
    };
    let mut write_count = 0;
    wait_until("a proxied write is refused", || {
        start_unfinished_requests();
        write_count += 1;
        let update = json!({"name": format!("refs/heads/{write_count}"), "old_oid": null, "new_oid": oid});
        let response = send_padded(proxy, "/ref-transactions", json!({"updates": [update]}));
        assert!(!response.contains("refquorum-overload"), "{response}");
        response.starts_with("HTTP/1.1 503") && response.contains("memory_budget=")
    });
    assert_eq!(remote.read_ref(proxy, &format!("refs/heads/{write_count}")), None);

    let look_up_main = |node_name| send_padded(node_name, "/ref-lookups", json!({"names": [MAIN]}));
    wait_until("the replica refuses a read that succeeds through the proxy", || {
        let is_refused = look_up_main(replica).contains("memory_budget=");
        if !is_refused {
            start_unfinished_requests();
        }
        is_refused && look_up_main(proxy).contains(&oid)
    });
}
