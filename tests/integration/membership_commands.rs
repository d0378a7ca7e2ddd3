//! The ways out that the status and the refusals of a cluster name.

use serde_json::json;

use crate::harness::*;

#[test]
fn refusals_name_the_awaited_nodes_until_their_site_is_declared_lost() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let read_error = |arguments: &str| {
        let output = cluster.create_admin_command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "arguments={arguments}");
        String::from_utf8(output.stderr).unwrap()
    };
    wait_until("a site can stop", || {
        cluster.create_admin_command("cluster can-stop west-1 west-2").output().unwrap().status.success()
    });
    assert_contains(&read_error("cluster can-stop west-1 west-2 far-1"), "would have no majority");
    assert_contains(&read_error("cluster can-stop west-9"), "is not in the cluster map");
    assert_contains(&read_error("cluster declare-lost --site north"), "is not in the cluster map");
    cluster.kill_nodes(&[WEST_1, WEST_2, FAR_1]);
    cluster.reboot_node(FAR_1).unwrap();
    wait_until("a refused read names the node", || {
        remote.send_get(EAST_1, "/refs").text.contains("declare-lost west-1")
    });
    let update =
        json!({"name": "refs/heads/topic", "old_oid": null, "new_oid": local.resolve_revision("main")});
    for (method, suffix, body) in [
        ("POST", "/ref-transactions", json!({"updates": [update]})),
        ("POST", "/rename", json!({"name": "tests/renamed"})),
    ] {
        wait_until("a refused write names the node", || {
            remote.call_api(EAST_1, method, suffix, &body).text.contains("declare-lost west-1")
        });
    }
    assert_contains(&read_error("cluster can-stop east-2"), "west-1, west-2");
    wait_until("two members of one group need a confirmation", || {
        read_error("cluster declare-lost --site west").contains("--accept-data-loss")
    });
    assert!(!cluster.run_admin("cluster status").contains(", lost"));
    wait_until("the site is declared lost", || {
        let mut command = cluster.create_admin_command("cluster declare-lost --site west --accept-data-loss");
        command.output().unwrap().status.success()
    });
    assert_eq!(remote.wait_for_refs(FAR_1)[MAIN], local.resolve_revision("main"));
}

#[test]
fn lowered_rollback_count_lets_a_rebooted_node_merge_without_a_dead_site() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let response =
        cluster.call_api(EAST_1, "POST", "cluster/configure", &json!({"tolerated_rollback_count": 3}));
    assert_contains(&response.text, "tolerated_rollback_count=3 exceeds 2");
    cluster.run_admin("cluster configure --tolerated-rollback-count 0");
    cluster.kill_nodes(&[WEST_1, WEST_2, FAR_1]);
    cluster.reboot_node(FAR_1).unwrap();
    assert_eq!(remote.wait_for_refs(EAST_1)[MAIN], oid);
}

#[test]
fn ends_a_dedication_by_its_group_after_the_purge_of_the_repository() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let remote = cluster.create_remote();
    cluster.run_admin(&format!("cluster dedicate {} {}", remote.name, NODES.join(",")));
    remote.call_api(EAST_1, "DELETE", "?purge=true", &json!(null)).expect_status(204);
    assert_contains(&cluster.run_admin("cluster status"), "undedicate --group 0");
    assert!(!cluster.run_admin("cluster undedicate --group 0").contains("is dedicated"));
}
