//! The connection limit, and slow readers.

use std::io::{Read, Write};
use std::time::Duration;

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
fn keeps_the_connection_of_a_slow_but_steady_reader() {
    const FILE_SIZE: usize = 16 << 20;
    let cluster = TestCluster::start_private(&["--set=limits.slow_client_timeout=6s"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", generate_random_bytes(FILE_SIZE));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let body = format!("0032want {oid}\n00000009done\n");
    let mut socket = remote.send_raw_request(
        EAST_1,
        "POST",
        "git-upload-pack",
        &format!("Content-Length: {}", body.len()),
    );
    socket.write_all(body.as_bytes()).unwrap();
    // At 128 KiB/s, a third of a send buffer of 4 MiB takes longer than the timeout.
    let mut buffer = vec![0; 32 << 10];
    for _ in 0..48 {
        socket.read_exact(&mut buffer).unwrap();
        std::thread::sleep(Duration::from_millis(250));
    }
    let size = 48 * buffer.len() + socket.read_to_end(&mut buffer).unwrap();
    assert!(size > FILE_SIZE, "size={size}");
}
