//! Shallow boundaries that depend on the earlier fetches of a client.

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
fn moves_the_boundary_behind_a_merge_that_becomes_shallow() {
    let since = format!("--shallow-since={}", FIRST_COMMIT_TIME + 120);
    let cases = [
        (0, 1, &since[..], "10"),
        (2, 1, &since, "10"),
        (2, 20, &since, "10"),
        (0, 1, "--shallow-exclude=old", "29"),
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
