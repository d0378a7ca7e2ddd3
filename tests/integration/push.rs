//! Valid pushes.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::*;

#[test]
fn mirror_push_is_cloned_through_every_other_node() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(1000));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    for node_name in [EAST_2, WEST_1, WEST_2, FAR_1] {
        local.assert_mirrored_at(&remote.get_url(node_name));
    }
}

#[test]
fn accepts_thin_packs_through_every_node() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut content: String = (0..2000_u64).map(|line| format!("{}\n", line.pow(5))).collect();
    let mut old_oid = local.commit_file("file", &content);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    for node_name in NODES.iter().cycle().take(10) {
        content += node_name;
        let new_oid = local.commit_file("file", &content);
        assert!(local.create_pack(&[&new_oid, &format!("^{old_oid}")]).len() < 1000, "the pack is not thin");
        local.run_git(&["push", "--thin", &remote.get_url(node_name), "main"]);
        remote.assert_refs(&[(MAIN, &new_oid)]);
        old_oid = new_oid;
    }
    local.assert_mirrored_at(&remote.get_url(WEST_1));
}

#[test]
fn accepts_a_chunked_pack_larger_than_the_post_buffer() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut content = vec![0; 12 << 20];
    SmallRng::seed_from_u64(1).fill_bytes(&mut content);
    local.commit_file("large", &content);
    local.run_git(&["push", &remote.get_url(WEST_2), "main"]);
    content[1000] ^= 1;
    local.commit_file("large", &content);
    local.run_git(&["push", &remote.get_url(FAR_1), "main"]);
    local.assert_mirrored_at(&remote.get_url(EAST_2));
}

#[test]
fn creates_and_deletes_branches_and_tags() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["tag", "-m", "Version 1", "v1"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "v1"]);
    local.run_git(&["push", &remote.get_url(WEST_1), "main:refs/heads/a", "main:refs/tags/light"]);
    let tag_oid = local.resolve_revision("v1");
    remote.assert_refs(&[
        (MAIN, &oid),
        ("refs/heads/a", &oid),
        ("refs/tags/light", &oid),
        ("refs/tags/v1", &tag_oid),
    ]);

    local.run_git(&["push", &remote.get_url(FAR_1), "--delete", "a", "light", "v1"]);
    remote.assert_refs(&[(MAIN, &oid)]);
    local.run_git(&["push", &remote.get_url(EAST_2), "main:refs/heads/a/b"]);
    remote.assert_refs(&[(MAIN, &oid), ("refs/heads/a/b", &oid)]);
}

#[test]
fn forces_updates_with_and_without_a_lease() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let [first_oid, second_oid, third_oid] =
        ["1", "2", "3"].map(|content| local.commit_file("file", content));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let url = remote.get_url(WEST_1);
    assert_contains(&local.run_failing_git(&["push", &url, "main~1:main"]), "non-fast-forward");
    local.run_git(&["push", "--force", &url, "main~1:main"]);
    remote.assert_refs(&[(MAIN, &second_oid)]);

    let url = remote.get_url(FAR_1);
    let stale_lease = format!("--force-with-lease=main:{third_oid}");
    assert_contains(&local.run_failing_git(&["push", &stale_lease, &url, "main~2:main"]), "stale info");
    local.run_git(&["push", &format!("--force-with-lease=main:{second_oid}"), &url, "main~2:main"]);
    remote.assert_refs(&[(MAIN, &first_oid)]);
}

#[test]
fn applies_an_atomic_push_entirely_or_not_at_all() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let old_oid = local.commit_file("file", "1");
    local.run_git(&["push", "--atomic", &remote.get_url(EAST_1), "main", "main:refs/heads/a"]);
    let new_oid = local.commit_file("file", "2");
    let url = remote.get_url(WEST_2);
    assert_contains(
        &local.run_failing_git(&["push", "--atomic", &url, "main", "main:refs/heads/a/b"]),
        "remote rejected",
    );
    remote.assert_refs(&[(MAIN, &old_oid), ("refs/heads/a", &old_oid)]);

    assert_contains(
        &local.run_failing_git(&["push", &url, "main", "main:refs/heads/a/b"]),
        "[remote rejected] main -> a/b",
    );
    remote.assert_refs(&[(MAIN, &new_oid), ("refs/heads/a", &old_oid)]);
}

#[test]
fn concurrent_pushes_from_one_old_oid_have_one_winner() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut old_oid = local.commit_file("file", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    for round in 0..3 {
        let candidates = NODES.map(|node_name| {
            let oid = local.run_git(&["commit-tree", "main^{tree}", "-p", &old_oid, "-m", node_name]);
            (node_name, local.create_pack(&[&oid, &format!("^{old_oid}")]), oid)
        });
        let reports = std::thread::scope(|scope| {
            let threads = candidates.each_ref().map(|(node_name, pack, oid)| {
                scope
                    .spawn(|| remote.send_raw_push(node_name, "", &[(MAIN, Some(&old_oid), Some(oid))], pack))
            });
            threads.map(|thread| thread.join().unwrap())
        });
        let count_reports = |text| reports.iter().filter(|report| report.contains(text)).count();
        assert_eq!(
            (count_reports("ok refs/heads/main"), count_reports("stale")),
            (1, 4),
            "round={round}: {reports:?}"
        );
        old_oid = candidates[reports.iter().position(|report| !report.contains("stale")).unwrap()].2.clone();
        remote.assert_refs(&[(MAIN, &old_oid)]);
    }
}

/// Pushes a new commit of `clone` to `ref_name` through `node_name`, and returns the size of the request.
fn measure_push(remote: &Remote, clone: &GitRepository, node_name: &str, ref_name: &str) -> usize {
    clone.commit_file("new-file", clone.resolve_revision("HEAD"));
    let mut command =
        clone.create_command(&["push", "--verbose", &remote.get_url(node_name), &format!("HEAD:{ref_name}")]);
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{errors}");
    let size = errors.split_once("POST git-receive-pack (").and_then(|(_, text)| text.split_once(" bytes)"));
    size.unwrap_or_else(|| panic!("no request size in {errors}")).0.parse().unwrap()
}

#[test]
fn scoped_push_far_behind_main_sends_only_new_objects() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(3000));
    local.run_git(&["push", &remote.get_url(EAST_1), "main~2000:refs/heads/main"]);
    let agents = ["--no-single-branch", "--single-branch", "--depth=1"].map(|option| {
        let scope = format!("refs/heads/agents/{}", option.trim_start_matches('-'));
        let agent = remote.issue_token(&[&format!("{scope}/*")], 3600);
        let clones = [WEST_1, WEST_2]
            .map(|node_name| GitRepository::clone_remote(&[option, &agent.get_url(node_name)]));
        (agent, scope, clones)
    });
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    for (agent, scope, [first_clone, second_clone]) in &agents {
        // The scope has no ref, then one that the clone has, and then only one that the clone lacks.
        for (clone, name) in [(first_clone, "first"), (first_clone, "first"), (second_clone, "second")] {
            let size = measure_push(agent, clone, EAST_2, &format!("{scope}/{name}"));
            println!("{scope}/{name}: {size} bytes");
            assert!(size < 1000, "the push of {scope}/{name} has {size} bytes");
        }
        let size = agent.read_push_advertisement(EAST_2).len();
        assert!(size < 5000, "the advertisement for {scope} has {size} bytes");
    }
}

#[test]
fn scoped_push_after_an_incremental_fetch_sends_only_new_objects() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(3000));
    local.run_git(&["push", &remote.get_url(EAST_1), "main~2010:refs/heads/main"]);
    let agents = ["--single-branch", "--depth=1"].map(|option| {
        let scope = format!("refs/heads/agents/{}", option.trim_start_matches('-'));
        let agent = remote.issue_token(&[&format!("{scope}/*")], 3600);
        let clone = GitRepository::clone_remote(&[option, &agent.get_url(WEST_1)]);
        measure_push(&agent, &clone, EAST_2, &format!("{scope}/first"));
        (agent, scope, clone)
    });
    local.run_git(&["push", &remote.get_url(EAST_1), "main~2000:refs/heads/main"]);
    for (_, _, clone) in &agents {
        clone.run_git(&["fetch"]);
        clone.run_git(&["reset", "--hard", "origin/main"]);
    }
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    for (agent, scope, clone) in &agents {
        let base_oid = clone.resolve_revision("HEAD");
        wait_until("the fetched commit is advertised", || {
            agent.read_push_advertisement(EAST_2).contains(&base_oid)
        });
        let size = measure_push(agent, clone, EAST_2, &format!("{scope}/second"));
        assert!(size < 1000, "the push of {scope}/second has {size} bytes");
    }
}

#[test]
fn remembers_a_fetched_value_that_main_has_replaced_since_the_listing() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(600));
    local.run_git(&["push", &remote.get_url(EAST_1), "main~500:refs/heads/main"]);
    let agent = remote.issue_token(&["refs/heads/agent/*"], 3600);
    let clone = GitRepository::clone_remote(&[&agent.get_url(WEST_1)]);
    measure_push(&agent, &clone, EAST_2, "refs/heads/agent/first");
    let listed_oid = local.resolve_revision("main~400");
    let other_oid = local.run_git(&["commit-tree", "-m", "Other", "-p", "main~500", "main~500^{tree}"]);
    local.run_git(&[
        "push",
        &remote.get_url(EAST_1),
        "main",
        &format!("{}:refs/heads/other", other_oid.trim()),
    ]);
    assert!(!agent.read_push_advertisement(EAST_2).contains(&listed_oid));

    // This sends the same request as a fetch whose listing had `listed_oid` as the value of `main`.
    clone.run_git(&["fetch", "origin", "other", &listed_oid]);
    clone.run_git(&["reset", "--hard", &listed_oid]);
    wait_until("the fetched commit is advertised", || {
        agent.read_push_advertisement(EAST_2).contains(&listed_oid)
    });
    let size = measure_push(&agent, &clone, EAST_2, "refs/heads/agent/second");
    assert!(size < 1000, "the push has {size} bytes");
}

/// Returns a linear history in which each commit adds three objects.
pub fn create_linear_history(commit_count: usize) -> GitRepository {
    let format_commit = |index| {
        let header = format!("commit {MAIN}\ncommitter T <t> {} +0000\ndata 0\n", 1_700_000_000 + index);
        format!("{header}M 100644 inline file-{}\ndata <<END\n{index}\nEND\n\n", index % 20)
    };
    let (local, stream) =
        (GitRepository::create_empty(), (0..commit_count).map(format_commit).collect::<String>());
    local.run_git_with_input(&["fast-import", "--quiet"], stream.as_bytes());
    local
}

/// Pushes a new one-file commit on the upstream branch of `clone`, and returns the number of other objects in the pack.
pub fn count_extra_objects(remote: &Remote, clone: &GitRepository, node_name: &str, ref_name: &str) -> usize {
    clone.run_git(&["reset", "--hard", "@{upstream}"]);
    clone.commit_file("new-file", ref_name);
    let arguments = ["push", "--progress", &remote.get_url(node_name), &format!("HEAD:{ref_name}")];
    let output = clone.create_command(&arguments).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{errors}");
    let total = errors.split_once("Total ").and_then(|(_, text)| text.split_once(' '));
    total.unwrap_or_else(|| panic!("no object count in {errors}")).0.parse::<usize>().unwrap() - 3
}

#[test]
fn push_from_an_old_full_clone_sends_few_extra_objects_after_a_restart() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), create_linear_history(9000));
    // The nodes examine the objects for packing before the default branch reaches them.
    local.run_git(&["push", &remote.get_url(EAST_1), "main:refs/heads/staging"]);
    remote.wait_until_converged(EAST_1);
    std::thread::sleep(std::time::Duration::from_secs(3));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let (agent, root_oid) =
        (remote.issue_token(&["refs/heads/agent/*"], 3600), local.resolve_revision("main~8999"));
    wait_until("the history is packed", || agent.read_push_advertisement(WEST_1).contains(&root_oid));
    local.run_git(&["reset", "--hard", "main~6000"]);
    let [first_clone, second_clone] =
        [(); 2].map(|()| GitRepository::clone_remote(&["--no-local", local.get_path().to_str().unwrap()]));
    cluster.kill_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);

    let extra_count = count_extra_objects(&agent, &first_clone, WEST_1, "refs/heads/agent/first");
    assert!(extra_count < 3 * 128, "extra_count={extra_count}");
    // The scope now has a ref, which `second_clone` lacks.
    let extra_count = count_extra_objects(&agent, &second_clone, WEST_1, "refs/heads/agent/second");
    assert!(extra_count < 3 * 6000 / 4, "extra_count={extra_count}");
    let size = agent.read_push_advertisement(WEST_1).len();
    assert!(size < 5500, "the advertisement has {size} bytes");
}

#[test]
fn restarted_node_advertises_the_clone_of_another_token_with_the_same_scope() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), create_linear_history(3));
    local.run_git(&["push", &remote.get_url(EAST_1), "main~2:refs/heads/main", "main:refs/heads/topic"]);
    let [first_agent, second_agent] = [(); 2].map(|()| remote.issue_token(&["refs/heads/agent/*"], 3600));
    GitRepository::clone_remote(&["--depth=1", "--branch=topic", &first_agent.get_url(EAST_1)]);
    let have_line = format!("{} .have", local.resolve_revision("main"));
    for node_name in NODES {
        wait_until("the clone is advertised", || {
            first_agent.read_push_advertisement(node_name).contains(&have_line)
        });
    }
    cluster.kill_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(EAST_1);
    assert_contains(&second_agent.read_push_advertisement(WEST_1), &have_line);
}

#[test]
fn advertises_the_base_oid_of_a_token_if_it_is_a_stored_commit() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), create_linear_history(4300));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    local.run_git(&["reset", "--hard", "main~4200"]);
    let clone = GitRepository::clone_remote(&["--no-local", "--depth=1", local.get_path().to_str().unwrap()]);
    let issue_token = |base_oid: &str| {
        let line = format!("token issue {} --write refs/heads/agent/* --base-oid {base_oid}", remote.name);
        Remote { token: cluster.run_admin(&line).trim().into(), cluster: &cluster, name: remote.name.clone() }
    };
    let agent = issue_token(&clone.resolve_revision("HEAD"));
    assert_eq!(count_extra_objects(&agent, &clone, WEST_1, "refs/heads/agent/first"), 0);
    assert_contains(
        &agent.read_push_advertisement(FAR_1),
        &format!("{} .have", clone.resolve_revision("origin/main")),
    );

    for base_oid in ["1".repeat(40), local.resolve_revision("main^{tree}")] {
        assert!(
            !issue_token(&base_oid).read_push_advertisement(WEST_1).contains(&base_oid),
            "base_oid={base_oid}"
        );
    }
    for base_oid in ["main".into(), "1".repeat(64)] {
        let request = serde_json::json!({"repository": remote.name, "base_oid": base_oid});
        let response = cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(422);
        assert_contains(response["error"]["message"].as_str().unwrap(), "base_oid");
    }
}
