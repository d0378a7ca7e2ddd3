//! Signals, HTTPS and timeouts of one node.

use std::io::Read;
use std::path::Path;

use serde_json::Value;

use crate::harness::*;

#[test]
fn rotates_token_keys_on_sighup() {
    let cluster = TestCluster::start_private(&[]);
    let mut remote = cluster.create_remote();
    let config = refquorum_config::NodeConfig::load_file(&cluster.get_config_file(EAST_1)).unwrap();
    let old_keys = refquorum_config::TokenKeys::load_file(&config.token_key_file).unwrap();
    let run_keys = |arguments: &[&str]| {
        expect_success(create_command(&["keys"]).args(arguments).arg("--file").arg(&config.token_key_file))
    };
    run_keys(&["promote-token-key", &run_keys(&["add-token-key"])]);
    run_keys(&["remove-token-key", &old_keys.get_signing_key().id]);
    remote.send_get(EAST_1, "").expect_status(200);
    send_signal(cluster.get_node(EAST_1).pid.unwrap(), "HUP");
    wait_until("the old token is invalid", || remote.send_get(EAST_1, "").status == 401);
    remote.token = run_keys(&["admin-token"]);
    remote.send_get(EAST_1, "").expect_status(200);

    std::fs::write(&config.token_key_file, "damaged").unwrap();
    send_signal(cluster.get_node(EAST_1).pid.unwrap(), "HUP");

    wait_until("the node logs the error", || {
        cluster.read_log(EAST_1).contains("cannot reload the token keys")
    });
    remote.send_get(EAST_1, "").expect_status(200);
}

#[test]
fn finishes_requests_in_progress_after_sigterm() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    let mut upload = remote.start_upload(WEST_1, &build_creation(MAIN, &oid, &local.create_pack(&[&oid])));
    send_signal(cluster.get_node(WEST_1).pid.unwrap(), "TERM");
    let check_readiness = || cluster.send_request(WEST_1, "GET", "/readyz", &[], &[]);
    wait_until("the node is not ready", || check_readiness().is_ok_and(|response| response.status == 503));
    assert!(remote.call_api(WEST_1, "DELETE", "", &Value::Null).is_refused());
    assert_contains(&upload.finish_upload(), "ok refs/heads/main");
    wait_until("the node has exited", || check_readiness().is_err());
    assert_eq!(remote.read_ref(EAST_1, MAIN), Some(oid));
}

#[test]
fn closes_slow_clients_and_sends_headers_before_the_outcome() {
    let cluster = TestCluster::start_private(&["--set=limits.slow_client_timeout=2s"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    let body = build_creation(MAIN, &oid, &local.create_pack(&[&oid]));
    let mut idle_connection = cluster.connect_socket(EAST_1);
    assert_contains(&remote.start_upload(EAST_1, &body).read_response(), "slow_client_timeout");
    assert_eq!(idle_connection.read(&mut [0]).unwrap(), 0);
    remote.assert_refs(&[]);

    // The push cannot end until the peers resume, which they do only after the headers have arrived.
    let paused_nodes = [WEST_1, WEST_2, FAR_1];
    paused_nodes.iter().for_each(|name| cluster.pause_node(name).unwrap());
    let mut upload = remote.start_upload(EAST_1, &body);
    upload.send_last_byte();
    assert_contains(&upload.read_headers(), "200 OK");
    paused_nodes.iter().for_each(|name| cluster.resume_node(name).unwrap());
    assert_contains(&upload.read_response(), "ok refs/heads/main");
}

#[test]
fn serves_https() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let config_file = cluster.get_config_file(EAST_1);
    let peer_files = refquorum_config::NodeConfig::load_file(&config_file).unwrap().peer_network;
    let create_node_command =
        |key_file: &Path| cluster.create_https_command(EAST_1, &peer_files.certificate_file, key_file);
    cluster.kill_nodes(&[EAST_1]);
    assert_contains(
        &expect_failure(&mut create_node_command(&peer_files.ca_file)),
        "expected a PEM private key",
    );
    let _node = NodeProcess::spawn_node(
        create_node_command(&peer_files.key_file),
        &cluster.get_node(EAST_1).log_file,
    );

    let port = cluster.get_node(EAST_1).url.rsplit(':').next().unwrap();
    local.run_git(&["config", "http.curloptResolve", &format!("{EAST_1}:{port}:127.0.0.1")]);
    local.run_git(&["config", "http.sslCAInfo", peer_files.ca_file.to_str().unwrap()]);
    let url = remote.get_url(EAST_1).replace("http:", "https:").replace("127.0.0.1", EAST_1);
    wait_until("the node serves HTTPS", || {
        local.create_command(&["ls-remote", &url]).output().unwrap().status.success()
    });
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &url, "main"]);
    assert_eq!(remote.read_ref(WEST_1, MAIN), Some(oid));
}
