//! Git commands that depend on unreachable objects, which differ between replicas and which collections remove.

use std::process::Output;

use refquorum_git::delta::DeltaEncoder;
use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use serde_json::json;

use crate::disks::read_counter;
use crate::harness::pack::{FORMAT, add_commit, add_object, add_tree};
use crate::harness::*;

const TOPIC_COMMIT_COUNT: usize = 20;

/// Clones `topic` once with each of `clone_options`, and then squashes it, all while `WEST_1` is down.
fn clone_replaced_branch<const N: usize>(remote: &Remote, clone_options: [&str; N]) -> [GitRepository; N] {
    let (local, url) = (GitRepository::create_empty(), remote.get_url(EAST_1));
    local.commit_file("file", "base");
    local.run_git(&["push", &url, "main"]);
    remote.cluster.kill_nodes(&[WEST_1]);
    local.run_git(&["checkout", "-b", "topic"]);
    let format_commit = |index| {
        let parent = if index == 1 { "from main\n" } else { "" };
        format!("commit refs/heads/topic\ncommitter T <t> {} +0000\ndata 0\n{parent}", 4_000_000_000 + index)
    };
    let commits: String = (1..TOPIC_COMMIT_COUNT).map(format_commit).collect();
    local.run_git_with_input(&["fast-import"], commits.as_bytes());
    local.run_git(&["push", &url, "topic"]);
    let clones = clone_options.map(|option| GitRepository::clone_remote(&[option, "--branch=topic", &url]));
    local.run_git(&["checkout", "main"]);
    local.commit_file("file", "squashed");
    local.run_git(&["push", "--force", &url, "main", "main:topic"]);
    remote.cluster.restart_nodes(&[WEST_1]);
    remote.wait_until_converged(EAST_1);
    clones
}

/// Runs a version 0 fetch whose first pack request reaches `EAST_1`. The others reach `WEST_1`, after `after_first`.
fn fetch_through_two_nodes(
    remote: &Remote,
    clone: &GitRepository,
    option: &str,
    after_first: impl FnOnce(),
) -> Output {
    let (proxy, mut request_count, mut after_first) = (GitProxy::new(remote), 0, Some(after_first));
    clone.run_git(&["remote", "set-url", "origin", &proxy.get_url()]);
    let command = clone.create_command(&["-c", "protocol.version=0", "fetch", option]);
    let output = proxy.run_command(command, |is_listing| {
        request_count += usize::from(!is_listing);
        after_first.take_if(|_| request_count > 1).into_iter().for_each(|after_first| after_first());
        if request_count > 1 { WEST_1 } else { EAST_1 }
    });
    assert!(request_count > 1, "request_count={request_count}: {output:?}");
    output
}

#[test]
fn completes_fetches_through_a_node_that_missed_the_commits_of_the_client() {
    let cluster = TestCluster::start_private(&[]);
    let cases = [("--single-branch", "--quiet"), ("--depth=1", "--unshallow"), ("--depth=1", "--deepen=2")];
    for (clone_option, fetch_option) in cases {
        let remote = cluster.create_remote();
        let [clone] = clone_replaced_branch(&remote, [clone_option]);
        let output = fetch_through_two_nodes(&remote, &clone, fetch_option, || {});
        assert!(output.status.success(), "fetch_option={fetch_option}: {output:?}");
        clone.check_objects();
        let expected_count = if fetch_option == "--deepen=2" { 1 } else { TOPIC_COMMIT_COUNT };
        assert_eq!(clone.count_commits("topic"), expected_count, "fetch_option={fetch_option}");
    }
}

#[test]
fn unshallows_a_replaced_branch_through_a_node_that_missed_it() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let [clone] = clone_replaced_branch(&remote, ["--depth=1"]);
    clone.run_git(&["fetch", "--unshallow", &remote.get_url(WEST_1), "topic"]);
    assert_eq!(clone.count_commits("topic"), TOPIC_COMMIT_COUNT);
}

#[test]
fn refuses_the_pack_for_a_commit_that_was_collected_after_it_was_unshallowed() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let [clone, other_clone] = clone_replaced_branch(&remote, ["--depth=1", "--depth=2"]);
    let output = fetch_through_two_nodes(&remote, &clone, "--unshallow", || {
        for node_name in NODES {
            remote.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
        }
    });
    assert!(!output.status.success(), "{output:?}");
    clone.check_objects();
    // A commit that was collected before the command stays shallow, as with stock Git.
    let output = fetch_through_two_nodes(&remote, &other_clone, "--unshallow", || {});
    assert!(output.status.success(), "{output:?}");
    assert_eq!(other_clone.count_commits("topic"), 2);
}

#[test]
fn refuses_the_pack_after_a_rolling_restart_has_erased_the_record_of_its_list() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let [clone] = clone_replaced_branch(&remote, ["--depth=1"]);
    let output = fetch_through_two_nodes(&remote, &clone, "--unshallow", || {
        for node_name in NODES {
            remote.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
        }
        for node_name in NODES {
            cluster.kill_nodes(&[node_name]);
            cluster.restart_nodes(&[node_name]);
        }
        remote.wait_for_refs(WEST_1);
    });
    assert!(!output.status.success(), "{output:?}");
    clone.check_objects();
    // Only a fetch that can conflict with a lost record is refused.
    let other_clone = GitRepository::clone_remote(&["--depth=1", &remote.get_url(WEST_1)]);
    other_clone.run_git(&["-c", "protocol.version=0", "fetch", "--unshallow"]);
    assert_eq!(other_clone.count_commits("main"), 2);
}

#[test]
fn deepens_a_branch_that_is_deleted_between_two_requests() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let url = remote.get_url(EAST_1);
    local.commit_file("file", "base");
    local.run_git(&["checkout", "-b", "topic"]);
    (0..4).for_each(|index| _ = local.commit_file("file", index.to_string()));
    local.run_git(&["push", &url, "main", "topic"]);
    let clone = GitRepository::clone_remote(&["--depth=1", "--no-single-branch", &url]);
    local.run_git(&["checkout", "main"]);
    local.commit_file("file", "changed");
    local.run_git(&["push", &url, "main"]);
    let output = fetch_through_two_nodes(&remote, &clone, "--deepen=2", || {
        _ = local.run_git(&["push", &url, ":topic"])
    });
    assert!(output.status.success(), "{output:?}");
    assert_eq!(clone.count_commits("origin/topic"), 3);
    clone.check_objects();
}

#[test]
fn shortens_no_branch_if_another_is_deleted_between_two_requests() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let url = remote.get_url(EAST_1);
    (0..6).for_each(|index| _ = local.commit_file("file", index.to_string()));
    local.run_git(&["checkout", "-b", "topic", "main~2"]);
    local.commit_file("file", "topic");
    local.run_git(&["checkout", "--orphan", "other"]);
    local.commit_file("file", "other");
    local.run_git(&["push", "--all", &url]);
    let clone = GitRepository::clone_remote(&["--single-branch", &url]);
    clone.run_git(&["remote", "set-branches", "origin", "*"]);
    clone.run_git(&["fetch", "--depth=1", "origin", "topic"]);
    let output = fetch_through_two_nodes(&remote, &clone, "--deepen=2", || {
        _ = local.run_git(&["push", &url, ":topic"])
    });
    assert_eq!(clone.count_commits("origin/main"), 6, "{output:?}");
}

#[test]
fn deepens_after_the_collection_of_a_commit_that_an_earlier_fetch_sent() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let url = remote.get_url(EAST_1);
    (0..6).for_each(|index| _ = local.commit_file("file", index.to_string()));
    local.run_git(&["checkout", "-b", "topic"]);
    local.commit_file("file", "topic");
    local.run_git(&["push", &url, "main", "topic"]);
    let clones = [(); 3].map(|()| GitRepository::clone_remote(&["--depth=1", "--no-single-branch", &url]));
    let deepen_clone =
        |index: usize| clones[index].run_git(&["-c", "protocol.version=0", "fetch", "--deepen=2"]);
    deepen_clone(0);
    local.run_git(&["push", &url, ":topic"]);
    deepen_clone(1);
    for node_name in NODES {
        remote.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    }
    for (index, expected_count) in [(1, 5), (2, 3)] {
        deepen_clone(index);
        assert_eq!(clones[index].count_commits("main"), expected_count, "index={index}");
    }
}

#[test]
fn unshallows_many_commits_beside_many_absent_ones() {
    let cluster = TestCluster::get_shared();
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let (tree, mut oids) = (add_tree(&mut pack, FileMode::FILE, []), Vec::new());
    (0..2000).for_each(|_| oids.push(add_commit(&mut pack, tree, oids.last().map(String::as_str))));
    let tip = oids.last().unwrap().clone();
    remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&tip))], &pack.finish_pack().unwrap());
    oids.extend(
        (0..2000u32)
            .map(|index| hash_object(FORMAT, ObjectKind::Blob, &index.to_be_bytes()).unwrap().to_string()),
    );
    let shallow_lines: String = oids.iter().map(|oid| format!("0034shallow {oid}")).collect();
    for ending in ["0000", "00000009done\n"] {
        let request = format!("0031want {tip}{shallow_lines}0015deepen 2147483647{ending}");
        let response = remote.send_git_request(EAST_1, "git-upload-pack", &[], request.as_bytes());
        assert_contains(&response.unwrap().expect_status(200).text, &format!("unshallow {tip}"));
    }
}

#[test]
fn leaves_the_clone_intact_if_an_excluded_ref_advances_between_two_requests() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let url = remote.get_url(EAST_1);
    (0..6).for_each(|index| _ = local.commit_file("file", index.to_string()));
    local.run_git(&["push", &url, "main", "main~4:refs/heads/release"]);
    let clone = GitRepository::clone_remote(&["--depth=1", &url]);
    let merge = local.run_git(&["commit-tree", "-m", "Merge", "-p", "main", "-p", "main~4", "main^{tree}"]);
    local.run_git(&["push", &url, &format!("{merge}:{MAIN}")]);
    fetch_through_two_nodes(&remote, &clone, "--shallow-exclude=release", || {
        local.run_git(&["push", &url, "main~2:refs/heads/release"]);
    });
    clone.check_objects();
}

#[test]
fn excludes_a_ref_after_a_rolling_restart_has_erased_the_records() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let url = remote.get_url(EAST_1);
    (0..6).for_each(|index| _ = local.commit_file("file", index.to_string()));
    local.run_git(&["push", &url, "main", "main~4:refs/heads/release"]);
    let [linear_clone, merged_clone] = [(); 2].map(|()| GitRepository::clone_remote(&["--depth=1", &url]));
    let restart_nodes = || {
        for node_name in NODES {
            cluster.kill_nodes(&[node_name]);
            cluster.restart_nodes(&[node_name]);
        }
        remote.wait_for_refs(WEST_1);
    };
    local.commit_file("file", "6");
    local.run_git(&["push", &url, "main"]);
    let output = fetch_through_two_nodes(&remote, &linear_clone, "--shallow-exclude=release", restart_nodes);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(linear_clone.count_commits("origin/main"), 5);
    linear_clone.run_failing_git(&["cat-file", "-e", &local.resolve_revision("main~5")]);

    // The merge is a boundary, so only the pack itself can ensure that `main` gets the history of the first list.
    let merge = local.run_git(&["commit-tree", "-m", "Merge", "-p", "main", "-p", "main~5", "main^{tree}"]);
    local.run_git(&["push", &url, &format!("{merge}:{MAIN}")]);
    let output = fetch_through_two_nodes(&remote, &merged_clone, "--shallow-exclude=release", || {
        local.run_git(&["push", &url, "main~3:refs/heads/release"]);
        restart_nodes();
    });
    assert!(output.status.success(), "{output:?}");
    assert_eq!(merged_clone.count_commits("main"), 4);
    merged_clone.check_objects();
}

/// Stores the objects of `pack` on `node_name` alone, with a push that fails because `tree` is no commit.
fn store_on_one_replica(remote: &Remote, node_name: &str, pack: PackWriter, tree: &str) {
    let report =
        remote.send_raw_push(node_name, "", &[(MAIN, None, Some(tree))], &pack.finish_pack().unwrap());
    assert_contains(&report, "must point to a commit");
}

#[test]
fn refuses_a_push_while_the_only_replica_with_its_prerequisite_is_paused() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, mut pack, mut child_pack) =
        (cluster.create_remote(), PackWriter::new(FORMAT), PackWriter::new(FORMAT));
    let tree = add_tree(&mut pack, FileMode::FILE, []);
    let parent = add_commit(&mut pack, tree, None);
    store_on_one_replica(&remote, FAR_1, pack, &tree.to_string());
    let child = add_commit(&mut child_pack, tree, Some(&parent));
    let pushes = [
        (EAST_1, "refs/heads/a", &child, child_pack),
        (WEST_1, "refs/heads/b", &parent, PackWriter::new(FORMAT)),
    ]
    .map(|(node_name, name, oid, pack)| (node_name, name, oid, pack.finish_pack().unwrap()));
    cluster.pause_node(FAR_1).unwrap();
    for (node_name, name, oid, pack) in &pushes {
        assert_contains(&remote.send_raw_push(node_name, "", &[(name, None, Some(oid))], pack), "no quorum");
    }
    cluster.resume_node(FAR_1).unwrap();
    for (node_name, name, oid, pack) in &pushes {
        wait_until("the push is not refused", || {
            let report = remote.send_raw_push(node_name, "", &[(name, None, Some(oid))], pack);
            assert!(report.contains("ok refs/") || report.contains("no quorum"), "{report}");
            report.contains("ok refs/")
        });
    }
}

#[test]
fn accepts_a_thin_push_whose_base_is_collected_during_its_validation() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, base) = (cluster.create_remote(), vec![b'a'; 8 << 20]);
    for node_name in [EAST_1, EAST_2] {
        let mut pack = PackWriter::new(FORMAT);
        let blob = add_object(&mut pack, ObjectKind::Blob, &base);
        let tree = add_tree(&mut pack, FileMode::FILE, [blob]);
        store_on_one_replica(&remote, node_name, pack, &tree.to_string());
    }
    let (mut pack, base_oid) =
        (PackWriter::new(FORMAT), hash_object(FORMAT, ObjectKind::Blob, &base).unwrap());
    let add_delta = |index| {
        let mut delta = DeltaEncoder::new(base.len(), base.len() + 1);
        delta.copy_range(0, base.len());
        delta.insert_bytes(&[index]);
        pack.add_ref_delta(&base_oid, &delta.into_bytes());
        hash_object(FORMAT, ObjectKind::Blob, &[&base[..], &[index]].concat()).unwrap()
    };
    let blobs: Vec<_> = (0..60).map(add_delta).collect();
    let tree = add_tree(&mut pack, FileMode::FILE, blobs);
    let (oid, pack) = (add_commit(&mut pack, tree, None), pack.finish_pack().unwrap());
    let count_validations = || read_counter(&cluster, EAST_1, "validated_packs_total");
    // The first validation ends at the size limit of an asynchronous worker.
    let expected_count = count_validations() + 2;
    let report = std::thread::scope(|scope| {
        let push = scope.spawn(|| remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&oid))], &pack));
        wait_until("the validation has started", || count_validations() >= expected_count);
        remote.call_api(EAST_1, "POST", "/gc", &json!({})).expect_status(200);
        push.join().unwrap()
    });
    assert_contains(&report, "ok refs/heads/main");
}
