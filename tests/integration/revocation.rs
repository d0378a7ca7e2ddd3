//! The end of a token's access, for requests that began earlier and on nodes that were absent.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::*;

const SMALL_CLUSTER: &[&str] = &["--set", "group_count=8"];

/// Pushes two commits to `main`, and returns them in order.
fn push_commits(remote: &Remote) -> [String; 2] {
    let local = GitRepository::create_empty();
    let oids = ["1", "2"].map(|content| local.commit_file("file", content));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    oids
}

fn revoke_token(cluster: &TestCluster, token: &str) -> Response {
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": token}))
}

/// Returns the body of a push that moves `main` between two stored commits.
fn build_push(old_oid: &str, new_oid: &str) -> Vec<u8> {
    let command = format!("{old_oid} {new_oid} {MAIN}\0report-status");
    let pack = GitRepository::create_empty().create_pack(&[]);
    [format!("{:04x}{command}0000", command.len() + 4).as_bytes(), &pack].concat()
}

/// Returns once the node has authenticated the headers and waits for a body of `length` bytes.
fn send_headers(remote: &Remote, service: &str, length: usize) -> TcpStream {
    let headers = format!("Expect: 100-continue\r\nContent-Length: {length}");
    let socket = remote.send_raw_request(WEST_1, "POST", service, &headers);
    let mut status = [0; 12];
    socket.peek(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 100");
    socket
}

fn finish_request(mut socket: TcpStream, body: &[u8]) -> String {
    socket.write_all(body).unwrap();
    let mut response = Vec::new();
    std::io::copy(&mut socket, &mut response).unwrap();
    String::from_utf8_lossy(&response).into()
}

#[test]
fn refuses_commands_that_follow_the_revocation_or_expiry() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let [first_oid, second_oid] = push_commits(&remote);
    let (push, fetch) =
        (build_push(&second_oid, &first_oid), format!("0032want {second_oid}\n00000009done\n"));
    for (ttl_seconds, expected) in [(3600, "revoked"), (5, "expired")] {
        let agent = remote.issue_token(&[MAIN], ttl_seconds);
        let push_socket = send_headers(&agent, "git-receive-pack", push.len());
        let fetch_socket = send_headers(&agent, "git-upload-pack", fetch.len());
        match expected {
            "revoked" => drop(revoke_token(&cluster, &agent.token).expect_status(204)),
            _ => wait_until("the token expires", || agent.send_get(WEST_1, "").status == 401),
        }
        assert_contains(&finish_request(push_socket, &push), expected);
        assert_contains(&finish_request(fetch_socket, fetch.as_bytes()), expected);
    }
    remote.assert_refs(&[(MAIN, &second_oid)]);
}

/// The jump is a suspension of all nodes, so no peer reveals it.
#[test]
fn refuses_commands_whose_token_has_expired_during_a_suspension() {
    let cluster = TestCluster::start_private(&[]);
    let nodes = NODES.map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    cluster.wait_until_settled(WEST_1);
    let remote = cluster.create_remote();
    let [first_oid, second_oid] = push_commits(&remote);
    let (push, fetch) =
        (build_push(&second_oid, &first_oid), format!("0032want {second_oid}\n00000009done\n"));
    for (offset_hours, service, body) in
        [(2, "git-receive-pack", &push[..]), (4, "git-upload-pack", fetch.as_bytes())]
    {
        let socket = send_headers(&remote.issue_token(&[MAIN], 3600), service, body.len());
        nodes.iter().for_each(|node| node.set_clock_offset(offset_hours * 3600));
        assert_contains(&finish_request(socket, body), "expired");
    }
    remote.assert_refs(&[(MAIN, &second_oid)]);

    let agent = remote.issue_token(&[], 3600);
    std::thread::scope(|scope| {
        let poll = scope
            .spawn(|| agent.send_get(WEST_1, &format!("/{MAIN}?wait_seconds=60&known_oid={second_oid}")));
        std::thread::sleep(Duration::from_millis(500));
        nodes.iter().for_each(|node| node.set_clock_offset(6 * 3600));
        remote.update_refs(EAST_1, &[(MAIN, Some(&second_oid), Some(&first_oid))]).expect_status(200);
        assert_contains(&poll.join().unwrap().text, "expired");
    });
}

#[test]
fn finishes_an_upload_whose_commands_precede_the_expiry() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let [first_oid, second_oid] = push_commits(&remote);
    let (push, agent) = (build_push(&second_oid, &first_oid), remote.issue_token(&[MAIN], 5));
    let mut upload = agent.start_upload(WEST_1, &push);
    wait_until("the token expires", || agent.send_get(WEST_1, "").status == 401);
    assert_contains(&upload.finish_upload(), "ok refs/heads/main");
}

#[test]
fn long_poll_reveals_no_value_after_the_revocation() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let ([first_oid, second_oid], agent) = (push_commits(&remote), remote.issue_token(&[], 3600));
    std::thread::scope(|scope| {
        let poll = scope
            .spawn(|| agent.send_get(WEST_1, &format!("/{MAIN}?wait_seconds=60&known_oid={second_oid}")));
        std::thread::sleep(Duration::from_millis(500));
        revoke_token(&cluster, &agent.token).expect_status(204);
        remote.update_refs(EAST_1, &[(MAIN, Some(&second_oid), Some(&first_oid))]).expect_status(200);
        poll.join().unwrap().expect_status(401);
    });
}

#[test]
fn returning_node_serves_nothing_to_a_token_that_was_revoked_in_its_absence() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let [first_oid, second_oid] = push_commits(&remote);
    let push = build_push(&second_oid, &first_oid);
    let key_file =
        refquorum_config::NodeConfig::load_file(&cluster.get_config_file(EAST_1)).unwrap().token_key_file;
    for (node_name, is_paused) in [(WEST_1, true), (FAR_1, true), (WEST_2, false), (FAR_1, false)] {
        let agent = remote.issue_token(&[MAIN], 3600);
        let admin_token = expect_success(create_command(&["keys", "admin-token", "--file"]).arg(&key_file));
        // The node then holds a ballot, and could propose the push without asking any peer.
        agent.read_push_advertisement(node_name);
        if is_paused { cluster.pause_node(node_name) } else { cluster.partition_nodes(&[node_name]) }
            .unwrap();
        revoke_token(&cluster, &agent.token).expect_status(204);
        let length_header = format!("Content-Length: {}", push.len());
        let mut push_socket = agent.send_raw_request(node_name, "POST", "git-receive-pack", &length_header);
        push_socket.write_all(&push).unwrap();
        revoke_token(&cluster, &admin_token).expect_status(204);
        let read_socket =
            agent.send_raw_request(node_name, "GET", "info/refs?service=git-upload-pack", "Accept: */*");
        std::thread::scope(|scope| {
            let creation = scope.spawn(|| {
                cluster.call_api_with_token(
                    &admin_token,
                    node_name,
                    "PUT",
                    "repos/late/creation",
                    &Value::Null,
                )
            });
            std::thread::sleep(Duration::from_millis(100));
            if is_paused { cluster.resume_node(node_name) } else { cluster.heal_partition() }.unwrap();
            let status = creation.join().unwrap().status;
            assert!([401, 503].contains(&status), "node_name={node_name}, status={status}");
        });
        for socket in [push_socket, read_socket] {
            let response = finish_request(socket, b"");
            assert!(
                response.contains("revoked") || response.contains("no quorum"),
                "{node_name}: {response}"
            );
        }
        assert_eq!(remote.wait_for_refs(node_name)[MAIN], second_oid);
    }
    cluster.open_remote("late/creation").send_get(EAST_1, "").expect_status(404);
}

#[test]
fn revocation_has_an_unknown_outcome_until_a_majority_of_every_group_has_it() {
    let cluster = TestCluster::start_private(&["--sites", "east=4,west=4,far=1", "--set", "group_count=32"]);
    let remote = cluster.create_remote();
    let nodes = cluster.read_description().unwrap().nodes;
    // Some of these partitions leave group 0 its majority, and none leaves one to every group.
    for absent_nodes in [
        ["east-2", "east-3", "west-1", "west-2"],
        ["east-3", "east-4", "west-3", "west-4"],
        ["east-2", "east-4", "west-1", "west-3"],
    ] {
        wait_until("the repository is readable", || remote.try_get(EAST_1, "").is_some());
        let agent = remote.issue_token(&[], 3600);
        cluster.partition_nodes(&absent_nodes).unwrap();
        let response = revoke_token(&cluster, &agent.token);
        cluster.heal_partition().unwrap();
        if response.status != 503 {
            assert_contains(&response.expect_status(504).text, "majority of placement group");
            for node in &nodes {
                wait_until("the revocation spreads", || agent.send_get(&node.name, "").status == 401);
            }
            return wait_until("a repetition succeeds", || {
                revoke_token(&cluster, &agent.token).status == 204
            });
        }
    }
    panic!("group 0 had no majority in any partition");
}

#[test]
fn command_section_has_a_total_deadline() {
    let cluster = TestCluster::start_private(&[SMALL_CLUSTER, &["--set=limits.command_timeout=1s"]].concat());
    let remote = cluster.create_remote();
    let [first_oid, second_oid] = push_commits(&remote);
    let mut upload = remote.start_upload(WEST_1, &build_push(&second_oid, &first_oid));
    for service in ["git-receive-pack", "git-upload-pack"] {
        assert_contains(&finish_request(send_headers(&remote, service, 200), b"00"), "command_timeout=1s");
    }
    assert_contains(&upload.finish_upload(), "ok refs/heads/main");
}

#[test]
fn revocation_by_id_lasts_whatever_its_expiry_says() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let issue_token =
        || cluster.call_api(EAST_1, "POST", "tokens", &json!({"repository": remote.name})).expect_json(201);
    let [first, second, third] = [(); 3].map(|()| issue_token());
    for request in [
        json!({"id": first["id"], "expires_at": 0}),
        json!({"revocations": [{"id": second["id"], "expires_at": 0}]}),
        json!({"token": third["token"]}),
    ] {
        cluster.call_api(EAST_1, "POST", "tokens/revoke", &request).expect_status(204);
    }
    for issued in [first, second] {
        let (token, path) = (issued["token"].as_str().unwrap(), format!("repos/{}/refs", remote.name));
        cluster.call_api_with_token(token, WEST_1, "GET", &path, &Value::Null).expect_status(401);
    }
}

#[test]
fn revocation_of_an_admin_token_ends_the_tokens_that_descend_from_it() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let (other_remote, admin_token) = (remote.issue_token(&[], 3600), cluster.sign_admin_token());
    let issue_token = |issuer: &str, path, request: Value| {
        let issued = cluster.call_api_with_token(issuer, EAST_1, "POST", path, &request).expect_json(201);
        issued["token"].as_str().unwrap().to_owned()
    };
    let max_ttl_seconds = 10 * 366 * 86_400;
    let request =
        json!({"owners": ["*"], "operations": ["read", "issue_tokens"], "ttl_seconds": max_ttl_seconds});
    let service_token = issue_token(&admin_token, "tokens/service", request);
    let [child_token, grandchild_token] = [&admin_token, &service_token]
        .map(|issuer| issue_token(issuer, "tokens", json!({"repository": remote.name})));
    let assert_statuses = |expected| {
        for (token, node_name) in
            [(&service_token, EAST_2), (&child_token, WEST_1), (&grandchild_token, FAR_1)]
        {
            let path = format!("repos/{}/refs", remote.name);
            cluster.call_api_with_token(token, node_name, "GET", &path, &Value::Null).expect_status(expected);
        }
    };
    assert_statuses(200);
    let min_end_time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + max_ttl_seconds;
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": admin_token})).expect_status(204);
    assert_statuses(401);
    other_remote.send_get(WEST_1, "/refs").expect_status(200);
    let listing = cluster.call_api(EAST_1, "GET", "tokens/revocations", &Value::Null).expect_json(200);
    assert!(listing["revocations"][0]["expires_at"].as_u64() > Some(min_end_time), "{listing}");
}
