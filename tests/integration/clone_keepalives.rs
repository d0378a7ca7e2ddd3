//! A depth-1 clone gets keepalives while it waits.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;

use crate::harness::*;

/// The queue starts 16 of these clones per second, so the last one waits for over 15 s.
const STALLED_CLONE_COUNT: usize = 260;

fn start_cluster() -> TestCluster {
    TestCluster::start_private(&["--set=limits.memory_budget=8GiB", "--set=worker_threads=2"])
}

/// Fills the queue with the clones of `remote`, and adds one of `last_remote`. Returns the sockets of the former, and that of
/// the latter once its response has started.
fn start_queued_clone(remote: &Remote, last_remote: &Remote) -> (Vec<TcpStream>, TcpStream) {
    let local = GitRepository::create_empty();
    let oid = local.commit_file("file", generate_random_bytes(8 << 20));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let body = format!("004awant {oid} side-band-64k ofs-delta\n000ddeepen 1\n00000009done\n");
    let start_clone = |remote: &Remote| {
        let headers = format!("Content-Length: {}", body.len());
        let mut socket = remote.send_raw_request(EAST_1, "POST", "git-upload-pack", &headers);
        socket.write_all(body.as_bytes()).unwrap();
        socket
    };
    let stalled_sockets = (0..STALLED_CLONE_COUNT).map(|_| start_clone(remote)).collect();
    let (mut socket, mut status_line) = (start_clone(last_remote), [0; 12]);
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    socket.read_exact(&mut status_line).expect("the response starts within 10 s");
    assert_eq!(&status_line, b"HTTP/1.1 200");
    (stalled_sockets, socket)
}

#[test]
fn starts_the_response_of_a_clone_that_waits_in_the_queue() {
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    start_queued_clone(&remote, &remote);
}

/// B914
#[test]
fn sends_no_pack_to_a_token_that_is_revoked_in_the_queue() {
    let cluster = start_cluster();
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&[], 3600);
    let (stalled_sockets, mut socket) = start_queued_clone(&remote, &agent);
    cluster.call_api(EAST_2, "POST", "tokens/revoke", &json!({"token": agent.token})).expect_status(204);
    drop(stalled_sockets);
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n0\r\n\r\n") {
        let mut buffer = [0; 4096];
        let byte_count = socket.read(&mut buffer).unwrap();
        response.extend_from_slice(&buffer[..byte_count]);
        assert!(byte_count > 0 && response.len() < 4096, "byte_count={byte_count}, size={}", response.len());
    }
    assert_contains(&String::from_utf8_lossy(&response), "revoked");
}
