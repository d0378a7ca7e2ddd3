//! Clones and fetches by real Git whose refs change between the listing and the pack request.

use std::collections::BTreeSet;
use std::process::{Command, Output};

use crate::harness::*;

const SIDE: &str = "refs/heads/side";

/// Sends the listing of a Git command to `EAST_1`, and its pack requests to `WEST_1`.
struct Router<'a> {
    proxy: GitProxy<'a>,
    protocol_version: u8,
}

impl<'a> Router<'a> {
    fn new(remote: &'a Remote, protocol_version: u8) -> Self {
        Self { proxy: GitProxy::new(remote), protocol_version }
    }

    fn get_url(&self) -> String {
        self.proxy.get_url()
    }

    /// Runs Git, and calls `after_listing` before it forwards the first pack request.
    fn try_git(&self, client: &GitRepository, arguments: &[&str], after_listing: impl FnOnce()) -> Output {
        // Version 2 is the default.
        let settings = if self.protocol_version == 0 { &["-c", "protocol.version=0"][..] } else { &[] };
        self.run_command(client.create_command(&[settings, arguments].concat()), after_listing)
    }

    #[track_caller]
    fn run_git(&self, client: &GitRepository, arguments: &[&str], after_listing: impl FnOnce()) {
        let output = self.try_git(client, arguments, after_listing);
        let (version, errors) = (self.protocol_version, String::from_utf8_lossy(&output.stderr));
        assert!(output.status.success(), "protocol_version={version}, arguments={arguments:?}: {errors}");
    }

    fn run_command(&self, command: Command, after_listing: impl FnOnce()) -> Output {
        let mut after_listing = Some(after_listing);
        let output = self.proxy.run_command(command, |is_listing| {
            if let Some(after_listing) = after_listing.take_if(|_| !is_listing) {
                after_listing();
            }
            if is_listing { EAST_1 } else { WEST_1 }
        });
        assert!(after_listing.is_none(), "Git has sent no pack request: {output:?}");
        output
    }
}

#[test]
fn clones_and_fetches_the_listed_values_of_an_atomic_push() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(10));
    let push_commit = || {
        let oid = local.commit_file("file", local.resolve_revision("HEAD"));
        let refspecs = ["main", &format!("main:{SIDE}"), &format!("main:refs/heads/at-{oid}")];
        local.run_git(&[&["push", "--atomic", &remote.get_url(EAST_2)], &refspecs[..]].concat());
        oid
    };
    let cases = [&[][..], &["--depth=1", "--no-single-branch"], &["--filter=blob:none"]];
    for (protocol_version, options) in
        [2, 0].into_iter().flat_map(|version| cases.map(|case| (version, case)))
    {
        let (router, clone) = (Router::new(&remote, protocol_version), GitRepository::create_uninitialized());
        let url = router.get_url();
        let depth = if options.contains(&"--depth=1") { &options[..1] } else { &[] };
        for arguments in [[&["clone"], options, &[&url, "."]].concat(), [&["fetch"], depth].concat()] {
            let listed_oid = push_commit();
            router.run_git(&clone, &arguments, || _ = push_commit());
            for name in ["main", "side", &format!("at-{listed_oid}")] {
                assert_eq!(clone.resolve_revision(&format!("origin/{name}")), listed_oid, "{arguments:?}");
            }
            clone.check_objects();
        }
    }
}

#[test]
fn clones_one_commit_of_a_branch_that_advances_or_is_rewritten() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(10));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let router = Router::new(&remote, 2);
    for option in ["--allow-empty", "--amend"] {
        let (clone, listed_oid) = (GitRepository::create_uninitialized(), local.resolve_revision("main"));
        router.run_git(&clone, &["clone", "--depth=1", &router.get_url(), "."], || {
            local.run_git(&["commit", "--allow-empty", option, "-m", option]);
            local.run_git(&["push", "--force", &remote.get_url(EAST_1), "main"]);
        });
        assert_eq!(clone.run_git(&["rev-list", "HEAD"]), listed_oid);
    }
}

/// Force-pushes a new root commit with its own file to `main` and to `branch_count` other branches.
fn rewrite_branches(remote: &Remote, branch_count: usize, label: &str) -> GitRepository {
    let local = GitRepository::create_empty();
    let names = (0..branch_count).map(|index| format!("refs/heads/b{index}")).chain([MAIN.into()]);
    let format_commit = |name| {
        format!(
            "commit {name}\ncommitter T <t> 1 +0000\ndata 0\nM 100644 inline file\ndata <<END\n{label} {name}\nEND\n"
        )
    };
    local.run_git_with_input(&["fast-import"], names.map(format_commit).collect::<String>().as_bytes());
    // The time of `git push --mirror` is quadratic in the number of refs.
    let (old_refs, new_refs) = (remote.list_refs(EAST_1), local.list_refs());
    let names: BTreeSet<_> = old_refs.keys().chain(new_refs.keys()).collect();
    let updates = names.into_iter().map(|name| {
        (name.as_str(), old_refs.get(name).map(String::as_str), new_refs.get(name).map(String::as_str))
    });
    let pack = local.run_git_with_input(&["pack-objects", "--stdout", "--all"], b"");
    let report = remote.send_raw_push(EAST_1, "atomic", &updates.collect::<Vec<_>>(), &pack);
    assert!(report.contains(&format!("ok {MAIN}")), "{report:.300}");
    local
}

/// Replaces or deletes every listed value before `WEST_1`, which has missed them, returns.
fn replace_missed_values(remote: &Remote, branch_count: usize) {
    rewrite_branches(remote, branch_count / 2, "later");
    remote.cluster.restart_nodes(&[WEST_1]);
    remote.wait_until_converged(EAST_1);
}

#[test]
fn mirrors_20000_branches_through_a_node_that_missed_their_listed_values() {
    let cluster = TestCluster::start_private(&[]);
    for protocol_version in [2, 0] {
        let (remote, clone) = (cluster.create_remote(), GitRepository::create_uninitialized());
        let router = Router::new(&remote, protocol_version);
        cluster.kill_nodes(&[WEST_1]);
        let listed = rewrite_branches(&remote, 20_000, "listed");
        let arguments = ["clone", "--mirror", &router.get_url(), "."];
        router.run_git(&clone, &arguments, || replace_missed_values(&remote, 20_000));
        assert!(clone.list_refs() == listed.list_refs(), "protocol_version={protocol_version}");
        clone.check_objects();
    }
}

#[test]
fn clones_shallowly_and_partially_through_a_node_that_missed_the_listed_values() {
    let cluster = TestCluster::start_private(&[]);
    for (protocol_version, option) in
        [2, 0].map(|version| [(version, "--depth=1"), (version, "--filter=tree:0")]).concat()
    {
        let (remote, clone) = (cluster.create_remote(), GitRepository::create_uninitialized());
        let router = Router::new(&remote, protocol_version);
        cluster.kill_nodes(&[WEST_1]);
        let listed = rewrite_branches(&remote, 2, "listed");
        let lazy_clone = GitRepository::clone_remote(&["--filter=tree:0", &remote.get_url(EAST_1)]);
        let arguments = ["clone", "--single-branch", option, &router.get_url(), "."];
        router.run_git(&clone, &arguments, || replace_missed_values(&remote, 2));
        assert_eq!(clone.resolve_revision("HEAD"), listed.resolve_revision("main"));
        assert_eq!(
            std::fs::read_to_string(clone.get_path().join("file")).unwrap(),
            format!("listed {MAIN}\n")
        );

        // These requests name a tree and a blob whose commit `WEST_1` has never had.
        lazy_clone.run_git(&["remote", "set-url", "origin", &router.get_url()]);
        router.run_git(&lazy_clone, &["checkout", "b1"], || {});
        assert_eq!(
            std::fs::read_to_string(lazy_clone.get_path().join("file")).unwrap(),
            "listed refs/heads/b1\n"
        );
    }
}

#[test]
fn distinguishes_unreachable_holders_from_a_collected_value() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, clone) = (cluster.create_remote(), GitRepository::create_empty());
    cluster.kill_nodes(&[WEST_1, WEST_2]);
    let listed = rewrite_branches(&remote, 2, "listed");
    rewrite_branches(&remote, 0, "later");
    cluster.restart_nodes(&[WEST_1, WEST_2]);
    remote.wait_until_converged(EAST_1);
    let (url, oids) = (remote.get_url(WEST_1), ["b0", "b1"].map(|name| listed.resolve_revision(name)));

    cluster.kill_nodes(&[EAST_1, EAST_2]);
    remote.wait_for_refs(WEST_1);
    clone.run_git(&["fetch", &url, &oids[0]]);
    cluster.kill_nodes(&[FAR_1]);
    assert_contains(&clone.run_failing_git(&["fetch", &url, &oids[1]]), "503");

    cluster.restart_nodes(&[EAST_1, EAST_2, FAR_1]);
    for node_name in NODES {
        remote.wait_until_converged(node_name);
        remote
            .call_api(node_name, "POST", "/gc", &serde_json::json!({"retention_seconds": 0}))
            .expect_status(200);
    }
    let output = clone.run_failing_git(&["fetch", &url, &oids[1]]);
    assert_contains(&output, &format!("not our ref {}", oids[1]));
    assert_contains(&output, "a collection has removed it");
}
