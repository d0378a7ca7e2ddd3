//! Shallow boundaries that depend on the earlier fetches of a client.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::server::Server;
use crate::support::*;

/// Adds `count` commits to `branch`, at consecutive times. `parent_lines` are `fast-import` commands for the first.
fn add_commits(origin: &GitDirectory, branch: &str, parent_lines: &str, first_time: u64, count: u64) {
    let format_commit = |index| {
        let (time, parents) =
            (FIRST_COMMIT_TIME + first_time + index, if index == 0 { parent_lines } else { "" });
        format!("commit refs/heads/{branch}\ncommitter T <t@example.com> {time} +0000\ndata 0\n{parents}\n")
    };
    origin.pipe_git("fast-import --quiet", (0..count).map(format_commit).collect::<String>().as_bytes());
}

/// Returns a server whose `main` has 30 commits, and whose `old` has one commit that is older than the last 29.
fn start_origin() -> (GitDirectory, Arc<Server>) {
    let (origin, server) = (GitDirectory::init_repository(SHA1), Server::start_server(SHA1));
    add_commits(&origin, "main", "", 0, 1);
    add_commits(&origin, "old", "from main", 1, 1);
    add_commits(&origin, "main", "from main^0", 101, 29);
    origin.run_git(&format!("push -q --mirror {}", server.url));
    (origin, server)
}

#[test]
fn deepens_only_from_shallow_commits_that_the_wants_reach() {
    let (origin, server) = start_origin();
    add_commits(&origin, "topic", "from main", 200, 1);
    origin.run_git(&format!("push -q --mirror {}", server.url));
    let clone = GitDirectory::new();
    clone.run_git(&format!("clone -q --depth=20 {} .", server.url));
    clone.run_git("fetch -q --depth=1 origin topic");
    origin.run_git(&format!("push -q {} :topic", server.url));
    for (version, expected_count) in [(0, "23"), (2, "26")] {
        clone.run_git(&format!("-c protocol.version={version} fetch -q --deepen=3"));
        assert_eq!(clone.run_git("rev-list --count main"), expected_count, "version={version}");
    }
}

#[test]
fn deepens_branches_of_different_depths_without_shortening_any() {
    // The parent of `topic` is the root commit or the tip of `main`. Only haves reveal a branch that is not fetched.
    let cases = [
        (0, "main~29", "main topic", ["23", "4"]),
        (2, "main~29", "main topic", ["23", "4"]),
        (0, "main", "main topic", ["23", "24"]),
        (2, "main", "main topic", ["23", "24"]),
        (2, "main", "topic", ["23", "24"]),
    ];
    for (version, parent, branches, expected_counts) in cases {
        let ((origin, server), clone) = (start_origin(), GitDirectory::new());
        let commit_count = if parent == "main" { 1 } else { 10 };
        add_commits(&origin, "topic", &format!("from {parent}"), 200, commit_count);
        origin.run_git(&format!("push -q --mirror {}", server.url));
        clone.run_git(&format!("clone -q --depth=20 {} .", server.url));
        clone.run_git("fetch -q --depth=1 origin topic:topic");
        clone.run_git(&format!("-c protocol.version={version} fetch -q --deepen=3 origin {branches}"));
        let counts = ["main", "topic"].map(|name| clone.run_git(&format!("rev-list --count {name}")));
        assert_eq!(counts, expected_counts, "version={version}, parent={parent}, branches={branches}");
    }
}

#[test]
fn rejects_a_deepening_that_can_shorten_an_unchanged_branch() {
    let negotiation_tip = "--negotiation-tip=refs/remotes/origin/*";
    for (version, local_count, remedy) in
        [(0, 1, "protocol version 2"), (0, 600, "--negotiation-tip"), (2, 600, "--negotiation-tip")]
    {
        let ((origin, server), clone) = (start_origin(), GitDirectory::new());
        add_commits(&origin, "topic", "from main~10", 9000, 1);
        origin.run_git(&format!("push -q --mirror {}", server.url));
        clone.run_git(&format!("clone -q --single-branch {} .", server.url));
        clone.run_git("remote set-branches origin main topic");
        clone.run_git("fetch -q --depth=1 origin topic");
        // Git sends these haves before the tip of `main`.
        add_commits(&clone, "local", "from main", 1000, local_count);
        add_commits(&origin, "topic", "from topic^0", 9100, 1);
        origin.run_git(&format!("push -q --mirror {}", server.url));
        let count_commits =
            || ["main", "topic"].map(|name| clone.run_git(&format!("rev-list --count origin/{name}")));
        let output = clone.try_git(&format!("-c protocol.version={version} fetch -q --deepen=3"), &[]);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(remedy), "version={version}, error={error}");
        assert_eq!(count_commits(), ["30", "1"], "version={version}");
        clone.run_git(&format!("-c protocol.version=2 fetch -q --deepen=3 {negotiation_tip}"));
        assert_eq!(count_commits(), ["30", "22"], "version={version}");
    }
}

#[test]
fn deepens_a_clone_of_two_branches_without_resending_its_history() {
    let ((origin, server), clone) = (start_origin(), GitDirectory::new());
    add_commits(&origin, "main", "from main^0", 200, 600);
    add_commits(&origin, "topic", "from main~1", 1000, 1);
    // This ref reaches the new boundary, and the clone lacks it.
    origin.run_git("branch release main~601");
    origin.run_git(&format!("push -q --mirror {}", server.url));
    clone.run_git(&format!("clone -q --depth=600 {} .", server.url));
    clone.run_git("fetch -q origin topic:topic");
    let count_packed_objects = || -> usize {
        let output = clone.run_git("count-objects -v");
        output.lines().find_map(|line| line.strip_prefix("in-pack: ")).unwrap().parse().unwrap()
    };
    let initial_count = count_packed_objects();
    clone.run_git("-c protocol.version=2 -c fetch.unpackLimit=1 fetch -q --deepen=3 origin main");
    assert_eq!(clone.run_git("rev-list --count main"), "603");
    assert_eq!(count_packed_objects() - initial_count, 3);
}

#[test]
fn deepens_an_unchanged_branch_beside_a_changed_one() {
    for version in [0, 2] {
        let ((origin, server), clone) = (start_origin(), GitDirectory::new());
        clone.run_git(&format!("clone -q --depth=1 --no-single-branch {} .", server.url));
        add_commits(&origin, "old", "from old^0", 200, 1);
        origin.run_git(&format!("push -q --mirror {}", server.url));
        clone.run_git(&format!("-c protocol.version={version} fetch -q --deepen=5"));
        assert_eq!(clone.run_git("rev-list --count origin/main"), "6", "version={version}");
    }
}

/// The versions of stock Git disagree here.
#[test]
fn adds_exactly_the_requested_generations_behind_each_shallow_commit() {
    let (origin, server) = (GitDirectory::generate_history(SHA1, 1, 64), Server::start_server(SHA1));
    origin.run_git(&format!("push -q --mirror {}", server.url));
    let collect_words = |text: String| -> BTreeSet<_> { text.split_whitespace().map(String::from).collect() };
    for (version, depth, count) in [(0, 3, 2), (2, 3, 2), (0, 2, 1), (2, 2, 1)] {
        let clone = GitDirectory::new();
        // The fetch does not request the tags, and version 0 has no haves that would reveal them.
        let tag_option = if version == 0 { "--no-tags" } else { "" };
        clone.run_git(&format!("clone -q --depth={depth} --no-single-branch {tag_option} {} .", server.url));
        let mut expected = collect_words(clone.run_git("rev-list --all"));
        let mut generation = std::fs::read_to_string(clone.join_path(".git/shallow")).unwrap();
        for _ in 0..count {
            generation = origin.run_git(&format!("log --no-walk --format=%P {generation}"));
            expected.extend(collect_words(generation.clone()));
        }
        clone.run_git(&format!("-c protocol.version={version} fetch -q --deepen={count}"));
        assert_eq!(
            collect_words(clone.run_git("rev-list --all")),
            expected,
            "version={version}, depth={depth}"
        );
        let reachable = collect_words(clone.run_git("rev-list --all --objects --no-object-names"));
        assert!(clone.list_objects() == reachable, "version={version}, depth={depth}");
    }
}

#[test]
fn moves_the_boundary_behind_a_merge_that_becomes_shallow() {
    let since = format!("--shallow-since={}", FIRST_COMMIT_TIME + 120);
    let cases = [
        (0, 1, &since[..], "10"),
        (2, 1, &since, "10"),
        (2, 20, &since, "10"),
        (0, 1, "--shallow-exclude=old", "29"),
        (2, 1, "--shallow-exclude=old", "29"),
    ];
    for (version, depth, option, expected_count) in cases {
        let ((origin, server), clone) = (start_origin(), GitDirectory::new());
        clone.run_git(&format!("clone -q --depth={depth} {} .", server.url));
        add_commits(&origin, "main", "from main^0\nmerge old", 200, 1);
        origin.run_git(&format!("push -q --mirror {}", server.url));
        clone.run_git(&format!("-c protocol.version={version} fetch -q {option}"));
        assert_eq!(
            clone.run_git("rev-list --count main"),
            expected_count,
            "version={version}, depth={depth}, {option}"
        );
        clone.run_git("fetch -q --unshallow");
        clone.run_git("fsck --connectivity-only");
    }
}
