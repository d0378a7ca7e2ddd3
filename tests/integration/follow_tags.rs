//! Pushes that include refs which the advertisement of a scoped token omits.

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
fn rejected_atomic_push_acknowledges_no_unchanged_ref() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let local = push_release(&remote, 0);
    let (refs, agent) = (local.list_refs(), remote.issue_token(&["refs/heads/release"], 600));
    for (name, reason) in [("refs/heads/release", "stale ref"), ("refs/heads/other", "permission denied")] {
        let updates =
            [("refs/tags/v1", None, Some(&*refs["refs/tags/v1"])), (name, None, Some(&*refs[MAIN]))];
        let report = agent.send_raw_push(WEST_1, "atomic", &updates, &local.create_pack(&["v1"]));
        assert_contains(&report, &format!("ng {name} {reason}"));
        assert_contains(&report, "ng refs/tags/v1 atomic update failed");
    }
}
