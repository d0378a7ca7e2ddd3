//! The guarantees while nodes are killed, paused, partitioned or lose their disks.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use serde_json::{Value, json};

use crate::harness::*;

/// Commits and pushes `main` through `node_name`, and returns the new oid.
#[track_caller]
fn push_commit(remote: &Remote, local: &GitRepository, node_name: &str) -> String {
    local.run_git(&["commit", "--allow-empty", "-m", node_name]);
    local.run_git(&["push", &remote.get_url(node_name), "main"]);
    local.resolve_revision("main")
}

#[test]
fn serves_pushes_and_reads_with_any_two_nodes_killed() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    for killed_nodes in [[EAST_1, EAST_2], [WEST_1, FAR_1], [EAST_2, WEST_2]] {
        cluster.kill_nodes(&killed_nodes);
        let live_nodes: Vec<_> = NODES.into_iter().filter(|name| !killed_nodes.contains(name)).collect();
        for writer_node in &live_nodes {
            let oid = push_commit(&remote, &local, writer_node);
            for reader_node in &live_nodes {
                assert_eq!(
                    remote.read_ref(reader_node, MAIN).as_ref(),
                    Some(&oid),
                    "{killed_nodes:?} are killed"
                );
            }
        }
        local.assert_mirrored_at(&remote.get_url(live_nodes[0]));
        for node_name in killed_nodes {
            cluster.start_node(node_name).unwrap();
            assert_eq!(remote.wait_for_refs(node_name), local.list_refs(), "first answer of {node_name}");
            cluster.wait_until_ready(node_name, TIMEOUT).unwrap();
            local.assert_mirrored_at(&remote.get_url(node_name));
        }
    }
}

#[test]
fn refuses_pushes_and_reads_with_three_nodes_killed() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = push_commit(&remote, &local, EAST_1);
    let killed_nodes = [EAST_2, WEST_1, FAR_1];
    cluster.kill_nodes(&killed_nodes);
    for node_name in [EAST_1, WEST_2] {
        let responses = [
            remote.send_get(node_name, "/refs/heads/main"),
            remote.update_refs(node_name, &[("refs/heads/new", None, Some(&oid))]),
        ];
        for response in responses {
            assert!(response.is_refused() && response.headers.contains_key("Retry-After"), "{response:?}");
        }
        assert_contains(
            &local.run_failing_git(&["push", &remote.get_url(node_name), "main:refs/heads/new"]),
            "no quorum",
        );
    }
    cluster.restart_nodes(&killed_nodes);
    remote.assert_refs(&[(MAIN, &oid)]);
    push_commit(&remote, &local, EAST_1);
}

#[test]
fn paused_or_partitioned_node_never_answers_an_older_value() {
    // The partition must reach the proxy in `dev up` and the one in its child process.
    let cluster = TestCluster::start_private(&["--proxy-processes=2"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    push_commit(&remote, &local, FAR_1);
    cluster.pause_node(FAR_1).unwrap();
    push_commit(&remote, &local, EAST_1);
    cluster.resume_node(FAR_1).unwrap();
    assert_eq!(remote.wait_for_refs(FAR_1), local.list_refs());

    cluster.partition_nodes(&[EAST_1, EAST_2]).unwrap();
    push_commit(&remote, &local, WEST_1);
    for node_name in [EAST_1, EAST_2] {
        let response = remote.send_get(node_name, "/refs/heads/main");
        assert!(response.is_refused(), "{response:?}");
    }
    cluster.heal_partition().unwrap();
    for node_name in [EAST_1, EAST_2] {
        assert_eq!(remote.wait_for_refs(node_name), local.list_refs());
    }
}

#[test]
fn partitioned_node_never_answers_for_a_new_repository_from_the_deleted_one() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("secret", "content");
    local.run_git(&["push", &remote.get_url(FAR_1), "main"]);
    let with_old_token = remote.issue_token(&["refs/*"], 3600);
    cluster.partition_nodes(&[FAR_1]).unwrap();
    remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    remote.call_api(EAST_1, "PUT", "", &json!({"default_branch": "trunk"})).expect_status(201);

    let fetch_body = format!("0032want {oid}\n00000009done\n");
    let commit_request = json!({
        "ref": "refs/heads/new", "old_oid": null, "parent_oid": oid, "message": "Test",
        "author": {"name": "A", "email": "a@example.com"}, "changes": [{"path": "absent", "delete": true}],
    });
    for remote_with_token in [&with_old_token, &remote.issue_token(&["refs/*"], 3600), &remote] {
        let responses = [
            remote_with_token.send_git_request(FAR_1, "git-upload-pack", &[], fetch_body.as_bytes()).unwrap(),
            remote_with_token.send_get(FAR_1, &format!("/files/secret?revision={oid}")),
            remote_with_token.call_api(FAR_1, "POST", "/commits", &commit_request),
            remote_with_token.update_refs(FAR_1, &[(MAIN, Some(&oid), None)]),
        ];
        assert_eq!(responses.map(|response| response.status), [503; 4]);
    }
}

#[test]
fn killing_all_nodes_during_pushes_loses_nothing_acknowledged() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    let (push_count, is_killed) = (AtomicUsize::new(0), AtomicBool::new(false));
    let push_until_killed = |node_name: &str| {
        let mut acknowledged_refs = Vec::new();
        for index in (0..).take_while(|_| !is_killed.load(Ordering::Relaxed)) {
            let ref_name = format!("refs/heads/{node_name}/{index}");
            let oid = local.run_git(&["commit-tree", "main^{tree}", "-p", "main", "-m", &ref_name]);
            let mut command =
                local.create_command(&["push", &remote.get_url(node_name), &format!("{oid}:{ref_name}")]);
            if command.output().unwrap().status.success() {
                acknowledged_refs.push((ref_name, oid));
            }
            push_count.fetch_add(1, Ordering::Relaxed);
        }
        acknowledged_refs
    };
    let acknowledged_refs = std::thread::scope(|scope| {
        let threads = NODES.map(|node_name| scope.spawn(|| push_until_killed(node_name)));
        wait_until("30 pushes have ended", || push_count.load(Ordering::Relaxed) >= 30);
        cluster.kill_nodes(&NODES);
        is_killed.store(true, Ordering::Relaxed);
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert!(acknowledged_refs.len() >= 30, "{acknowledged_refs:?}");

    cluster.restart_nodes(&NODES);
    for node_name in NODES {
        let mirror = GitRepository::clone_remote(&["--mirror", &remote.get_url(node_name)]);
        mirror.check_objects();
        let actual_refs = mirror.list_refs();
        for (ref_name, oid) in acknowledged_refs.iter().cloned().chain(local.list_refs()) {
            assert_eq!(actual_refs.get(&ref_name), Some(&oid), "{ref_name} on {node_name}");
        }
    }
}

#[test]
fn status_routes_show_a_stopped_node_and_its_rebuild() {
    // At this rate, the copy of the repository outlasts the test.
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=copy_rate=4KiB"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", generate_random_bytes(1 << 20));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    let wait_for_state = |expected: &str| {
        wait_until(&format!("west-1 is {expected}"), || {
            let listing = remote.send_get(EAST_1, "/replicas").expect_json(200);
            let mut replicas = listing["replicas"].as_array().unwrap().iter();
            replicas.all(|replica| {
                replica["state"] == if replica["node"] == WEST_1 { expected } else { "voting" }
            })
        });
    };
    cluster.kill_nodes(&[WEST_1]);
    wait_for_state("unreachable");
    fs::remove_dir_all(&cluster.get_node(WEST_1).data_directory).unwrap();
    cluster.start_node(WEST_1).unwrap();
    wait_for_state("joining");
    assert_eq!(remote.wait_for_refs(WEST_1), local.list_refs());
    cluster.send_request(WEST_1, "GET", "/readyz", &[], &[]).unwrap().expect_status(503);
    cluster.send_request(EAST_1, "GET", "/readyz", &[], &[]).unwrap().expect_status(200);
}

#[test]
fn erased_and_restored_disks_are_repaired_before_they_vote() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    let restored_directory = &cluster.get_node(EAST_2).data_directory;
    let backup_directory = restored_directory.with_extension("backup");
    cluster.kill_node(EAST_2).unwrap();
    expect_success(Command::new("cp").arg("-a").arg(restored_directory).arg(&backup_directory));
    cluster.restart_nodes(&[EAST_2]);

    // Only west-1 keeps this commit once both east disks are lost.
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    push_commit(&remote, &local, EAST_1);
    cluster.kill_nodes(&[EAST_1, EAST_2, WEST_1]);
    fs::remove_dir_all(&cluster.get_node(EAST_1).data_directory).unwrap();
    fs::remove_dir_all(restored_directory).unwrap();
    fs::rename(backup_directory, restored_directory).unwrap();
    for node_name in [EAST_1, EAST_2, WEST_2, FAR_1] {
        cluster.start_node(node_name).unwrap();
    }
    for node_name in [WEST_2, FAR_1] {
        wait_until("the node listens", || {
            cluster.send_request(node_name, "GET", "/healthz", &[], &[]).is_ok()
        });
        let response = remote.send_get(node_name, "/refs/heads/main");
        assert!(response.is_refused(), "{response:?}");
    }

    cluster.restart_nodes(&NODES);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    push_commit(&remote, &local, EAST_2);
    for node_name in [EAST_1, EAST_2] {
        local.assert_mirrored_at(&remote.get_url(node_name));
    }
}
