//! A token that has become invalid stays invalid, also for requests that wait, and other tokens are unaffected.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use refquorum_config::TokenKeys;
use serde_json::{Value, json};

use crate::harness::*;

const SMALL_CLUSTER: &[&str] = &["--set", "group_count=8"];

fn revoke_token(cluster: &TestCluster, node_name: &str, token: &str) {
    wait_until("the revocation is acknowledged", || {
        cluster.call_api(node_name, "POST", "tokens/revoke", &json!({"token": token})).status == 204
    });
}

#[test]
fn long_polls_are_independent_of_the_revocation_of_other_tokens() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let agents: Vec<_> = (0..16).map(|_| remote.issue_token(&[], 3600)).collect();
    let sockets: Vec<_> = agents.iter().map(|_| cluster.connect_socket(WEST_1)).collect();
    // Reads move a connection to a reader thread, which combines the requests that are ready at the same time.
    for (agent, socket) in agents.iter().zip(&sockets).cycle().take(6 * agents.len()) {
        exchange_request(socket, agent, "GET", &format!("/{MAIN}"), "");
    }
    cluster.pause_node(WEST_1).unwrap();
    for (agent, mut socket) in agents.iter().zip(&sockets) {
        let request = format!(
            "GET /api/v1/repos/{}/{MAIN}?wait_seconds=80&known_oid={oid} HTTP/1.1\r\nHost: test\r\n\
             Connection: close\r\nAuthorization: Bearer {}\r\n\r\n",
            agent.name, agent.token
        );
        socket.write_all(request.as_bytes()).unwrap();
    }
    cluster.resume_node(WEST_1).unwrap();
    remote.wait_for_refs(WEST_1);
    agents[..12].iter().for_each(|agent| revoke_token(&cluster, EAST_1, &agent.token));
    let new_oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&oid), "2"));
    for (index, socket) in sockets.iter().enumerate() {
        let response = std::io::read_to_string(socket).unwrap();
        // The pause may cause a refusal, but no rejection.
        if !response.starts_with("HTTP/1.1 503") {
            assert_contains(&response, if index < 12 { "revoked" } else { &new_oid });
        }
    }
}

#[test]
fn proposes_no_waiting_transaction_after_the_revocation() {
    let cluster = TestCluster::start_private(&[SMALL_CLUSTER, &["--far-rtt", "100ms"]].concat());
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let agent = remote.issue_token(&["refs/tags/*"], 3600);
    let count_transactions =
        || remote.wait_for_refs(EAST_1).keys().filter(|name| name.ends_with("/0")).count();
    // Transactions above 64 KiB commit one at a time.
    let send_transaction = |index: usize| {
        let names: Vec<_> = (0..300).map(|number| format!("refs/tags/{index:0200}/{number}")).collect();
        let updates: Vec<_> = names.iter().map(|name| (&**name, None, Some(&*oid))).collect();
        agent.update_refs(FAR_1, &updates).status
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..10).map(|index| scope.spawn(move || send_transaction(index))).collect();
        wait_until("a transaction has committed", || count_transactions() > 0);
        revoke_token(&cluster, EAST_1, &agent.token);
        let max_count = count_transactions() + 1;
        let statuses: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let committed_count = statuses.iter().filter(|status| **status == 200).count();
        assert!(committed_count <= max_count, "max_count={max_count}, statuses={statuses:?}");
        assert_eq!(count_transactions(), committed_count, "statuses={statuses:?}");
    });
}

/// A node whose clocks stood still cannot tell how old its last barrier is.
#[test]
fn votes_for_no_write_that_no_majority_has_confirmed_after_its_request() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let agent = remote.issue_token(&["refs/heads/work"], 3600);
    agent.read_push_advertisement(WEST_1);
    cluster.partition_nodes(&[WEST_1]).unwrap();
    let status = agent.update_refs(WEST_1, &[("refs/heads/work", None, Some(&oid))]).status;
    assert!([503, 504].contains(&status), "status={status}");
    revoke_token(&cluster, EAST_1, &agent.token);
    cluster.heal_partition().unwrap();
    // The read would commit the write if west-1 had voted for it.
    assert!(!remote.wait_for_refs(WEST_1).contains_key("refs/heads/work"));
}

#[test]
fn removed_key_authorizes_no_open_request() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let update = json!({"name": "refs/heads/late", "old_oid": null, "new_oid": oid});
    let requests = [
        ("tokens".to_owned(), json!({"repository": remote.name})),
        (format!("repos/{}/ref-transactions", remote.name), json!({"updates": [update]})),
    ];
    let open_requests = requests.map(|(path, body)| {
        let (mut socket, body) = (cluster.connect_socket(WEST_1), body.to_string());
        let head = format!(
            "POST /api/v1/{path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\nExpect: 100-continue\r\n\
             Authorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
            remote.token,
            body.len()
        );
        socket.write_all(head.as_bytes()).unwrap();
        socket.peek(&mut [0]).unwrap();
        (socket, body)
    });
    let push = build_creation("refs/heads/pushed", &oid, &GitRepository::create_empty().create_pack(&[]));
    let mut upload = remote.start_upload(WEST_1, &push);

    TokenKeys::generate_new().replace_file(&cluster.get_token_key_file()).unwrap();
    send_signal(cluster.get_node(WEST_1).pid.unwrap(), "HUP");
    wait_until("the node has reloaded the keys", || remote.send_get(WEST_1, "").status == 401);
    for (mut socket, body) in open_requests {
        socket.write_all(body.as_bytes()).unwrap();
        assert_contains(&std::io::read_to_string(socket).unwrap(), "HTTP/1.1 401");
    }
    assert_contains(&upload.finish_upload(), "ng refs/heads/pushed the token is invalid");
    assert_eq!(remote.list_refs(EAST_1).len(), 1);
}

#[test]
fn one_clock_ends_no_revocation() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let node = PreloadedNode::replace_process(&cluster, WEST_1);
    let remote = cluster.create_remote();
    let (agent, other_agent) = (remote.issue_token(&[], 3600), remote.issue_token(&[], 3600));
    revoke_token(&cluster, EAST_1, &agent.token);
    node.set_clock_offset(3 * 3600);
    revoke_token(&cluster, WEST_1, &other_agent.token);
    node.set_clock_offset(0);
    let valid_agent = remote.issue_token(&[], 60);
    for node_name in NODES {
        agent.send_get(node_name, "").expect_status(401);
        valid_agent.wait_for_refs(node_name);
    }
}

#[test]
fn one_clock_decides_no_expiry() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let node = PreloadedNode::replace_process(&cluster, WEST_1);
    let remote = cluster.create_remote();
    // A write follows the node's first measurement of the clocks.
    wait_until("the node writes", || {
        remote.call_api(WEST_1, "PATCH", "", &json!({"max_stored_size": 1_000_000})).status == 200
    });
    let (mut agent, expiring_agent) = (remote.issue_token(&[], 3600), remote.issue_token(&[], 1));
    node.set_clock_offset(3 * 3600);
    agent.wait_for_refs(WEST_1);

    node.set_clock_offset(-3 * 3600);
    wait_until("the token has expired", || expiring_agent.send_get(WEST_1, "").status == 401);
    let request = json!({"repository": remote.name, "ttl_seconds": 3600});
    let issued = cluster.call_api(WEST_1, "POST", "tokens", &request).expect_json(201);
    agent.token = issued["token"].as_str().unwrap().into();
    agent.wait_for_refs(EAST_1);
}

/// Runs a collection with a retention of one hour, before which the node measures the clocks.
fn measure_and_collect(remote: &Remote, node_name: &str) {
    wait_until("the collection succeeds", || {
        let response = remote.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 3600}));
        assert!(matches!(response.status, 200 | 503), "status={}: {}", response.status, response.text);
        response.status == 200
    });
}

fn connect_east_only_to_west_1(cluster: &TestCluster) {
    let dev_arguments = ["dev", "partition", "east-1,east-2", "--except", WEST_1, "--dir"];
    expect_success(create_command(&dev_arguments).arg(cluster.get_directory()));
}

/// Waits until the cluster time of `node_name` is, or is not, an hour ahead. It decides a request for the status.
#[track_caller]
fn wait_for_cluster_time(cluster: &TestCluster, node_name: &str, expected_status: u16) {
    let keys = TokenKeys::load_file(&cluster.get_token_key_file()).unwrap();
    let token = refquorum_server::sign_admin_token(&keys, Duration::from_hours(1));
    wait_until(&format!("{node_name} answers with status {expected_status}"), || {
        cluster.call_api_with_token(&token, node_name, "GET", "cluster", &Value::Null).status
            == expected_status
    });
}

#[track_caller]
fn wait_for_status(agent: &Remote, node_name: &str, expected_status: u16) {
    wait_until(&format!("{node_name} answers with status {expected_status}"), || {
        agent.send_get(node_name, "").status == expected_status
    });
}

/// Checks that west-1 accepts the token of `agent`, and dates a new token by a correct clock.
#[track_caller]
fn assert_correct_token_time(agent: &Remote) {
    wait_until("west-1 has exchanged heartbeats with all nodes", || {
        NODES
            .iter()
            .all(|node_name| agent.cluster.read_node_status(WEST_1, node_name)["is_reachable"] == true)
    });
    agent.wait_for_refs(WEST_1);
    let request = json!({"repository": agent.name, "ttl_seconds": 1});
    let issued = agent.cluster.call_api(WEST_1, "POST", "tokens", &request).expect_json(201);
    let mut expiring_agent = agent.cluster.open_remote(&agent.name);
    expiring_agent.token = issued["token"].as_str().unwrap().into();
    wait_for_status(&expiring_agent, WEST_2, 401);
    agent.wait_for_refs(WEST_1);
}

/// The eastern nodes measure only three clocks, so their own two decide their cluster time. West-1 measures all five.
#[test]
fn two_clocks_that_are_ahead_date_no_token_and_no_change_of_another_node() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let agent = remote.issue_token(&[], 3600);
    let nodes = [EAST_1, EAST_2].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    connect_east_only_to_west_1(&cluster);
    nodes.iter().for_each(|node| node.set_clock_offset(3 * 3600));
    for node_name in [EAST_1, EAST_2] {
        wait_for_cluster_time(&cluster, node_name, 401);
        agent.send_get(node_name, "").expect_status(503);
    }
    assert_correct_token_time(&agent);

    remote.create_commit(WEST_1, &build_file_commit(MAIN, Some(&oid), "2"));
    let history = remote.send_get(WEST_1, &format!("/history/{MAIN}")).expect_json(200);
    let [new_time, old_time] =
        [0, 1].map(|index| history["changes"][index]["unix_milliseconds"].as_u64().unwrap());
    assert!(new_time < old_time + 3_600_000, "{history}");
}

/// The eastern nodes miss the correction of the cluster time. They return with three clocks to measure, so they keep
/// sending the old time.
#[test]
fn returning_nodes_with_an_outdated_time_expire_no_token() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let agent = cluster.create_remote().issue_token(&[], 3600);
    let nodes = [EAST_1, EAST_2, FAR_1].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    nodes.iter().for_each(|node| node.set_clock_offset(3 * 3600));
    [EAST_1, EAST_2]
        .iter()
        .for_each(|node_name| measure_and_collect(&cluster.open_remote(&agent.name), node_name));
    NODES.iter().for_each(|node_name| wait_for_status(&agent, node_name, 401));
    cluster.partition_nodes(&[EAST_1, EAST_2]).unwrap();
    let [.., far_node] = &nodes;
    far_node.set_clock_offset(0);
    [WEST_1, WEST_2, FAR_1].iter().for_each(|node_name| wait_for_status(&agent, node_name, 200));
    connect_east_only_to_west_1(&cluster);
    assert_correct_token_time(&agent);
}

/// The eastern nodes cannot measure their corrected clocks until the partition ends. The clock of west-1 stays ahead.
#[test]
fn outdated_time_of_two_peers_dates_no_token_and_no_change() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let agent = remote.issue_token(&[], 3600);
    let nodes = [EAST_1, EAST_2, WEST_1].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    nodes.iter().for_each(|node| node.set_clock_offset(3 * 3600));
    NODES.iter().for_each(|node_name| wait_for_status(&agent, node_name, 401));
    // These collections commit a horizon in the future, which dates the later changes of their repository.
    let collected_remote = cluster.create_remote();
    [EAST_1, EAST_2, WEST_1].iter().for_each(|node_name| measure_and_collect(&collected_remote, node_name));
    cluster.partition_nodes(&[EAST_1, EAST_2]).unwrap();
    nodes[..2].iter().for_each(|node| node.set_clock_offset(0));
    [WEST_2, FAR_1].iter().for_each(|node_name| wait_for_cluster_time(&cluster, node_name, 200));
    // A node keeps the times of its peers for two measurements.
    (0..2).for_each(|_| measure_and_collect(&collected_remote, WEST_1));
    wait_for_cluster_time(&cluster, WEST_1, 200);
    cluster.heal_partition().unwrap();
    assert_correct_token_time(&agent);

    remote.create_commit(WEST_1, &build_file_commit(MAIN, Some(&oid), "2"));
    let history = remote.send_get(WEST_1, &format!("/history/{MAIN}")).expect_json(200);
    let time = Duration::from_millis(history["changes"][0]["unix_milliseconds"].as_u64().unwrap());
    assert!(time < UNIX_EPOCH.elapsed().unwrap() + Duration::from_hours(1), "{history}");
}

#[test]
fn two_of_four_clocks_expire_no_token() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&[], 3600);
    let nodes = [EAST_1, EAST_2].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[FAR_1]);
    nodes.iter().for_each(|node| node.set_clock_offset(3 * 3600));
    wait_until("east-1 refuses the token", || {
        measure_and_collect(&remote, EAST_1);
        let response = agent.send_get(EAST_1, "");
        response.status == 503 && response.text.contains("too few clocks")
    });
    agent.send_get(WEST_1, "").expect_status(503);
    nodes[0].set_clock_offset(0);
    agent.wait_for_refs(WEST_1);
}

/// To the isolated node, the jump is a suspension: its time of day advances, and its monotonic clock does not.
#[test]
fn isolated_node_accepts_no_token_that_has_expired_during_its_suspension() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let node = PreloadedNode::replace_process(&cluster, WEST_1);
    measure_and_collect(&cluster.create_remote(), WEST_1);
    let keys = TokenKeys::load_file(&cluster.get_token_key_file()).unwrap();
    cluster.partition_nodes(&[WEST_1]).unwrap();
    node.set_clock_offset(3 * 3600);
    for (ttl_hours, expected_status) in [(1, 503), (4, 200)] {
        let token = refquorum_server::sign_admin_token(&keys, Duration::from_hours(ttl_hours));
        cluster
            .call_api_with_token(&token, WEST_1, "GET", "cluster", &Value::Null)
            .expect_status(expected_status);
    }
}

/// No peer reveals a suspension of all nodes. Two rounds keep a periodic measurement from hiding a failure.
#[test]
fn suspension_of_all_nodes_dates_no_token_early() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let nodes = NODES.map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    cluster.wait_until_settled(WEST_1);
    let (remote, mut offset) = (cluster.create_remote(), Duration::ZERO);
    remote.wait_until_converged(WEST_1);
    let mut suspend_nodes = || {
        offset += Duration::from_hours(2);
        nodes.iter().for_each(|node| node.set_clock_offset(offset.as_secs().try_into().unwrap()));
        UNIX_EPOCH.elapsed().unwrap() + offset - Duration::from_hours(1)
    };
    for _ in 0..2 {
        let min_time = suspend_nodes();
        let request = json!({"repository": remote.name, "ttl_seconds": 1});
        let token = cluster.call_api(WEST_1, "POST", "tokens", &request).expect_json(201);
        assert!(token["expires_at"].as_u64().unwrap() > min_time.as_secs(), "{token}");
    }
}

#[test]
fn two_of_four_clocks_expire_no_history_and_no_receipt() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let build_keyed_commit = |old_oid, content| {
        let mut request = build_file_commit(MAIN, old_oid, content);
        request["idempotency_key"] = content.into();
        request
    };
    let first_request = build_keyed_commit(None, "1");
    let oid = remote.create_commit(WEST_1, &first_request);
    let nodes = [EAST_1, EAST_2].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[FAR_1]);
    nodes.iter().for_each(|node| node.set_clock_offset(25 * 3600));
    wait_for_cluster_time(&cluster, EAST_1, 503);
    measure_and_collect(&remote, EAST_1);
    remote.create_commit(EAST_1, &build_keyed_commit(Some(&oid), "2"));
    let history = remote.send_get(WEST_1, &format!("/history/{MAIN}")).expect_json(200);
    let duplicate_status = remote.call_api(WEST_1, "POST", "/commits", &first_request).status;
    assert_eq!((history["changes"].as_array().unwrap().len(), duplicate_status), (2, 200), "{history}");
}

#[test]
fn rejects_no_token_as_expired_before_the_first_measurement() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let agent = cluster.create_remote().issue_token(&[], 3600);
    cluster.partition_nodes(&[WEST_1]).unwrap();
    let node = PreloadedNode::spawn_process(&cluster, WEST_1, 0);
    node.set_clock_offset(3 * 3600);
    wait_until("west-1 serves its status", || !cluster.read_node_status(WEST_1, WEST_1).is_null());
    agent.send_get(WEST_1, "").expect_status(503);
}

#[test]
fn bearer_token_alone_neither_recovers_nor_declares() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let token = &cluster.description.admin_token;
    for path in ["cluster/recover", "cluster/nodes/far-1/declare-lost"] {
        let request = json!({"accept_data_loss": true});
        assert_eq!(
            cluster.call_api_with_token(token, EAST_1, "POST", path, &request).expect_error(403),
            "forbidden"
        );
    }
    cluster.call_api_with_token(token, EAST_1, "POST", "cluster/recover", &json!({})).expect_status(200);
    let create_recovery = || {
        let url = &cluster.get_node(EAST_1).url;
        let mut command = create_command(&["cluster", "recover", "--accept-data-loss", "--url", url]);
        command.env("REFQUORUM_TOKEN", token);
        command
    };
    assert_contains(&expect_failure(&mut create_recovery()), "--token-key-file");
    expect_success(create_recovery().arg("--token-key-file").arg(cluster.get_token_key_file()));
}

#[test]
fn recovery_keeps_the_revocations_of_returning_nodes() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    // The recovery itself ends every other kind of token.
    let agent = Remote { cluster: &cluster, name: remote.name.clone(), token: cluster.sign_admin_token() };
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    revoke_token(&cluster, EAST_1, &agent.token);
    cluster.kill_nodes(&[EAST_2, WEST_1]);
    cluster.erase_nodes(&[EAST_1]);
    [EAST_1, WEST_2, FAR_1].iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    let mut command = cluster.create_admin_command("cluster recover --lost east-2,west-1 --accept-data-loss");
    wait_until("`cluster recover` succeeds", || command.output().unwrap().status.success());
    // No running node has the revocation.
    agent.wait_for_refs(WEST_2);
    [EAST_2, WEST_1].iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    for node_name in NODES {
        wait_until("the node has the revocation", || {
            agent.try_get(node_name, "").is_some_and(|response| response.status == 401)
        });
    }
}

#[test]
fn token_stays_invalid_after_a_rename_back() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let (agent, renamed) =
        (remote.issue_token(&[], 3600), cluster.open_remote(&format!("{}-renamed", remote.name)));
    for (source, destination) in [(&remote, &renamed), (&renamed, &remote)] {
        source.call_api(EAST_1, "POST", "/rename", &json!({"name": destination.name})).expect_status(200);
    }
    agent.send_get(EAST_1, "").expect_status(403);
    remote.issue_token(&[], 3600).send_get(WEST_1, "").expect_status(200);
}

#[test]
fn isolated_node_lists_no_replicas_for_a_revoked_token() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&[], 3600);
    agent.wait_until_converged(FAR_1);
    cluster.partition_nodes(&[FAR_1]).unwrap();
    revoke_token(&cluster, EAST_1, &agent.token);
    agent.call_api(FAR_1, "GET", "/replicas", &Value::Null).expect_status(503);
}

#[test]
fn revocation_with_an_unknown_outcome_takes_effect() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&[], 3600);
    let dev_arguments = ["dev", "partition", FAR_1, "--except", EAST_1, "--dir"];
    expect_success(create_command(&dev_arguments).arg(cluster.get_directory()));
    wait_until("far-1 proxies through east-1", || {
        cluster.call_api(FAR_1, "GET", "repos", &Value::Null).status == 200
    });
    let (mut socket, body) = (cluster.connect_socket(FAR_1), json!({"token": agent.token}).to_string());
    let request = format!(
        "POST /api/v1/tokens/revoke HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{body}",
        remote.token,
        body.len()
    );
    cluster.pause_node(EAST_1).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    wait_until("far-1 has lost east-1", || cluster.read_node_status(FAR_1, EAST_1)["is_reachable"] == false);
    cluster.kill_nodes(&[EAST_1]);
    let response = std::io::read_to_string(socket).unwrap();
    cluster.heal_partition().unwrap();
    if !response.starts_with("HTTP/1.1 503") {
        assert_contains(&response, "outcome_unknown");
        wait_until("the revocation spreads", || agent.send_get(WEST_1, "").status == 401);
    }
}

#[test]
fn command_revokes_every_token_of_its_input() {
    let cluster = TestCluster::get_shared();
    let (remote, directory) = (cluster.create_remote(), create_directory());
    let (agents, path) = ([(); 2].map(|()| remote.issue_token(&[], 3600)), directory.path().join("tokens"));
    std::fs::write(&path, format!("{}\r\n\ninvalid\n{}", agents[0].token, agents[1].token)).unwrap();
    let output = cluster
        .create_admin_command("token revoke")
        .stdin(std::fs::File::open(path).unwrap())
        .output()
        .unwrap();
    for agent in &agents {
        agent.send_get(WEST_1, "").expect_status(401);
    }
    assert_eq!(output.status.code(), Some(1));
    assert_contains(&String::from_utf8_lossy(&output.stderr), "line 3");
}
