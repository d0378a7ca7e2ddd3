//! When a request continues on another replica, and when it must not.

use std::time::Duration;

use refquorum_dev::Partition;
use serde_json::{Value, json};

use crate::harness::*;

/// Six nodes with one group, so that one east node has no seat.
struct Topology {
    proxy: &'static str,
    /// The two east replicas, to which `proxy` sends first, precede the others.
    replicas: Vec<&'static str>,
}

fn start_cluster(options: &[&str]) -> TestCluster {
    TestCluster::start_private(&[&["--sites=east=3,west=2,far=1", "--set=group_count=1"], options].concat())
}

fn read_topology(remote: &Remote) -> Topology {
    let names = remote.send_get(WEST_1, "").expect_json(200)["replicas"].clone();
    let has_seat = |name: &&str| names.as_array().unwrap().contains(&json!(name));
    let (replicas, proxies): (Vec<_>, Vec<_>) =
        [EAST_1, EAST_2, "east-3", WEST_1, WEST_2, FAR_1].into_iter().partition(has_seat);
    Topology { proxy: proxies[0], replicas }
}

/// Restarts `node_names`, which empties their caches, and injects `fault` once all nodes are ready.
fn inject_fault(remote: &Remote, node_names: &[&str], fault: ProcessFault) -> Vec<PreloadedNode> {
    remote.wait_until_converged(WEST_1);
    let nodes =
        Vec::from_iter(node_names.iter().map(|name| PreloadedNode::replace_process(remote.cluster, name)));
    for node in &remote.cluster.description.nodes {
        wait_for_ready_count(remote.cluster, &node.name, 6);
    }
    nodes.iter().for_each(|node| node.set_process_fault(fault));
    nodes
}

fn wait_for_ready_count(cluster: &TestCluster, observer_name: &str, expected_count: usize) {
    wait_until("the observer has the expected number of ready nodes", || {
        let response = cluster.call_api(observer_name, "GET", "cluster", &Value::Null);
        let status: Value = serde_json::from_str(&response.text).unwrap();
        let nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.filter(|node| node["is_ready"] == true).count() == expected_count
    });
}

/// Returns a request to squash a change whose merge is fatal with [`ProcessFault::FatalMerges`].
fn create_large_change(remote: &Remote) -> Value {
    let text: String = (0..20_000).map(|index| format!("{index}\n")).collect();
    let base_oid = remote.create_commit(WEST_1, &build_file_commit(MAIN, None, &text));
    remote.create_commit(WEST_1, &build_file_commit(MAIN, Some(&base_oid), &format!("first\n{text}")));
    remote.update_refs(WEST_1, &[("refs/heads/work", None, Some(&base_oid))]).expect_status(200);
    let commit = build_file_commit("refs/heads/work", Some(&base_oid), &format!("{text}last\n"));
    json!({"target": MAIN, "source_oid": remote.create_commit(WEST_1, &commit), "method": "squash"})
}

/// Sends one fatal request through the node without a seat.
fn check_fatal_request(fault: ProcessFault) {
    let cluster = start_cluster(&[]);
    let remote = cluster.create_remote();
    let (Topology { proxy, replicas }, merge) = (read_topology(&remote), create_large_change(&remote));
    let mut nodes = inject_fault(&remote, &replicas, fault);
    let (response, expected_status) = match fault {
        ProcessFault::FatalMerges => (remote.call_api(proxy, "POST", "/merges", &merge), 504),
        _ => {
            let path = format!("/api/v1/repos/{}/files/file", remote.name);
            let authorization = format!("Bearer {}", remote.token);
            let headers = [("Authorization", &*authorization), ("Refquorum-Balancer-Retries", "1")];
            (cluster.send_request(proxy, "GET", &path, &headers, &[]).unwrap(), 502)
        }
    };
    // A request that had continued in the background would stop a further node in this time.
    std::thread::sleep(Duration::from_secs(1));
    let running_count =
        nodes.iter_mut().map(|node| node.process.has_exited()).filter(|has_exited| !has_exited).count();
    assert!(running_count >= 3, "running_count={running_count}, response={}", response.text);
    response.expect_status(expected_status);
    remote.wait_for_refs(proxy);
}

#[test]
fn fatal_landing_leaves_a_majority() {
    check_fatal_request(ProcessFault::FatalMerges);
}

#[test]
fn fatal_read_leaves_a_majority() {
    check_fatal_request(ProcessFault::FatalReads);
}

/// B872
#[test]
fn long_poll_continues_after_successive_restarts_of_two_replicas() {
    let cluster = start_cluster(&[]);
    let remote = cluster.create_remote();
    let Topology { proxy, replicas } = read_topology(&remote);
    let mut oid = remote.create_commit(WEST_1, &build_file_commit(MAIN, None, "base"));
    // The proxy may prefer either replica.
    for node_names in [[replicas[0], replicas[1]], [replicas[1], replicas[0]]] {
        let route = format!("/{MAIN}?wait_seconds=300&known_oid={oid}");
        std::thread::scope(|scope| {
            let poll = scope.spawn(|| remote.send_get(proxy, &route));
            for node_name in node_names {
                std::thread::sleep(Duration::from_millis(500));
                cluster.kill_nodes(&[node_name]);
                cluster.restart_nodes(&[node_name]);
                wait_for_ready_count(&cluster, proxy, 6);
            }
            oid = remote.create_commit(WEST_1, &build_file_commit(MAIN, Some(&oid), &oid));
            assert_eq!(poll.join().unwrap().expect_json(200)["oid"], oid);
        });
    }
}

#[test]
fn write_continues_after_replicas_that_cannot_open_connections() {
    let cluster = start_cluster(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let Topology { proxy, replicas } = read_topology(&remote);
    for replica in &replicas[..2] {
        // A node that has been running would have pooled connections.
        let node = PreloadedNode::spawn_process(&cluster, replica, 0);
        node.set_process_fault(ProcessFault::RefusedConnections);
        cluster.wait_until_ready(replica, TIMEOUT).unwrap();
        wait_for_ready_count(&cluster, proxy, 6);
        let oid = local.commit_file("file", replica);
        let name = format!("refs/heads/{replica}");
        local.run_git(&["push", &remote.get_url(proxy), &format!("main:{name}")]);
        remote.create_commit(proxy, &build_file_commit(&name, Some(&oid), "text"));
        drop(node);
        cluster.restart_nodes(&[replica]);
    }
}

/// B902
#[test]
fn cluster_feed_continues_after_a_reader_that_cannot_open_connections() {
    let cluster = start_cluster(&[]);
    let routes = cluster.call_api(WEST_1, "GET", "cluster/routes", &Value::Null).expect_json(200);
    let mut occupants = routes["groups"][0].as_array().unwrap().iter().map(|name| name.as_str().unwrap());
    let reader = occupants.find(|name| name.starts_with("east")).unwrap();
    // A node that has been running would have pooled connections.
    let node = PreloadedNode::spawn_process(&cluster, reader, 0);
    node.set_process_fault(ProcessFault::RefusedConnections);
    cluster.wait_until_ready(reader, TIMEOUT).unwrap();
    for name in [EAST_1, EAST_2, "east-3"].into_iter().filter(|name| *name != reader) {
        wait_for_ready_count(&cluster, name, 6);
        // No node passes its requests on until all links of the restarted one are reported.
        let deadline = std::time::Instant::now() + Duration::from_secs(3);
        while std::time::Instant::now() < deadline {
            cluster.call_api(name, "GET", "events", &Value::Null).expect_status(200);
        }
        // The reader's own log has this event, so it could fill the page without a majority.
        let page = cluster.call_api(name, "GET", "events", &Value::Null).expect_json(200);
        cluster.create_remote().wait_until_converged(WEST_1);
        let path = format!("events?cursor={}", page["next_cursor"].as_str().unwrap());
        assert_eq!(cluster.call_api(name, "GET", &path, &Value::Null).expect_json(200)["is_end"], true);
    }
}

#[test]
fn landing_continues_after_a_pause_of_its_replica() {
    // Each landing takes several round trips, so the pause begins during it.
    let cluster = start_cluster(&["--near-rtt=200ms", "--far-rtt=200ms"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let Topology { proxy, replicas } = read_topology(&remote);
    local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let claims = json!({"repository": remote.name, "land": [MAIN], "ttl_seconds": 3600});
    let token = cluster.call_api(WEST_1, "POST", "tokens", &claims).expect_json(201)["token"].take();
    let land_remote =
        Remote { token: token.as_str().unwrap().into(), name: remote.name.clone(), cluster: &cluster };
    for (index, replica) in replicas[..2].iter().cycle().take(4).enumerate() {
        let (path, is_push) = (format!("file-{index}"), index < 2);
        let oid = local.commit_file(&path, "text");
        local.run_git(&["push", &remote.get_url(WEST_1), "main:refs/heads/work"]);
        for name in replicas.iter().chain([&proxy]) {
            wait_for_ready_count(&cluster, name, 6);
        }
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(100));
                cluster.pause_node(replica).unwrap();
            });
            if is_push {
                let updates = [("refs/land/main", None, Some(&*oid))];
                assert_contains(
                    &land_remote.send_raw_push(proxy, "", &updates, &local.create_pack(&[])),
                    "ok refs/land/main",
                );
            } else {
                let response =
                    remote.call_api(proxy, "POST", "/merges", &json!({"target": MAIN, "source_oid": oid}));
                assert!(matches!(response.status, 200 | 201), "response={}", response.text);
            }
        });
        cluster.resume_node(replica).unwrap();
        assert_eq!(remote.read_ref(WEST_1, MAIN), Some(oid));
    }
}

#[test]
fn read_continues_after_replicas_whose_reads_stall() {
    let cluster = start_cluster(&[]);
    let remote = cluster.create_remote();
    let Topology { proxy, replicas } = read_topology(&remote);
    remote.create_commit(WEST_1, &build_file_commit(MAIN, None, "text"));
    let _nodes = inject_fault(&remote, &replicas[..2], ProcessFault::BlockedReads);
    assert_eq!(remote.send_get(proxy, "/files/file").expect_status(200).text, "text");
    let is_serving =
        |name: &&str| cluster.send_request(name, "GET", "/servingz", &[], &[]).unwrap().status == 200;
    assert!(!replicas[..2].iter().all(is_serving));
}

#[test]
fn relay_serves_a_renamed_repository_whose_groups_are_separated() {
    let cluster = TestCluster::start_private(&["--sites=east=5,west=4,far=2", "--set=group_count=64"]);
    let all_names = || cluster.description.nodes.iter().map(|node| &node.name);
    // The replicas of a new repository are those of its name.
    let mut remotes: Vec<(Vec<String>, Remote)> = Vec::new();
    let ((replicas, remote), (name_nodes, new_remote)) = loop {
        let remote = cluster.create_remote();
        let nodes = remote.send_get(EAST_1, "").expect_json(200)["replicas"].take();
        let nodes: Vec<String> = serde_json::from_value(nodes).unwrap();
        if let Some(other) =
            remotes.iter().find(|(others, _)| !others.iter().any(|name| nodes.contains(name)))
        {
            break (other, (nodes, remote));
        }
        assert!(remotes.len() < 500, "no two groups are disjoint");
        remotes.push((nodes, remote));
    };
    let relay = all_names().find(|name| !replicas.contains(name) && !name_nodes.contains(name)).unwrap();
    let oid = remote.create_commit(relay, &build_file_commit(MAIN, None, "text"));
    let rename_repository = |remote: &Remote, name: &str| {
        remote.call_api(relay, "POST", "/rename", &json!({"name": name})).expect_status(200);
    };
    rename_repository(&new_remote, "tests/unused");
    rename_repository(remote, &new_remote.name);
    cluster.set_partition(Partition::new(replicas, std::slice::from_ref(relay))).unwrap();
    for name in all_names() {
        assert_eq!(new_remote.wait_for_refs(name)[MAIN], oid);
    }
}
