//! The audit lines of writes and administrative requests.

use std::io::{BufRead, BufReader};
use std::os::fd::AsRawFd;

use serde_json::{Value, json};

use crate::harness::*;
use crate::service_tokens::IssuedToken;

/// Returns the audit lines of all requests that have been answered, in the order of their timestamps.
pub fn read_audit_lines(cluster: &TestCluster) -> Vec<String> {
    let mut lines = Vec::new();
    for node in &cluster.description.nodes {
        let marker = cluster.call_api(&node.name, "GET", "cluster", &Value::Null);
        let (request_id, mut log) = (marker.headers["X-Request-Id"].to_str().unwrap(), String::new());
        wait_until("the last request is logged", || {
            log = std::fs::read_to_string(&node.log_file).unwrap();
            log.contains(request_id)
        });
        lines.extend(
            log[..log.rfind('\n').unwrap()].lines().filter(|line| is_audit_line(line)).map(String::from),
        );
    }
    lines.sort();
    lines
}

#[track_caller]
pub fn assert_fields(actual: &Value, expected: &Value) {
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(actual[name], *value, "name={name}, actual={actual}");
    }
}

/// One of the nodes of the site east has no replica, and proxies each request.
#[test]
fn logs_one_line_per_write_and_administrative_request() {
    let (cluster, local) =
        (TestCluster::start_private(&["--sites=east=3,west=2,far=1"]), GitRepository::create_empty());
    let (remote, subject) = (cluster.create_remote(), "agent \"42\"\u{2028}");
    let service = IssuedToken::issue_service_token(&cluster, "tests", &["read", "write", "issue_tokens"]);
    let request = json!({"repository": remote.name, "write": ["refs/heads/*"], "subject": subject});
    let token = service.issue_token(request.clone());
    let agent = token.open_remote(&remote.name);
    let mut expected = vec![
        json!({"method": "PUT", "token_kind": "admin", "outcome": "acknowledged", "status": 201}),
        json!({"token_id": service.fields["id"], "subject": "service", "target_token_id": token.fields["id"], "body": request}),
    ];
    for node_name in [EAST_1, EAST_2, "east-3"] {
        let name = &*format!("refs/heads/{node_name}");
        // Git sends a probe before a pack above its `http.postBuffer`.
        let oid = local.commit_file("large", generate_random_bytes(1 << 20));
        local.run_git(&["push", &agent.get_url(node_name), &format!("main:{name}")]);
        let new_oid = agent.create_commit(node_name, &build_file_commit(name, Some(&oid), "private content"));
        let updates = [(name, Some(&*new_oid), None), ("refs/notes/a", None, Some(&*oid))];
        agent.send_raw_push(node_name, "", &updates, &local.create_pack(&[]));
        let stale =
            agent.update_refs(node_name, &[(&format!("refs/heads/{}", agent.token), Some(&oid), None)]);
        agent.send_get(node_name, "/refs").expect_status(200);
        agent.call_api(node_name, "DELETE", "", &Value::Null).expect_status(403);
        remote.call_api(node_name, "PATCH", "", &json!({"read_only": false})).expect_status(200);
        remote.call_api(node_name, "PATCH", "", &json!({"password": "private content"})).expect_status(422);
        agent
            .call_api(node_name, "POST", "/commits", &json!({"changes": ["private content"]}))
            .expect_status(422);
        let path = format!("repos/{}?token={}", remote.name, remote.token.replace('.', "%2E"));
        cluster
            .call_api_with_token("private content", node_name, "DELETE", &path, &Value::Null)
            .expect_status(401);
        let error = "permission denied: the token cannot write refs/notes/a";
        expected.extend([
            json!({
                "path": format!("/{}.git/git-receive-pack", remote.name), "outcome": "acknowledged",
                "token_id": token.fields["id"], "issuer_id": service.fields["id"], "subject": subject,
                "updates": [{"name": name, "old_oid": null, "new_oid": oid}],
            }),
            json!({"status": 201, "updates": [{"name": name, "old_oid": oid, "new_oid": new_oid}]}),
            json!({"outcome": "partly_acknowledged", "update_count": 2, "updates": [
                {"name": name, "old_oid": new_oid, "new_oid": null},
                {"name": "refs/notes/a", "old_oid": null, "new_oid": oid, "error": error},
            ]}),
            json!({"outcome": "rejected", "status": 409, "request_id": stale.headers["X-Request-Id"].to_str().unwrap()}),
            json!({"method": "DELETE", "outcome": "rejected", "status": 403, "subject": subject}),
            json!({"method": "PATCH", "outcome": "acknowledged", "body": {"read_only": false}}),
            json!({"method": "PATCH", "status": 422, "body": null}),
            json!({"method": "POST", "status": 422, "error": "invalid JSON body"}),
            json!({"path": format!("/api/v1/repos/{}?token=[token]", remote.name), "status": 401, "token_id": null}),
        ]);
    }
    service.call_api("POST", "tokens/revoke", &json!({"token": agent.token})).expect_status(204);
    expected.push(json!({"target_token_id": token.fields["id"], "body": {"token": "[token]"}}));

    let macs =
        [&*remote.token, &agent.token, service.get_token()].map(|token| token.rsplit('.').next().unwrap());
    let mut entries = Vec::new();
    for line in read_audit_lines(&cluster) {
        let has_secret = macs.iter().chain(&["private content"]).any(|secret| line.contains(secret));
        assert!(line.is_ascii() && !has_secret, "line={line}");
        entries.push(serde_json::from_str::<Value>(&line).unwrap()["fields"].take());
    }
    entries.retain(|entry| entry["repository"] == remote.name || entry["path"] == "/api/v1/tokens/revoke");
    assert_eq!(entries.len(), expected.len(), "entries={entries:#?}");
    entries.iter().zip(&expected).for_each(|(actual, expected)| assert_fields(actual, expected));
}

#[test]
fn serves_while_nobody_reads_the_log_and_writes_the_lines_later() {
    let (cluster, (reader, writer)) = (TestCluster::start_private(&[]), std::io::pipe().unwrap());
    cluster.kill_nodes(&[EAST_1]);
    let mut command = create_command(&["node", "--config"]);
    // Each rejection then gives a diagnostic line too.
    command.arg(cluster.get_config_file(EAST_1)).env("RUST_LOG", "refquorum_server=debug");
    let _node = NodeProcess::spawn_node(command, format!("/dev/fd/{}", writer.as_raw_fd()).as_ref());
    drop(writer);
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();
    // Their lines exceed the 64 KiB of the pipe several times.
    let request_count = 500;
    for _ in 0..request_count {
        cluster.call_api(EAST_1, "GET", "cluster?marker=1", &Value::Null).expect_status(422);
    }
    cluster.create_remote().create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let counter = std::thread::spawn(move || {
        let lines = BufReader::new(reader).lines().map(Result::unwrap);
        lines.filter(|line| is_audit_line(line) && line.contains("marker=1")).take(request_count).count()
    });
    wait_until("all lines have been read", || counter.is_finished());
    assert_eq!(counter.join().unwrap(), request_count);
}
