//! No recovery, full log or isolation revives a revoked token, and a removed node has no access.

use refquorum_config::TokenKeys;
use serde_json::{Value, json};

use crate::harness::*;
use crate::service_tokens::IssuedToken;

const SMALL_CLUSTER: &[&str] = &["--set=group_count=2"];

fn revoke_token(cluster: &TestCluster, token: &str) {
    wait_until("the revocation is acknowledged", || {
        cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": token})).status == 204
    });
}

#[test]
fn recovery_that_may_lose_revocations_ends_the_issued_tokens() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let agent = remote.issue_token(&[], 3600);
    let service = IssuedToken::issue_service_token(&cluster, "tests", &["read"]).open_remote(&remote.name);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    [&agent, &service].iter().for_each(|holder| revoke_token(&cluster, &holder.token));
    cluster.kill_nodes(&[EAST_2, WEST_1]);
    cluster.erase_nodes(&[EAST_1]);
    [EAST_1, WEST_2, FAR_1].iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
    let mut command = cluster.create_admin_command("cluster recover --lost east-2,west-1 --accept-data-loss");
    let mut messages = String::new();
    wait_until("`cluster recover` succeeds", || {
        let output = command.output().unwrap();
        messages += &String::from_utf8_lossy(&output.stderr);
        output.status.success()
    });
    remote.wait_for_refs(WEST_2);
    for holder in [&agent, &service] {
        assert_contains(&holder.send_get(WEST_2, "/refs").expect_status(401).text, "precedes a recovery");
    }
    assert_contains(&messages, "replace the token key file");
    remote.wait_for_refs(EAST_1);
    remote.issue_token(&[], 3600).wait_for_refs(FAR_1);
}

#[test]
fn removed_node_is_refused_until_its_activation() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=2"]);
    cluster.run_admin("cluster drain east-1");
    wait_until("east-1 is removed", || {
        cluster.call_api(WEST_1, "DELETE", "cluster/nodes/east-1", &Value::Null).status == 200
    });
    let has_joined = || {
        let status = cluster.call_api(WEST_1, "GET", "cluster", &Value::Null).expect_json(200);
        status["nodes"].as_array().unwrap().iter().any(|node| node["name"] == EAST_1)
    };
    wait_until("west-1 has adopted the removal", || !has_joined());
    cluster.erase_nodes(&[EAST_1]);
    cluster.start_node(EAST_1).unwrap();
    wait_until("a peer refuses the node", || {
        assert!(!has_joined());
        cluster.read_log(EAST_1).contains("the calling node was removed")
    });
    cluster.call_api(WEST_1, "POST", "cluster/nodes/east-9/activate", &Value::Null).expect_status(422);
    cluster.run_admin("cluster activate east-1 --no-wait");
    wait_until("the node has joined", has_joined);
}

#[test]
fn outdated_node_accepts_a_node_that_was_added_again_only_with_a_current_token_key() {
    const ADDED_NODE: &str = "east-3";
    let cluster = TestCluster::start_private(&[SMALL_CLUSTER, &["--sites=east=3,west=2,far=1"]].concat());
    let is_listed =
        |node_name| cluster.call_api(node_name, "GET", "cluster", &Value::Null).text.contains(ADDED_NODE);
    cluster.run_admin("cluster drain east-3");
    cluster.run_admin("cluster remove east-3");
    wait_until("the node has adopted the removal", || !is_listed(FAR_1));
    cluster.kill_nodes(&[FAR_1]);
    cluster.erase_nodes(&[ADDED_NODE]);
    cluster.run_admin("cluster activate east-3 --no-wait");
    cluster.start_node(ADDED_NODE).unwrap();
    wait_until("the node has joined", || is_listed(WEST_1));
    cluster.wait_until_ready(ADDED_NODE, TIMEOUT).unwrap();
    cluster.kill_nodes(&[EAST_1, EAST_2, WEST_1, WEST_2]);
    // Only far-1 loads the new key, as after the replacement of the key that the removed node had.
    TokenKeys::generate_new().replace_file(&cluster.get_token_key_file()).unwrap();
    cluster.start_node(FAR_1).unwrap();
    wait_until("the node listens", || {
        std::net::TcpStream::connect(cluster.get_node(FAR_1).url.trim_start_matches("http://")).is_ok()
    });
    let plan_recovery = |lost_nodes: &[&str]| {
        let request = json!({"lost_nodes": lost_nodes});
        cluster
            .call_api_with_token(&cluster.sign_admin_token(), FAR_1, "POST", "cluster/recover", &request)
            .text
    };
    wait_until("the recovery names the offer", || plan_recovery(&[]).contains("offers a later map"));
    assert!(!plan_recovery(&[ADDED_NODE]).contains("offers a later map"));

    // The added node loads the new key too (B841).
    cluster.kill_nodes(&[ADDED_NODE]);
    cluster.start_node(ADDED_NODE).unwrap();
    wait_until("the node has adopted the map of the added one", || {
        let token = cluster.sign_admin_token();
        cluster.call_api_with_token(&token, FAR_1, "GET", "cluster", &Value::Null).text.contains(ADDED_NODE)
    });
}

#[test]
fn isolated_node_shows_no_routing_table_to_a_revoked_token() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let token = cluster.sign_admin_token();
    cluster.partition_nodes(&[FAR_1]).unwrap();
    revoke_token(&cluster, &token);
    for path in ["cluster/routes", "cluster/can-stop?nodes=east-1"] {
        cluster.call_api_with_token(&token, FAR_1, "GET", path, &Value::Null).expect_status(503);
    }
    cluster.call_api(FAR_1, "GET", "cluster", &Value::Null).expect_status(200);
}

#[test]
#[ignore = "loads 4 million revocations into five nodes"]
fn full_revocation_log_blocks_no_other_caller() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let service = IssuedToken::issue_service_token(&cluster, "tests", &["read", "issue_tokens"]);
    let token = service.issue_token(json!({"repository": remote.name}));
    let (id_suffix, expires_at) = (&token.fields["id"].as_str().unwrap()[10..], &token.fields["expires_at"]);
    for start in (0..4_000_000).step_by(100_000) {
        let build_entry = |index| json!({"id": format!("{index:010x}{id_suffix}"), "expires_at": expires_at});
        let request = json!({"revocations": Vec::from_iter((start..start + 100_000).map(build_entry))});
        wait_until("the entries are revoked", || {
            cluster.call_api(WEST_1, "POST", "tokens/revoke", &request).status == 204
        });
    }
    service.call_api("POST", "tokens/revoke", &json!({"token": token.get_token()})).expect_status(204);
    cluster
        .call_api(WEST_1, "POST", "tokens/revoke", &json!({"token": service.get_token()}))
        .expect_status(204);
    service.open_remote(&remote.name).send_get(WEST_1, "/refs").expect_status(401);
}
