//! Revocations in exports.

use serde_json::{Value, json};

use crate::backups::create_repo_command;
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

#[test]
fn export_keeps_the_unexpired_revocations_of_another_cluster() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, path) = (cluster.create_remote(), directory.path().join("@revocations.json"));
    let [expired, unexpired] = [("a", 1), ("b", u64::from(u32::MAX))]
        .map(|(digit, expires_at)| json!({"id": digit.repeat(32), "expires_at": expires_at}));
    std::fs::write(&path, json!({"revocations": [expired, unexpired]}).to_string()).unwrap();
    let mut export = cluster.create_admin_command(&format!("repo export . {}", remote.name));
    expect_success(export.current_dir(&directory));
    let list: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let revocations = list["revocations"].as_array().unwrap();
    assert_eq!([expired, unexpired].map(|entry| revocations.contains(&entry)), [false, true]);
}

#[test]
fn revocation_by_id_has_the_expiry_of_its_token() {
    let cluster = TestCluster::get_shared();
    let request = json!({"repository": cluster.create_remote().name});
    let issued = cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(201);
    let id = issued["id"].as_str().unwrap();
    assert!(id.ends_with("7271646c"), "id={id} lacks the marker of a deadline");
    cluster.run_admin(&format!("token revoke --id {id}"));
    let list = cluster.call_api(WEST_1, "GET", "tokens/revocations", &Value::Null).expect_json(200);
    let expected = json!({"id": issued["id"], "expires_at": issued["expires_at"]});
    assert!(list["revocations"].as_array().unwrap().contains(&expected), "list={list}");
}

#[test]
fn restores_more_revocations_than_a_list_of_version_6_can_have() {
    let (cluster, directory) = (TestCluster::start_private(&["--set=group_count=1"]), create_directory());
    let remote = cluster.create_remote();
    let create_repo_command = |line: &str| {
        let mut command = cluster.create_admin_command(&format!("repo {line}"));
        command.current_dir(&directory);
        command
    };
    let write_file = |entry_count: usize| {
        let build_entry = |id| json!({"id": format!("{id:032x}"), "expires_at": u32::MAX});
        let list = json!({"revocations": (1..=entry_count).map(build_entry).collect::<Vec<_>>()});
        std::fs::write(directory.path().join("@revocations.json"), list.to_string()).unwrap();
    };
    let request = json!({"token": remote.issue_token(&[], 3600).token});
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &request).expect_status(204);
    // The exports of other clusters.
    write_file(150_000);
    expect_success(&mut create_repo_command("export ."));
    cluster.run_admin(&format!("repo delete {}", remote.name));
    expect_success(&mut create_repo_command("restore ."));
    remote.send_get(WEST_1, "").expect_status(200);
    let list = cluster.call_api(WEST_1, "GET", "tokens/revocations", &Value::Null).expect_json(200);
    assert_eq!(list["revocations"].as_array().unwrap().len(), 150_001);

    let agent = remote.issue_token(&[], 3600);
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": agent.token})).expect_status(204);
    agent.send_get(WEST_1, "").expect_status(401);
}

#[test]
fn restore_changes_nothing_without_an_intact_file_of_revocations() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let (remote, path) = (cluster.create_remote(), directory.path().join("@revocations.json"));
    let request = json!({"token": remote.issue_token(&[], 3600).token});
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &request).expect_status(204);
    expect_success(&mut create_repo_command(&cluster, &directory, &format!("export . {}", remote.name)));
    cluster.run_admin(&format!("repo delete {}", remote.name));
    let (text, mut restore) =
        (std::fs::read_to_string(&path).unwrap(), create_repo_command(&cluster, &directory, "restore ."));
    std::fs::remove_file(&path).unwrap();
    assert_contains(&expect_failure(&mut restore), "@revocations.json is missing");
    std::fs::write(&path, text.replacen(r#""expires_at":"#, r#""expires_at":1"#, 1)).unwrap();
    assert_contains(&expect_failure(&mut restore), "differs from file_xxh3_128");
    cluster.open_remote(&remote.name).send_get(EAST_1, "").expect_status(404);
    std::fs::write(&path, text).unwrap();
    assert_contains(&String::from_utf8_lossy(&restore.output().unwrap().stderr), "later revocations");
    cluster.open_remote(&remote.name).send_get(EAST_1, "").expect_status(200);
}
