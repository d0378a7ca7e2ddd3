//! The connection limit.

use std::io::{Read, Write};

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
