//! Ref history on replicas that missed updates.

use serde_json::json;

use crate::harness::*;

#[test]
fn undoes_a_forced_push_through_a_node_that_missed_it() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let base_oid = local.commit_file("base", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    let [discarded_oid, forced_oid] = ["discarded", "forced"].map(|path| {
        local.run_git(&["reset", "--hard", &base_oid]);
        let oid = local.commit_file(path, path);
        local.run_git(&["push", "--force", &remote.get_url(EAST_1), "main"]);
        oid
    });
    cluster.restart_nodes(&[WEST_1, WEST_2]);
    remote.wait_until_converged(EAST_1);

    let history = remote.send_get(WEST_1, &format!("/history/{MAIN}")).expect_json(200);
    let actual: Vec<_> =
        history["changes"].as_array().unwrap().iter().map(|change| &change["old_oid"]).collect();
    assert_eq!(actual, [&json!(discarded_oid), &json!(base_oid), &json!(null)]);
    remote.update_refs(WEST_1, &[(MAIN, Some(&forced_oid), Some(&discarded_oid))]).expect_status(200);
    local.run_git(&["reset", "--hard", &discarded_oid]);
    local.assert_mirrored_at(&remote.get_url(WEST_2));
}
