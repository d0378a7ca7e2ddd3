//! The log of a node identifies failed, slow and administrative requests, and contains no secret.

use std::io::{Read, Write};
use std::time::Duration;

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

fn wait_for_entry(cluster: &TestCluster, message: &str, request_id: &str) -> Value {
    let mut entry = None;
    wait_until(&format!("{request_id} is logged"), || {
        let log = cluster.read_log(EAST_1);
        let entries = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        entry = entries
            .map(|mut entry| entry["fields"].take())
            .find(|fields| fields["message"] == message && fields["request_id"] == request_id);
        entry.is_some()
    });
    entry.unwrap()
}

fn read_sample(cluster: &TestCluster, selector: &str) -> Option<f64> {
    let metrics = cluster.send_request(EAST_1, "GET", "/metrics", &[], &[]).unwrap().text;
    metrics.lines().find_map(|line| line.strip_prefix(selector)?.trim().parse().ok())
}

fn parse_phase(entry: &Value, phase: &str) -> u64 {
    let mut phases = entry["phases"].as_str().unwrap().split(' ');
    let time = phases.find_map(|text| text.strip_prefix(phase)?.strip_prefix('=')?.strip_suffix("ms"));
    time.unwrap_or_else(|| panic!("no {phase} in {entry}")).parse().unwrap()
}

#[test]
fn reports_administrative_actions_slow_requests_and_lagging_peers() {
    let cluster = TestCluster::start_private(&["--set=log_format=json", "--set=slow_request_threshold=20ms"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let token = cluster
        .run_admin("token issue-service --owner tests --operations read,write,issue_tokens --subject ci");
    let (authorization, request_id) = (format!("Bearer {token}"), "trace \"1\"");
    let headers = [("Authorization", &*authorization), ("X-Request-Id", request_id)];
    let body = json!({"repository": remote.name}).to_string();
    let response = cluster.send_request(EAST_1, "POST", "/api/v1/tokens", &headers, body.as_bytes()).unwrap();
    assert_eq!(response.headers["X-Request-Id"], request_id);
    let (issued, entry) =
        (response.expect_json(201), wait_for_entry(&cluster, "administrative action", request_id));
    let actual = ["repository", "subject", "target_token_id"].map(|field| entry[field].clone());
    assert_eq!(actual, [json!(remote.name), json!("ci"), issued["id"].clone()]);

    // The commit of a push runs while its response body is sent. Here, it needs the far replica.
    local.commit_file("file", generate_random_bytes(24 << 20));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    local.commit_file("other", "1");
    local.run_git(&[
        "-c",
        "http.extraHeader=X-Request-Id: push",
        "push",
        &remote.get_url(EAST_1),
        "main",
        "main:b",
    ]);

    let mut socket =
        std::net::TcpStream::connect(cluster.get_node(EAST_1).url.trim_start_matches("http://")).unwrap();
    let head =
        format!("Authorization: {authorization}\r\nX-Request-Id: file\r\nHost: a\r\nConnection: close");
    write!(socket, "GET /api/v1/repos/{}/files/file HTTP/1.1\r\n{head}\r\n\r\n", remote.name).unwrap();
    let duration_metric = "refquorum_http_request_duration_seconds_sum{route=\"api\"}";
    socket.read_exact(&mut [0]).unwrap();
    let earlier_duration = read_sample(&cluster, duration_metric).unwrap();
    std::thread::sleep(Duration::from_millis(1100));
    assert!(socket.read_to_end(&mut Vec::new()).unwrap() > 24 << 20);
    let file_entry = wait_for_entry(&cluster, "slow request", "file");
    assert!(
        parse_phase(&file_entry, "response") >= 1000 && file_entry["repository"] == remote.name,
        "{file_entry}"
    );
    assert_eq!(file_entry["token_id"], entry["token_id"]);
    assert!(read_sample(&cluster, duration_metric).unwrap() >= earlier_duration + 1.0);
    let log = cluster.read_log(EAST_1);
    let push_line = log.lines().find(|line| line.contains(r#""request_id":"push""#) && line.contains("POST"));
    assert_contains(push_line.unwrap(), "commit=");

    let read_peer_sample =
        |name, peer| read_sample(&cluster, &format!("refquorum_peer_{name}{{peer=\"{peer}\"}}"));
    wait_until("the metrics show the peers' states", || {
        read_peer_sample("responsive", WEST_1) == Some(0.0)
            && read_peer_sample("round_trip_seconds", FAR_1) >= Some(0.025)
            && read_peer_sample("lag_seconds", WEST_1).unwrap()
                > read_peer_sample("lag_seconds", FAR_1).unwrap() + 1.0
    });
}
