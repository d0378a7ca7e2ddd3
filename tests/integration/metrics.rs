//! The duration of a response.

use std::io::{Read, Write};

use crate::disks::read_counter;
use crate::harness::*;

#[test]
fn measures_a_response_until_the_end_of_its_body() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    // The pack exceeds the buffers of the socket.
    let oid = local.commit_file("file", generate_random_bytes(32 << 20));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let count_responses =
        || read_counter(&cluster, EAST_1, "http_response_duration_seconds_count{route=\"upload_pack\"}");
    let body = format!("0032want {oid}\n00000009done\n");
    let headers = format!("Content-Length: {}", body.len());
    let mut socket = remote.send_raw_request(EAST_1, "POST", "git-upload-pack", &headers);
    socket.write_all(body.as_bytes()).unwrap();
    socket.read_exact(&mut [0; 4096]).unwrap();
    assert_eq!(count_responses(), 0);
    assert!(std::io::copy(&mut socket, &mut std::io::sink()).unwrap() > 31 << 20);
    wait_until("the response is measured", || count_responses() == 1);
}
