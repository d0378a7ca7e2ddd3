//! Three fresh clocks decide the expiry of a token.

use std::time::Duration;

use refquorum_config::TokenKeys;
use serde_json::{Value, json};

use crate::harness::*;
use crate::rolling_upgrade::start_released_cluster;

const SMALL_CLUSTER: &[&str] = &["--set", "group_count=8"];
const OFFSET_SECONDS: i64 = 3 * 3600;

fn wait_until_expired(agent: &Remote) {
    wait_until("the token has expired", || agent.send_get(WEST_2, "").status == 401);
}

fn build_push(oid: &str) -> Vec<u8> {
    build_creation("refs/heads/pushed", oid, &GitRepository::create_empty().create_pack(&[]))
}

#[test]
fn two_of_four_clocks_neither_accept_an_expired_token_nor_prolong_a_new_one() {
    check_two_wrong_clocks(TestCluster::start_private(SMALL_CLUSTER));
}

#[test]
fn two_of_four_clocks_prolong_no_token_at_cluster_version_6() {
    check_two_wrong_clocks(crate::stored_formats::start_version_6_cluster());
}

fn check_two_wrong_clocks(cluster: TestCluster) {
    let remote = cluster.create_remote();
    let mut keyed_commit = build_file_commit(MAIN, None, "1");
    keyed_commit["idempotency_key"] = "key".into();
    let (oid, agent) = (remote.create_commit(EAST_1, &keyed_commit), remote.issue_token(&["refs/*"], 1));
    let nodes = [EAST_1, EAST_2].map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    wait_until_expired(&agent);
    cluster.kill_nodes(&[FAR_1]);
    remote.wait_for_refs(EAST_1);

    nodes.iter().for_each(|node| node.set_clock_offset(OFFSET_SECONDS));
    cluster.call_api(EAST_1, "POST", "tokens", &json!({"repository": remote.name})).expect_status(503);
    nodes.iter().for_each(|node| node.set_clock_offset(-OFFSET_SECONDS));
    agent.send_get(EAST_1, "").expect_status(503);
    agent.update_refs(EAST_1, &[("refs/heads/late", None, Some(&oid))]).expect_status(503);
    let response = agent.call_api(EAST_1, "POST", "/commits", &keyed_commit).expect_status(504);
    assert_eq!(response.headers["Refquorum-Attempt"], "refused");
    assert_contains(&agent.start_upload(EAST_1, &build_push(&oid)).finish_upload(), "too few clocks");
    assert_eq!(remote.list_refs(EAST_1).len(), 1);
}

#[test]
fn three_nodes_with_correct_clocks_issue_accept_and_reject_tokens() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    remote.wait_for_refs(WEST_2);
    let [agent, expiring_agent] = [3600, 1].map(|ttl_seconds| {
        let request = json!({"repository": remote.name, "ttl_seconds": ttl_seconds});
        let issued = cluster.call_api(WEST_2, "POST", "tokens", &request).expect_json(201);
        let mut agent = cluster.open_remote(&remote.name);
        agent.token = issued["token"].as_str().unwrap().into();
        agent
    });
    wait_until_expired(&expiring_agent);
    agent.send_get(WEST_2, "").expect_status(200);
}

#[test]
fn site_with_a_majority_of_the_seats_decides_alone() {
    let cluster = TestCluster::start_private(&[SMALL_CLUSTER, &["--sites", "east=3,west=2"]].concat());
    let agent = cluster.create_remote().issue_token(&[], 3600);
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    agent.wait_for_refs(EAST_1);
    cluster.call_api(EAST_1, "POST", "tokens", &json!({"repository": agent.name})).expect_status(201);
}

#[test]
fn return_of_all_clocks_restores_valid_tokens_and_no_revoked_one() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let nodes = NODES.map(|node_name| PreloadedNode::replace_process(&cluster, node_name));
    cluster.wait_until_settled(EAST_1);
    let remote = cluster.create_remote();
    let revoke_new_token = || {
        let agent = remote.issue_token(&[], 3600);
        cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": agent.token})).expect_status(204);
        agent
    };
    let (valid_agent, early_agent) = (remote.issue_token(&[], 1800), revoke_new_token());
    nodes.iter().for_each(|node| node.set_clock_offset(OFFSET_SECONDS));
    valid_agent.send_get(EAST_1, "").expect_status(401);
    // This route waits for a measurement of the cluster time.
    let token = sign_admin_token(&cluster, Duration::from_hours(1));
    cluster.call_api_with_token(&token, EAST_1, "GET", "cluster", &Value::Null).expect_status(401);
    let late_agent = revoke_new_token();
    nodes.iter().for_each(|node| node.set_clock_offset(0));
    for node_name in NODES {
        valid_agent.send_get(node_name, "").expect_status(200);
        GitRepository::create_empty().run_git(&["ls-remote", &valid_agent.get_url(node_name)]);
        early_agent.send_get(node_name, "").expect_status(401);
        late_agent.send_get(node_name, "").expect_status(401);
    }
}

fn sign_admin_token(cluster: &TestCluster, ttl: Duration) -> String {
    refquorum_server::sign_admin_token(&TokenKeys::load_file(&cluster.get_token_key_file()).unwrap(), ttl)
}

#[test]
fn replica_checks_the_expiry_for_a_proxy_unless_the_upload_began_in_time() {
    let cluster = TestCluster::start_private(&[SMALL_CLUSTER, &["--sites", "east=3,west=2,far=1"]].concat());
    let remote = cluster.create_remote();
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let replicas = remote.send_get(EAST_1, "/replicas").expect_status(200).text;
    let proxy_name = [EAST_1, EAST_2, "east-3"].into_iter().find(|name| !replicas.contains(name)).unwrap();
    let node = PreloadedNode::replace_process(&cluster, proxy_name);
    node.set_clock_offset(-OFFSET_SECONDS);
    remote.wait_for_refs(proxy_name);
    let (push, agent) = (build_push(&oid), remote.issue_token(&["refs/*"], 3));
    let mut upload = agent.start_upload(proxy_name, &push);
    wait_until_expired(&agent);
    wait_until("the proxy rejects the token", || agent.send_get(proxy_name, "").status == 401);
    agent.update_refs(proxy_name, &[("refs/heads/late", None, Some(&oid))]).expect_status(401);
    assert_contains(&agent.start_upload(proxy_name, &push).finish_upload(), "the token has expired");
    assert_contains(&upload.finish_upload(), "ok refs/heads/pushed");
}

#[test]
fn starting_node_whose_clock_is_behind_accepts_no_expired_token() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let mut agent = cluster.open_remote(&remote.name);
    agent.token = sign_admin_token(&cluster, Duration::from_secs(1));
    wait_until_expired(&agent);
    cluster.partition_nodes(&[WEST_1]).unwrap();
    let node = PreloadedNode::spawn_process(&cluster, WEST_1, 0);
    node.set_clock_offset(-OFFSET_SECONDS);
    wait_until("west-1 serves its status", || !cluster.read_node_status(WEST_1, WEST_1).is_null());
    let response = cluster.call_api_with_token(&agent.token, WEST_1, "GET", "cluster", &Value::Null);
    assert_contains(&response.expect_status(503).text, "behind the time before its start");
}

/// One of the six nodes has no replica, and proxies its requests.
#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn keeps_the_validity_of_tokens_beside_the_release_and_across_the_upgrade() {
    let cluster = start_released_cluster(&["--sites", "east=3,west=2,far=1"]);
    let (remote, node_names) = (cluster.create_remote(), [&["east-3"][..], &NODES].concat());
    let oid = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "1"));
    let (mut agents, mut ref_count) = (Vec::new(), 0);
    let mut check_tokens = || {
        node_names.iter().for_each(|node_name| _ = remote.wait_for_refs(node_name));
        let [valid, revoked, expired] = [3600, 3600, 1].map(|ttl| remote.issue_token(&["refs/*"], ttl));
        cluster
            .call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": revoked.token}))
            .expect_status(204);
        wait_until_expired(&expired);
        agents.extend([(valid, 200), (revoked, 401), (expired, 401)]);
        for (agent, expected_status) in &agents {
            for node_name in &node_names {
                ref_count += 1;
                let name = format!("refs/heads/{ref_count}");
                agent.send_get(node_name, "").expect_status(*expected_status);
                agent.update_refs(node_name, &[(&name, None, Some(&oid))]).expect_status(*expected_status);
            }
        }
    };
    check_tokens();
    let mut nodes = Vec::new();
    for replaced_names in node_names.chunks(3) {
        nodes.extend(replaced_names.iter().map(|name| PreloadedNode::replace_process(&cluster, name)));
        check_tokens();
    }
    cluster.call_api(EAST_1, "POST", "cluster/upgrade", &Value::Null).expect_status(200);
    check_tokens();
    for offset_seconds in [OFFSET_SECONDS, -OFFSET_SECONDS] {
        nodes[..3].iter().for_each(|eastern_node| eastern_node.set_clock_offset(offset_seconds));
        check_tokens();
    }
}
