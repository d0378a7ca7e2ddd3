//! The connection limit, and keep-alive connections that move between threads.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::harness::*;

const MAX_CONNECTION_COUNT: usize = 16;

fn start_limited_cluster() -> TestCluster {
    TestCluster::start_private(&[&format!("--set=limits.max_connection_count={MAX_CONNECTION_COUNT}")])
}

/// Calls the JSON API on a keep-alive connection, and returns the response with its headers.
fn exchange_request(
    mut socket: &TcpStream,
    remote: &Remote,
    method: &str,
    suffix: &str,
    body: &str,
) -> String {
    let request = format!(
        "{method} /api/v1/repos/{}{suffix} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{body}",
        remote.name,
        remote.token,
        body.len()
    );
    socket.write_all(request.as_bytes()).unwrap();
    let (mut reader, mut response) = (BufReader::new(socket), String::new());
    while !response.ends_with("\r\n\r\n") {
        assert_ne!(reader.read_line(&mut response).unwrap(), 0, "closed after {response:?}");
    }
    let length = response.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    reader.take(length.parse().unwrap()).read_to_string(&mut response).unwrap();
    response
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
fn serves_runs_of_reads_between_writes_on_one_connection() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oids = [local.commit_file("file", "1"), local.commit_file("file", "2")];
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let socket = cluster.connect_socket(WEST_1);
    for round in 0..8 {
        let (old_oid, new_oid) = (&oids[(round + 1) % 2], &oids[round % 2]);
        let body = json!({"updates": [{"name": MAIN, "old_oid": old_oid, "new_oid": new_oid}]}).to_string();
        assert_contains(&exchange_request(&socket, &remote, "POST", "/ref-transactions", &body), "200 OK");
        for _ in 0..round {
            assert_contains(&exchange_request(&socket, &remote, "GET", &format!("/{MAIN}"), ""), new_oid);
        }
    }
}
