//! Pushes whose packs are streamed to the replicas during the upload.

use serde_json::Value;

use crate::harness::*;

fn get_spooled_size(cluster: &TestCluster, node_name: &str) -> u64 {
    let entries = std::fs::read_dir(cluster.get_node(node_name).data_directory.join("spool")).unwrap();
    entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

#[test]
fn replicates_a_pack_whose_upload_outlasts_its_streams_or_its_repository() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", generate_random_bytes(1 << 20));
    let body = build_creation(MAIN, &oid, &local.create_pack(&[&oid]));
    let start_upload = |remote: &Remote| {
        let upload = remote.start_upload(EAST_1, &body);
        wait_until("every replica has most of the upload", || {
            NODES.iter().all(|node_name| get_spooled_size(&cluster, node_name) > 512 << 10)
        });
        upload
    };
    let wait_for_empty_spools = || {
        wait_until("no replica has a spool file", || {
            NODES.iter().all(|node_name| get_spooled_size(&cluster, node_name) == 0)
        })
    };

    drop(start_upload(&remote));
    wait_for_empty_spools();

    // The other nodes have deleted and created the repository, so the coordinator may not know it yet.
    let mut upload = start_upload(&remote);
    remote.call_api(WEST_1, "DELETE", "", &Value::Null).expect_status(204);
    remote.call_api(WEST_1, "PUT", "", &Value::Null).expect_status(201);
    assert_contains(&upload.finish_upload(), &format!("ok {MAIN}"));
    local.assert_mirrored_at(&remote.get_url(WEST_2));
    wait_for_empty_spools();

    let (remote, restarted_names) = (cluster.create_remote(), [WEST_1, WEST_2, FAR_1]);
    let mut upload = start_upload(&remote);
    cluster.kill_nodes(&restarted_names);
    cluster.restart_nodes(&restarted_names);
    remote.wait_for_refs(EAST_1);
    assert_contains(&upload.finish_upload(), &format!("ok {MAIN}"));
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    remote.wait_for_refs(FAR_1);
    local.assert_mirrored_at(&remote.get_url(FAR_1));
}
