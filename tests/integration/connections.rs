//! The connection limit, and clients that are slow or gone.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use serde_json::json;

use crate::harness::*;

const MAX_CONNECTION_COUNT: usize = 16;

fn start_limited_cluster() -> TestCluster {
    TestCluster::start_private(&[&format!("--set=limits.max_connection_count={MAX_CONNECTION_COUNT}")])
}

#[test]
fn closes_idle_connections_to_admit_a_push() {
    let cluster = start_limited_cluster();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    let open_connection = |index: usize| {
        let mut socket = cluster.connect_socket(WEST_1);
        match index % 2 {
            0 => assert_contains(&exchange_request(&socket, &remote, "GET", "/refs", ""), "200 OK"),
            _ => socket.write_all(b"GET /healthz HTTP/1.1\r\nHo").unwrap(),
        }
        socket
    };
    let sockets: Vec<_> = (0..MAX_CONNECTION_COUNT).map(open_connection).collect();
    for mut socket in &sockets[..2] {
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    assert_eq!(remote.read_ref(EAST_1, MAIN), Some(oid));
}

#[test]
fn refuses_reads_but_not_pushes_while_all_connections_are_in_use() {
    let cluster = start_limited_cluster();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    let pack = local.create_pack(&[&oid]);
    let start_upload =
        |index| remote.start_upload(WEST_1, &build_creation(&format!("refs/heads/{index}"), &oid, &pack));
    let uploads: Vec<_> = (0..MAX_CONNECTION_COUNT).map(start_upload).collect();
    let response = remote.send_get(WEST_1, "/refs").expect_status(503);
    assert!(response.headers.contains_key("Retry-After"), "{response:?}");
    assert_contains(&response.text, "limit of 16 connections");
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    for mut upload in uploads {
        assert_contains(&upload.finish_upload(), "ok refs/heads/");
    }
    assert_eq!(remote.wait_for_refs(WEST_1).len(), MAX_CONNECTION_COUNT + 1);
}

#[test]
fn drops_requests_of_departed_clients_and_serves_slow_and_half_closed_ones() {
    let cluster = TestCluster::start_private(&["--set=limits.slow_client_timeout=2s"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let content = generate_random_bytes(8 << 20);
    let oid = local.commit_file("file", &content);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    let send_request = |node_name, method: &str, suffix: &str, body: &str| {
        let mut socket = cluster.connect_socket(node_name);
        let (name, token, length) = (&remote.name, &remote.token, body.len());
        let request = format!(
            "{method} /api/v1/repos/{name}{suffix} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\
             Authorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        socket.write_all(request.as_bytes()).unwrap();
        socket
    };
    let finish_request = |socket: &TcpStream| socket.shutdown(Shutdown::Write).unwrap();

    let long_poll = send_request(EAST_1, "GET", &format!("/{MAIN}?wait_seconds=300&known_oid={oid}"), "");
    cluster.pause_node(WEST_1).unwrap();
    let body = json!({"updates": [{"name": "refs/heads/late", "old_oid": null, "new_oid": oid}]}).to_string();
    let write = send_request(WEST_1, "POST", "/ref-transactions", &body);
    [&long_poll, &write].into_iter().for_each(finish_request);

    // The socket's buffer stays over half full for longer than the timeout.
    let (mut download, mut response) = (send_request(EAST_1, "GET", "/files/file", ""), Vec::new());
    for _ in 0..32 {
        (&download).take(24 << 10).read_to_end(&mut response).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    download.read_to_end(&mut response).unwrap();
    assert!(response.ends_with(&content), "received {} bytes", response.len());

    cluster.resume_node(WEST_1).unwrap();
    for socket in [long_poll, write] {
        assert_contains(&std::io::read_to_string(socket).unwrap(), "the client closed its connection");
    }
    remote.assert_refs(&[(MAIN, &oid)]);
    let read = send_request(EAST_1, "GET", &format!("/{MAIN}"), "");
    finish_request(&read);
    assert_contains(&std::io::read_to_string(read).unwrap(), &oid);
}
