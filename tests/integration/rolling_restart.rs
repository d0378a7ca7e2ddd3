//! A node that gets SIGTERM finishes the requests of its peers.

use std::io::{BufRead, BufReader, Read, Write};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use serde_json::Value;

use crate::harness::*;

const EIGHT_NODES: [&str; 2] = ["--sites", "east=3,west=3,far=2"];
const EAST_NODES: [&str; 3] = [EAST_1, EAST_2, "east-3"];

fn send_sigterm(cluster: &TestCluster, node_name: &str) {
    send_signal(cluster.read_description().unwrap().get_node(node_name).unwrap().pid.unwrap(), "TERM");
}

#[test]
fn delivers_a_proxied_response_after_sigterm() {
    let cluster = TestCluster::start_private(&EIGHT_NODES);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let content = generate_random_bytes(12 << 20);
    local.commit_file("file", &content);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    let replicas = remote.send_get(EAST_1, "").expect_json(200)["replicas"].take();
    let (replica_names, proxy_names): (Vec<_>, Vec<_>) =
        EAST_NODES.into_iter().partition(|name| replicas.as_array().unwrap().contains(&Value::from(*name)));

    let mut socket = cluster.connect_socket(proxy_names[0]);
    let headers = format!("Host: test\r\nAuthorization: Bearer {}", remote.token);
    write!(socket, "GET /api/v1/repos/{}/files/file HTTP/1.1\r\n{headers}\r\n\r\n", remote.name).unwrap();
    let mut reader = BufReader::new(socket);
    while reader.read_line(&mut String::new()).unwrap() > 2 {}
    replica_names.iter().for_each(|name| send_sigterm(&cluster, name));
    let mut actual = vec![0; content.len()];
    for chunk in actual.chunks_mut(128 << 10) {
        reader.read_exact(chunk).unwrap();
        // A slow client keeps the end of the response in the buffers of the replica.
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(actual == content);
    replica_names.iter().for_each(|name| cluster.wait_until_stopped(name));
}

#[test]
fn creates_repositories_without_an_unknown_outcome_while_peers_restart() {
    let cluster = TestCluster::start_private(&EIGHT_NODES);
    let (is_finished, creation_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let create_repositories = || {
        while !is_finished.load(Ordering::Relaxed) {
            let path = format!("repos/tests/created-{}", creation_count.fetch_add(1, Ordering::Relaxed));
            let response = cluster.call_api(EAST_1, "PUT", &path, &Value::Null);
            // A loaded machine may refuse a request, or exceed the timeout of its majority.
            let is_timeout = response.status == 504 && response.text.contains("no majority confirmed");
            assert!(response.status == 201 || response.is_refused() || is_timeout, "{}", response.text);
        }
    };
    std::thread::scope(|scope| {
        (0..12).for_each(|_| _ = scope.spawn(create_repositories));
        let restarts = scope.spawn(|| {
            for node_name in EAST_NODES[1..].repeat(4) {
                send_sigterm(&cluster, node_name);
                cluster.wait_until_stopped(node_name);
                cluster.restart_nodes(&[node_name]);
                let min_count = creation_count.load(Ordering::Relaxed) + 100;
                wait_until("the clients have continued", || {
                    creation_count.load(Ordering::Relaxed) >= min_count
                });
            }
        });
        let result = restarts.join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}
