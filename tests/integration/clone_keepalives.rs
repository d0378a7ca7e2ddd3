//! A depth-1 clone gets keepalives while it waits.

use std::io::{Read, Write};
use std::time::Duration;

use crate::harness::*;

/// The queue starts 16 of these clones per second, so the last one waits for over 15 s.
const STALLED_CLONE_COUNT: usize = 260;

#[test]
fn starts_the_response_of_a_clone_that_waits_in_the_queue() {
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=8GiB", "--set=worker_threads=2"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", generate_random_bytes(8 << 20));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let body = format!("004awant {oid} side-band-64k ofs-delta\n000ddeepen 1\n00000009done\n");
    let start_clone = |_| {
        let headers = format!("Content-Length: {}", body.len());
        let mut socket = remote.send_raw_request(EAST_1, "POST", "git-upload-pack", &headers);
        socket.write_all(body.as_bytes()).unwrap();
        socket
    };
    let _stalled_sockets: Vec<_> = (0..STALLED_CLONE_COUNT).map(start_clone).collect();
    let (mut socket, mut status_line) = (start_clone(0), [0; 12]);
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    socket.read_exact(&mut status_line).expect("the response starts within 10 s");
    assert_eq!(&status_line, b"HTTP/1.1 200");
}
