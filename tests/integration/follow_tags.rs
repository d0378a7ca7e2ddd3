//! Pushes that include refs outside the scope of their token.

use crate::harness::*;

/// Pushes `main`, an annotated tag of it, and the branch `release` with `tag_count` lightweight tags.
fn push_release(remote: &Remote, tag_count: usize) -> GitRepository {
    let local = GitRepository::create_empty();
    local.commit_file("file", "base");
    local.run_git(&["tag", "--annotate", "--message=Release", "v1"]);
    local.run_git(&["switch", "--create", "release"]);
    let oid = local.commit_file("file", "release");
    let commands: String = (0..tag_count).map(|index| format!("create refs/tags/{index} {oid}\n")).collect();
    local.run_git_with_input(&["update-ref", "--stdin"], commands.as_bytes());
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    local.run_git(&["switch", "--create", "agent", "main"]);
    local
}

#[test]
fn accepts_unchanged_refs_outside_the_scope() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let local = push_release(&remote, 300);
    let url = remote.issue_token(&["refs/heads/agent"], 600).get_url(FAR_1);
    for selection in [&["--follow-tags", "agent"][..], &["--tags", "agent"], &["--all"]] {
        for mode in ["--atomic", "--no-atomic"] {
            local.commit_file("file", format!("{selection:?} {mode}"));
            local.run_git(&[&["push", mode, &url], selection].concat());
            assert_eq!(remote.list_refs(WEST_1), local.list_refs(), "selection={selection:?}, mode={mode}");
        }
    }
    local.run_git(&["push", "--tags", &url]);
}

#[test]
fn rejects_changed_refs_outside_the_scope() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let local = push_release(&remote, 1);
    let expected = local.list_refs();
    let url = remote.issue_token(&["refs/heads/agent"], 600).get_url(WEST_1);
    for (refspec, reason) in [
        ("main:refs/tags/v2", "cannot write refs/tags/v2; push with --no-follow-tags, or add a pattern"),
        ("+main:refs/tags/0", "cannot write refs/tags/0"),
        ("+main:refs/heads/release", "cannot write refs/heads/release"),
        (":refs/heads/release", "cannot write refs/heads/release"),
    ] {
        assert_contains(&local.run_failing_git(&["push", "--atomic", &url, "v1", refspec, "agent"]), reason);
        assert_eq!(remote.read_ref(EAST_1, "refs/heads/agent"), None, "refspec={refspec}");
        assert_contains(&local.run_failing_git(&["push", &url, "v1", refspec, "agent"]), reason);
        assert_eq!(remote.list_refs(EAST_1), expected, "refspec={refspec}");
        local.run_git(&["push", &url, ":agent"]);
    }
}

#[test]
fn rejects_a_wrong_old_oid_although_the_ref_has_the_new_oid() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let local = push_release(&remote, 0);
    let (refs, agent) = (local.list_refs(), remote.issue_token(&["refs/heads/release"], 600));
    for (name, old_oid) in [("refs/heads/release", None), (MAIN, None), ("refs/tags/v1", Some(&*refs[MAIN]))]
    {
        let update = (name, old_oid, Some(&*refs[name]));
        let report = agent.send_raw_push(WEST_1, "", &[update], &local.create_pack(&[name]));
        assert_contains(&report, &format!("ng {name} "));
    }
}

#[test]
fn rejects_the_creation_of_an_existing_ref_outside_the_scope() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let local = push_release(&remote, 0);
    let oid = local.resolve_revision("main");
    remote.update_refs(EAST_1, &[("refs/claims/7", None, Some(&oid))]).expect_status(200);
    let (refs, agent) = (remote.list_refs(EAST_1), remote.issue_token(&["refs/heads/agent"], 600));
    for name in ["refs/claims/7", "refs/tags/v1", "refs/heads/release"] {
        let updates = [(name, None, Some(&*refs[name])), ("refs/heads/agent", None, Some(&*oid))];
        let report = agent.send_raw_push(WEST_1, "atomic", &updates, &local.create_pack(&["v1"]));
        assert_contains(&report, &format!("ng {name} permission denied"));
        assert_contains(&report, "ng refs/heads/agent atomic update failed");
    }
    assert_eq!(remote.list_refs(EAST_1), refs);
}

#[test]
fn advertises_the_shared_branches_but_not_those_of_many_agents() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let local = push_release(&remote, 0);
    local.run_git(&["branch", "stable/1.0"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "stable/1.0"]);
    let oid = local.commit_file("file", "agent");
    let names: Vec<_> = (0..300).map(|index| format!("refs/heads/agents/{index}/work")).collect();
    let base = local.resolve_revision("main");
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(base.as_str()))).collect();
    remote.update_refs(EAST_1, &updates).expect_status(200);
    let agent = remote.issue_token(&["refs/heads/agent"], 600);
    local.run_git(&["push", "--all", "--atomic", &agent.get_url(EAST_1)]);
    assert_eq!(remote.read_ref(WEST_1, "refs/heads/agent"), Some(oid));
    let advertisement = agent.read_push_advertisement(EAST_1);
    assert!(!advertisement.contains("refs/heads/agents/"), "advertisement={advertisement}");
}

#[test]
fn distant_replica_advertises_a_new_shared_branch() {
    let cluster = TestCluster::start_private(&["--far-rtt", "300ms"]);
    let remote = cluster.create_remote();
    let oid = push_release(&remote, 0).resolve_revision("main");
    let names: Vec<_> = (0..70).map(|index| format!("refs/heads/agents/{index}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(oid.as_str()))).collect();
    remote.update_refs(EAST_1, &updates).expect_status(200);
    remote.wait_until_converged(EAST_1);
    let agent = remote.issue_token(&["refs/heads/agents/own"], 600);
    for name in ["refs/heads/agents-old", "refs/heads/agents0", "refs/heads/stable/1.0"] {
        remote.update_refs(EAST_1, &[(name, None, Some(&oid))]).expect_status(200);
        let advertisement = agent.read_push_advertisement(FAR_1);
        assert_contains(&advertisement, name);
        assert!(!advertisement.contains("refs/heads/agents/"), "advertisement={advertisement}");
    }
}

#[test]
fn sends_no_stored_malformed_tag_again() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let oid = local.commit_file("file", "base");
    let tag = format!(
        "object {oid}\ntype commit\ntag v1\ntagger A\0 <a@example.com> 1700000000 +0000\n\nRelease\n"
    );
    let tag_oid = local
        .run_git_with_input(&["hash-object", "-w", "--literally", "-t", "tag", "--stdin"], tag.as_bytes());
    local.run_git(&["update-ref", "refs/tags/v1", String::from_utf8_lossy(tag_oid.as_ref()).trim()]);
    let remote = cluster.create_remote();
    cluster.run_admin(&format!("repo import {} {}", remote.name, local.get_path().display()));
    local.commit_file("file", "agent");
    let url = remote.issue_token(&["refs/heads/agent"], 600).get_url(WEST_1);
    local.run_git(&["push", "--follow-tags", &url, "HEAD:refs/heads/agent"]);
}
