//! A write on a keep-alive connection that has moved to a reader thread.

use std::io::{Read, Write};

use serde_json::json;

use crate::harness::*;

/// The write arrives in one segment and waits for a large replica to load, while its connection leaves the thread.
#[test]
fn serves_a_write_to_an_unloaded_repository_after_reads() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let names: Vec<_> = (0..400).map(|index| format!("refs/tags/{index}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(oid.as_str()))).collect();
    remote.update_refs(EAST_1, &updates).expect_status(200);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[EAST_1]);
    cluster.restart_nodes(&[EAST_1]);

    let mut socket = cluster.connect_socket(EAST_1);
    let mut send_request = |method: &str, path: &str, body: &str| {
        let request = format!(
            "{method} /api/v1/repos/{path} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\
             Content-Length: {}\r\n\r\n{body}",
            remote.token,
            body.len()
        );
        socket.write_all(request.as_bytes()).unwrap();
        let (mut response, mut byte) = (String::new(), [0]);
        while !response.ends_with('}') {
            socket.read_exact(&mut byte).unwrap();
            response.push(byte[0].into());
        }
        response
    };
    let other_name = cluster.create_remote().name.clone();
    for _ in 0..6 {
        assert_contains(&send_request("GET", &other_name, ""), "200 OK");
    }
    let body = json!({"updates": [{"name": "refs/heads/new", "old_oid": null, "new_oid": oid}]}).to_string();
    assert_contains(&send_request("POST", &format!("{}/ref-transactions", remote.name), &body), "200 OK");
}
