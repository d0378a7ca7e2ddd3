//! What a repository has accepted within the limits stays clonable.

use crate::harness::*;

#[test]
fn clones_more_refs_than_max_request_size_has_room_for() {
    let cluster = TestCluster::start_private(&["--set=limits.max_request_size=8KiB"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "1");
    for batch_index in 0..5 {
        let commands: String =
            (0..50).map(|index| format!("create refs/heads/{batch_index}/{index} main\n")).collect();
        local.run_git_with_input(&["update-ref", "--stdin"], commands.as_bytes());
        local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    }
    for version in ["protocol.version=0", "protocol.version=2"] {
        let clone = GitRepository::clone_remote(&["--mirror", "-c", version, &remote.get_url(WEST_1)]);
        assert_eq!(clone.list_refs(), local.list_refs(), "{version}");
    }
}
