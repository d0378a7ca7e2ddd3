//! Every kind of small write commits without a barrier, through a replica and through a proxying node.

use serde_json::json;

use crate::harness::*;
use crate::idempotency::send_keyed;
use crate::large_transactions::read_node_metric;

/// One of the first three has no seat.
const NODE_NAMES: [&str; 6] = [EAST_1, EAST_2, "east-3", WEST_1, WEST_2, FAR_1];

/// Calls `write` with a node and a new name until it is endorsed. A node whose peers seem unresponsive uses a barrier.
fn expect_endorsement(cluster: &TestCluster, kind: &str, write: impl Fn(&str, &str)) {
    let read_counts =
        || NODE_NAMES.map(|name| read_node_metric(cluster, name, "refquorum_endorsed_updates_total"));
    let mut names = (0..).map(|index| format!("{kind}-{index}"));
    for node_name in &NODE_NAMES[..3] {
        wait_until(&format!("a write of kind={kind} through {node_name} is endorsed"), || {
            let previous_counts = read_counts();
            write(node_name, &names.next().unwrap());
            read_counts() != previous_counts
        });
    }
}

#[test]
fn endorses_each_kind_of_small_write() {
    let cluster = &TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=1"]);
    cluster.wait_until_settled(EAST_1);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (agent, oid) = (remote.issue_token(&["refs/*"], 3600), local.commit_file("file", "content"));
    local.run_git(&["push", &agent.get_url(EAST_1), "main"]);

    for is_keyed in [false, true] {
        expect_endorsement(cluster, &format!("commit-{is_keyed}"), |node_name, name| {
            let mut request = build_file_commit(&format!("refs/heads/{name}"), None, name);
            request["idempotency_key"] = json!(is_keyed.then_some(name));
            agent.create_commit(node_name, &request);
            agent.call_api(FAR_1, "POST", "/commits", &request).expect_status(if is_keyed {
                200
            } else {
                409
            });
        });
    }
    expect_endorsement(cluster, "keyed-transaction", |node_name, name| {
        let build_update =
            |index| json!({"name": format!("refs/heads/{name}/{index}"), "old_oid": null, "new_oid": oid});
        let request = json!({"updates": Vec::from_iter((0..100).map(build_update))});
        for node_name in [node_name, FAR_1] {
            send_keyed(&agent, node_name, name, "POST", "/ref-transactions", &request).expect_status(200);
        }
    });
    // Git sends most of these tags as deltas, and each but the first points to the previous one.
    expect_endorsement(cluster, "tags", |node_name, name| {
        let mut target = oid.clone();
        for tag in (0..20).map(|index| format!("{name}/{index}")) {
            local.run_git(&["tag", "-m", &"Message ".repeat(100), &tag, &target]);
            target = tag;
        }
        local.run_git(&["push", "--tags", &agent.get_url(node_name)]);
    });
    let list_tags = |url: &str| local.run_git(&["ls-remote", "--tags", url]);
    assert_eq!(list_tags(&agent.get_url(FAR_1)), list_tags("."));

    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 1 << 20})).expect_status(200);
    expect_endorsement(cluster, "size-limited", |node_name, name| {
        local.commit_file("file", name);
        local.run_git(&["push", &agent.get_url(node_name), "main"]);
    });
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 50_000})).expect_status(200);
    local.commit_file("file", generate_random_bytes(50_000));
    assert_contains(&local.run_failing_git(&["push", &agent.get_url(FAR_1), "main"]), "max_stored_size");

    // A reservation for the stored blob would exceed `max_stored_size`, so that each repetition would need a barrier.
    let remote = cluster.create_remote();
    let text = String::from_iter(generate_random_bytes(55_000).iter().map(|byte| format!("{byte:02x}")));
    let commit_text = |node_name: &str, name: &str| {
        remote.create_commit(node_name, &build_file_commit(&format!("refs/heads/{name}"), None, &text));
    };
    commit_text(EAST_1, "main");
    let is_indexed =
        |name| remote.send_get(name, "").expect_json(200)["stored_bytes"].as_u64() > Some(55_000);
    wait_until("stored_bytes includes the blob", || NODE_NAMES.into_iter().all(is_indexed));
    remote.call_api(EAST_1, "PATCH", "", &json!({"max_stored_size": 100_000})).expect_status(200);
    expect_endorsement(cluster, "stored-blob", commit_text);

    for stage in ["advertisement", "admission", "validation", "commit"] {
        let metric = format!("refquorum_push_stage_seconds_count{{stage=\"{stage}\"}}");
        assert!(NODE_NAMES.iter().any(|name| read_node_metric(cluster, name, &metric) > 0), "stage={stage}");
    }
}
