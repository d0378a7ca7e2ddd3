//! Keep-alive connections that move between the reader threads and the workers.

use std::io::{Read, Write};

use serde_json::json;

use crate::harness::*;

/// The last request arrives in one segment and waits for a large replica to load, while its connection leaves the thread.
#[test]
fn serves_an_unloaded_repository_after_reads() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let names: Vec<_> = (0..400).map(|index| format!("refs/tags/{index}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(oid.as_str()))).collect();
    remote.update_refs(EAST_1, &updates).expect_status(200);
    remote.wait_until_converged(EAST_1);
    let format_request = |method: &str, path: &str, body: &str| {
        format!(
            "{method} /api/v1/repos/{path} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\
             Content-Length: {}\r\n\r\n{body}",
            remote.token,
            body.len()
        )
    };
    let other_read = format_request("GET", &cluster.create_remote().name, "");
    let body = json!({"updates": [{"name": "refs/heads/new", "old_oid": null, "new_oid": oid}]}).to_string();
    let write = format_request("POST", &format!("{}/ref-transactions", remote.name), &body);
    let pipelined_read = "GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n".to_owned()
        + &format_request("GET", &format!("{}/{MAIN}", remote.name), "");

    for (last_request, expected) in [(write, "updated_ref_count"), (pipelined_read, oid.as_str())] {
        cluster.kill_nodes(&[EAST_1]);
        cluster.restart_nodes(&[EAST_1]);
        let mut socket = cluster.connect_socket(EAST_1);
        let mut send_request = |request: &str| {
            socket.write_all(request.as_bytes()).unwrap();
            let (mut response, mut byte) = (String::new(), [0]);
            while !response.ends_with('}') || response.matches('{').count() > response.matches('}').count() {
                socket.read_exact(&mut byte).unwrap();
                response.push(byte[0].into());
            }
            response
        };
        for _ in 0..6 {
            assert_contains(&send_request(&other_read), "200 OK");
        }
        assert_contains(&send_request(&last_request), expected);
    }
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
