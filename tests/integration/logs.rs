//! The log of a node identifies failed requests and contains no secret, and its failure ends nothing.

use std::path::Path;

use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn logs_request_ids_and_no_secret() {
    let cluster = TestCluster::start_private(&["--set=log_format=json"]);
    let (log_file, config_file) = (&cluster.get_node(EAST_1).log_file, cluster.get_config_file(EAST_1));
    cluster.kill_nodes(&[EAST_1]);
    let mut command = create_command(&["node", "--config"]);
    command.arg(&config_file).env("RUST_LOG", "trace");
    let _node = NodeProcess::spawn_node(command, log_file);
    cluster.wait_until_ready(EAST_1, TIMEOUT).unwrap();

    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let scoped_remote = remote.issue_token(&[MAIN], 3600);
    let token = &scoped_remote.token;
    local.commit_file("file", "1");
    local.run_git(&["push", &scoped_remote.get_url(EAST_1), "main"]);
    let git_output = local.run_failing_git(&["push", &scoped_remote.get_url(EAST_1), "main:other"]);
    let revoke_token = |body: Value| cluster.call_api(EAST_1, "POST", "tokens/revoke", &body);
    revoke_token(json!({"token": token})).expect_status(204);
    let failures = [
        scoped_remote.send_get(EAST_1, "/refs"),
        cluster.call_api_with_token(&format!("{token}x"), EAST_1, "GET", "cluster", &Value::Null),
        cluster.call_api(EAST_1, "GET", token, &Value::Null),
        revoke_token(json!({"token": format!("{token}x")})),
        revoke_token(json!({"id": token})),
    ];

    let log = cluster.read_log(EAST_1);
    let parse_line = |line| serde_json::from_str(line).unwrap_or_else(|error| panic!("{error} in {line}"));
    let entries: Vec<Value> = log[..log.rfind('\n').unwrap()].lines().map(parse_line).collect();
    for response in &failures {
        let request_id = response.headers["X-Request-Id"].to_str().unwrap();
        assert!(entries.iter().any(|entry| entry["fields"]["request_id"] == request_id), "{response:?}");
    }
    let config = refquorum_config::NodeConfig::load_file(&config_file).unwrap();
    let [token_keys, peer_key] = [config.token_key_file, config.peer_network.key_file]
        .map(|path| std::fs::read_to_string(path).unwrap());
    let token_keys: toml::Table = token_keys.parse().unwrap();
    let secrets = [
        token,
        &remote.token,
        token_keys["keys"][0]["secret"].as_str().unwrap(),
        peer_key.lines().nth(1).unwrap(),
    ];
    for text in failures.iter().map(|response| &response.text).chain([&log, &git_output]) {
        for line in text.lines() {
            assert!(!secrets.iter().any(|secret| line.contains(secret)), "{line}");
        }
    }
}

#[test]
fn serves_while_standard_error_is_not_writable() {
    let cluster = TestCluster::start_private(&[]);
    cluster.kill_nodes(&[EAST_1]);
    let mut command = create_command(&["node", "--config"]);
    command.arg(cluster.get_config_file(EAST_1));
    let mut node = NodeProcess::spawn_node(command, Path::new("/dev/full"));
    wait_until("the node is ready", || {
        assert!(!node.has_exited());
        cluster.send_request(EAST_1, "GET", "/readyz", &[], &[]).is_ok_and(|response| response.status == 200)
    });
    assert!(cluster.create_remote().wait_for_refs(EAST_1).is_empty());
}
