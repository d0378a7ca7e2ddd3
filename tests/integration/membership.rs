//! Adding, draining, replacing, removing and dedicating nodes while clients write.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::*;

const EAST_3: &str = "east-3";

fn change_node(cluster: &TestCluster, node_name: &str, command: &str) -> Response {
    cluster.call_api(WEST_1, "POST", &format!("cluster/nodes/{node_name}/{command}"), &Value::Null)
}

fn remove_node(cluster: &TestCluster, node_name: &str) -> Response {
    cluster.call_api(WEST_1, "DELETE", &format!("cluster/nodes/{node_name}"), &Value::Null)
}

/// Takes effect at the next start of the node.
fn set_copy_rate(cluster: &TestCluster, node_name: &str, copy_rate: &str) {
    let config_file = cluster.get_config_file(node_name);
    let mut config: toml::Table = fs::read_to_string(&config_file).unwrap().parse().unwrap();
    config["copy_rate"] = copy_rate.into();
    fs::write(&config_file, config.to_string()).unwrap();
}

#[test]
fn adds_drains_and_removes_a_node_under_load() {
    let mut cluster = TestCluster::start_private(&["--set", "group_count=16"]);
    assert_eq!(change_node(&cluster, EAST_1, "drain").expect_error(422), "invalid_request");
    let node = cluster.add_node("east").unwrap();
    cluster.description.nodes.push(node);
    cluster.wait_until_ready(EAST_3, TIMEOUT).unwrap();
    let workload = Workload::create_repositories(&cluster, 6);
    workload.run_under_load(&[EAST_1, EAST_3, WEST_1, FAR_1], || {
        cluster.wait_until_settled(WEST_1);
        assert!(cluster.read_node_status(WEST_1, EAST_3)["seat_count"].as_u64() >= Some(10));
        assert_contains(&remove_node(&cluster, EAST_1).expect_status(422).text, "still holds");
        change_node(&cluster, EAST_1, "drain").expect_status(200);
        wait_until("east-1 has removed its data", || {
            let status = cluster.read_node_status(WEST_1, EAST_1);
            status["seat_count"] == 0 && status["retained_group_count"] == 0
        });
        // The seats return to a node whose replicas of them were removed.
        change_node(&cluster, EAST_1, "activate").expect_status(200);
        change_node(&cluster, EAST_2, "drain").expect_status(200);
        cluster.wait_until_settled(WEST_1);
    });

    // A node without seats creates, renames and lists.
    assert_eq!(cluster.read_node_status(WEST_1, EAST_2)["seat_count"], 0);
    cluster.call_api(EAST_2, "PUT", "repos/other/old", &Value::Null).expect_status(201);
    cluster
        .call_api(EAST_2, "POST", "repos/other/old/rename", &json!({"name": "other/new"}))
        .expect_status(200);
    let listing = cluster.call_api(EAST_2, "GET", "repos/other", &Value::Null).expect_status(200).text;
    assert!(listing.contains("other/new") && !listing.contains("other/old"), "{listing}");

    remove_node(&cluster, EAST_2).expect_status(200);
    assert_eq!(cluster.wait_until_settled(WEST_1)["nodes"].as_array().unwrap().len(), 5);
    cluster.kill_nodes(&[EAST_2, WEST_1, WEST_2]);
    workload.assert_complete(EAST_1);
}

#[test]
fn replaces_a_node_that_stays_down_but_not_a_site() {
    const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(6);
    let timeout_setting = format!("replacement_timeout={}s", REPLACEMENT_TIMEOUT.as_secs());
    let arguments = ["--sites=east=3,west=3,far=1", "--set", "group_count=8", "--set", &timeout_setting];
    let cluster = TestCluster::start_private(&arguments);
    let workload = Workload::create_repositories(&cluster, 3);
    workload.run_under_load(&[EAST_2, FAR_1], || {
        cluster.kill_nodes(&[WEST_1, WEST_2, "west-3"]);
        let read_west_states =
            || [WEST_1, WEST_2, "west-3"].map(|name| cluster.read_node_status(EAST_2, name)["state"].take());
        std::thread::sleep(2 * REPLACEMENT_TIMEOUT);
        assert_eq!(read_west_states(), ["active"; 3]);
        // The end of the outage restarts the timeout of west-3. Load can only prolong the measured time.
        let return_time = Instant::now();
        [WEST_1, WEST_2].into_iter().for_each(|node_name| cluster.start_node(node_name).unwrap());
        wait_until("west-3 is dead", || cluster.read_node_status(EAST_2, "west-3")["state"] == "dead");
        assert!(return_time.elapsed() >= REPLACEMENT_TIMEOUT, "elapsed={:?}", return_time.elapsed());
        assert_eq!(read_west_states(), ["active", "active", "dead"]);
        wait_until("west-3 has no seat", || cluster.read_node_status(EAST_2, "west-3")["seat_count"] == 0);
        cluster.wait_until_settled(EAST_2);
        cluster.kill_node(EAST_1).unwrap();
        wait_until("east-1 has no seat", || cluster.read_node_status(EAST_2, EAST_1)["seat_count"] == 0);
        cluster.wait_until_settled(EAST_2);
    });
    assert_eq!(cluster.read_node_status(EAST_2, EAST_1)["state"], "dead");
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    workload.assert_complete(EAST_3);
}

#[test]
fn move_resumes_after_a_crash_and_survives_two_lost_disks() {
    let arguments = ["--sites=east=3,west=2,far=1", "--set", "group_count=1", "--set", "copy_rate=32KiB"];
    let cluster = TestCluster::start_private(&arguments);
    let workload = Workload::create_repositories(&cluster, 2);
    // Each name prolongs a pass of the copy, so that the test observes it.
    let (empty_remotes, mut later_remotes) = ([(); 12].map(|()| cluster.create_remote()), Vec::new());
    let has_seat = |node_name: &&str| cluster.read_node_status(WEST_1, node_name)["seat_count"] == 1;
    let (occupants, spares): (Vec<_>, Vec<_>) = [EAST_1, EAST_2, EAST_3].into_iter().partition(has_seat);
    let read_copied_count =
        || cluster.read_node_status(spares[0], spares[0])["copied_repository_count"].as_u64().unwrap();
    // At this rate the first pass takes about a minute, so the kill interrupts it.
    cluster.kill_node(spares[0]).unwrap();
    set_copy_rate(&cluster, spares[0], "2KiB");
    cluster.restart_nodes(&[spares[0]]);
    workload.run_under_load(&[WEST_1, occupants[0]], || {
        change_node(&cluster, occupants[0], "drain").expect_status(200);
        wait_until("the first pass has begun", || read_copied_count() > 0);
        cluster.kill_node(spares[0]).unwrap();
        workload.wait_for_pushes();
        assert_eq!(cluster.read_node_status(WEST_1, occupants[0])["voting_seat_count"], 1);
        // Without five voters, the move stays pending after its first pass.
        cluster.kill_node(FAR_1).unwrap();
        set_copy_rate(&cluster, spares[0], "32KiB");
        cluster.start_node(spares[0]).unwrap();
        wait_until("the first pass has listed the repositories", || {
            cluster.read_node_status(WEST_1, spares[0])["copied_repository_count"].as_u64() > Some(0)
        });
        later_remotes.extend([(); 100].map(|()| cluster.create_remote()));
        cluster.start_node(FAR_1).unwrap();
        wait_until("the seat has moved", || {
            cluster.read_node_status(WEST_1, spares[0])["joining_seat_count"] == 1
        });
        let first_pass_count = read_copied_count();
        wait_until("the second pass has begun", || read_copied_count() > first_pass_count);
        cluster.kill_node(spares[0]).unwrap();
        workload.wait_for_pushes();
    });

    // Two voters remain, so only the previous occupant can complete the seat.
    cluster.erase_nodes(&[WEST_1, WEST_2]);
    let restarted_nodes = [spares[0], WEST_1, WEST_2];
    restarted_nodes.iter().for_each(|node_name| set_copy_rate(&cluster, node_name, "128KiB"));
    cluster.restart_nodes(&restarted_nodes);
    // The first pass and the catch-up would hide a node that votes without repeating the interrupted page.
    // It copies each name that the first pass missed, and each repository that has a ref.
    let (copied_count, min_count) = (read_copied_count(), later_remotes.len() + workload.remotes.len());
    assert!(copied_count >= min_count as u64, "copied_count={copied_count}, min_count={min_count}");
    cluster.kill_nodes(&[occupants[0], occupants[1], FAR_1]);
    workload.assert_complete(spares[0]);
    for remote in empty_remotes.iter().chain(&later_remotes) {
        assert!(remote.wait_for_refs(spares[0]).is_empty(), "{}", remote.name);
    }
}

#[test]
fn rebuild_of_one_repository_resumes_after_its_complete_packs() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1", "--set", "copy_rate=2MiB"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    // Four large pushes form a pack. The two packs share the rate, so the first is complete after 4.8 MB.
    for size in [[600_000; 4], [2_000_000; 4]].concat() {
        local.commit_file("file", (0..size).map(|_| rand::random()).collect::<Vec<u8>>());
        local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    }
    remote.wait_until_converged(WEST_1);
    let read_copied_bytes = || cluster.read_node_status(WEST_1, EAST_1)["copied_bytes"].as_u64();
    cluster.erase_nodes(&[EAST_1]);
    cluster.start_node(EAST_1).unwrap();
    wait_until("the first pack is stored", || read_copied_bytes() > Some(7_500_000));
    cluster.kill_node(EAST_1).unwrap();
    cluster.restart_nodes(&[EAST_1]);
    let copied_bytes = read_copied_bytes().unwrap();
    assert!(copied_bytes < 9_000_000, "copied_bytes={copied_bytes}");
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

#[test]
fn erased_node_joins_although_its_configured_peers_are_gone() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    cluster.kill_nodes(&[WEST_1]);
    cluster.erase_nodes(&[EAST_1]);
    let config_file = cluster.get_config_file(EAST_1);
    let mut config: toml::Table = fs::read_to_string(&config_file).unwrap().parse().unwrap();
    config["peers"].as_array_mut().unwrap().retain(|peer| peer["name"].as_str() == Some(WEST_1));
    fs::write(&config_file, config.to_string()).unwrap();
    cluster.restart_nodes(&[EAST_1]);
    assert_eq!(cluster.read_node_status(EAST_2, EAST_1)["voting_seat_count"], 1);
}

#[test]
fn dedicates_nodes_to_a_repository() {
    let cluster = TestCluster::start_private(&["--sites=east=4,west=4,far=2", "--set", "group_count=8"]);
    let workload = Workload::create_repositories(&cluster, 1);
    let (remote, nodes) = (&workload.remotes[0], [EAST_3, "east-4", "far-2", "west-3", "west-4"]);
    let path = format!("cluster/dedications/{}", remote.name);
    cluster.call_api(EAST_1, "PUT", &path, &json!({"nodes": nodes[..4]})).expect_error(422);
    workload.run_under_load(&[EAST_1, EAST_3], || {
        cluster.call_api(EAST_1, "PUT", &path, &json!({"nodes": nodes})).expect_status(200);
        cluster.wait_until_settled(EAST_1);
    });
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["replicas"], json!(nodes));
    assert!(nodes.iter().all(|node_name| cluster.read_node_status(EAST_1, node_name)["seat_count"] == 1));
    workload.assert_complete(WEST_1);
    cluster.call_api(EAST_1, "DELETE", &path, &Value::Null).expect_status(200);
    assert_eq!(cluster.wait_until_settled(EAST_1)["dedicated_groups"], json!([]));
}

#[test]
fn deletion_can_be_undone_after_every_replica_was_copied() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(2));
    let (url, ref_name) = (remote.get_url(EAST_1), "refs/heads/work");
    local.run_git(&["push", &url, "main"]);
    let oid = local.commit_file("work", "1");
    for refspec in [format!("{oid}:{ref_name}"), format!(":{ref_name}")] {
        local.run_git(&["push", &url, &refspec]);
        remote.wait_until_converged(EAST_1);
    }
    for node_names in [&[EAST_1, WEST_1][..], &[EAST_2, FAR_1], &[WEST_2]] {
        cluster.erase_nodes(node_names);
        cluster.restart_nodes(node_names);
    }
    remote.call_api(WEST_2, "POST", "/gc", &json!({})).expect_status(200);
    assert_contains(&remote.send_get(WEST_2, &format!("/history/{ref_name}")).expect_status(200).text, &oid);
    let request = json!({"updates": [{"name": ref_name, "old_oid": null, "new_oid": oid}]});
    remote.call_api(WEST_2, "POST", "/ref-transactions", &request).expect_status(200);
}

#[test]
fn move_copies_the_history_of_updates_between_its_two_passes() {
    let cluster = TestCluster::start_private(&[
        "--sites=east=3,west=2,far=1",
        "--set",
        "group_count=1",
        "--set",
        "copy_rate=32KiB",
    ]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(2));
    let has_seat = |node_name: &&str| cluster.read_node_status(WEST_1, node_name)["seat_count"] == 1;
    let (occupants, spares): (Vec<_>, Vec<_>) = [EAST_1, EAST_2, EAST_3].into_iter().partition(has_seat);
    let url = remote.get_url(WEST_1);
    local.run_git(&["push", &url, "main"]);
    let _remotes = [(); 8].map(|()| cluster.create_remote());
    change_node(&cluster, occupants[0], "drain").expect_status(200);
    wait_until("the move is pending", || {
        cluster.read_node_status(WEST_1, spares[0])["incoming_seat_count"] == 1
    });
    // Without five voters, the move stays pending after its first pass.
    cluster.kill_node(FAR_1).unwrap();
    wait_until("the first pass has ended", || {
        cluster.read_node_status(WEST_1, spares[0])["copied_repository_count"].as_u64() >= Some(11)
    });
    let oid = local.commit_file("work", "1");
    local.run_git(&["push", &url, "main"]);
    local.run_git(&["push", "--force", &url, "main~:refs/heads/main"]);
    cluster.restart_nodes(&[FAR_1]);
    cluster.wait_until_settled(WEST_1);
    remote.call_api(spares[0], "POST", "/gc", &json!({})).expect_status(200);
    remote.send_get(spares[0], &format!("/commits/{oid}")).expect_status(200);
}

#[test]
fn revoked_token_is_refused_by_every_node_also_after_a_restart() {
    let cluster = TestCluster::start_private(&["--set", "group_count=8"]);
    let remote = cluster.create_remote();
    let [revoked, other] = [(); 2].map(|()| remote.issue_token(&[], 3600));
    revoked.send_get(EAST_2, "").expect_status(200);
    let request = json!({"token": revoked.token});
    cluster.call_api_with_token(&other.token, EAST_1, "POST", "tokens/revoke", &request).expect_status(403);
    cluster.call_api_with_token(&other.token, EAST_1, "GET", "cluster", &Value::Null).expect_status(403);
    cluster.kill_node(FAR_1).unwrap();
    cluster.call_api(EAST_1, "POST", "tokens/revoke", &request).expect_status(204);
    revoked.send_get(EAST_1, "").expect_status(401);
    cluster.kill_nodes(&NODES);
    cluster.restart_nodes(&NODES);
    for node_name in NODES {
        revoked.send_get(node_name, "").expect_status(401);
        other.send_get(node_name, "").expect_status(200);
    }
}

#[test]
fn lists_routes_and_forms_cells() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=group_count=3"]);
    let call_api = |method, path| cluster.call_api(WEST_1, method, path, &Value::Null).expect_json(200);
    assert_eq!(call_api("GET", "cluster")["cell_count"], 1);
    assert!(call_api("POST", "cluster/cells")["map_version"].is_u64());
    let groups: Vec<[String; 5]> =
        serde_json::from_value(call_api("GET", "cluster/routes")["groups"].take()).unwrap();
    let seat_count = groups.iter().flatten().filter(|name| *name == EAST_3).count();
    assert_eq!((groups.len(), seat_count), (3, 2));
}
