//! Revocations in exports.

use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn restore_into_a_new_cluster_keeps_a_token_revoked() {
    let (old_cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, new_cluster) =
        (old_cluster.create_remote(), TestCluster::start_private(&["--set=group_count=1"]));
    // Both clusters accept the tokens once the new one has the key file of the old one.
    let [revoked_token, valid_token] = [(); 2].map(|()| old_cluster.sign_admin_token().trim().to_string());
    std::fs::copy(old_cluster.get_token_key_file(), new_cluster.get_token_key_file()).unwrap();
    NODES.iter().for_each(|node_name| send_signal(new_cluster.get_node(node_name).pid.unwrap(), "HUP"));
    let get_status = |node_name, token: &str| {
        new_cluster.call_api_with_token(token, node_name, "GET", "repos", &Value::Null).status
    };
    wait_until("the key is loaded", || {
        NODES.iter().all(|node_name| get_status(node_name, &revoked_token) == 200)
    });

    old_cluster
        .call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": revoked_token}))
        .expect_status(204);
    let mut export = old_cluster.create_admin_command(&format!("repo export . {}", remote.name));
    expect_success(export.current_dir(&directory));
    let mut restore = create_command(&["repo", "restore", ".", "--url", &new_cluster.get_node(EAST_1).url]);
    expect_success(restore.current_dir(&directory).env("REFQUORUM_TOKEN", &valid_token));
    for node_name in &NODES {
        assert_eq!([&revoked_token, &valid_token].map(|token| get_status(node_name, token)), [401, 200]);
    }
}
