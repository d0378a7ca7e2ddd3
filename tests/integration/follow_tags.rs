//! `git push --follow-tags` with a token whose push advertisement omits the tags.

use crate::harness::*;

#[test]
fn follows_existing_tags_with_a_scoped_token() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "base");
    local.run_git(&["tag", "--annotate", "--message=Release", "v1"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "v1"]);
    let url = remote.issue_token(&["refs/heads/agent"], 600).get_url(WEST_1);
    for option in ["--no-atomic", "--atomic"] {
        let oid = local.commit_file("file", option);
        local.run_git(&["push", "--follow-tags", option, &url, "main:agent"]);
        assert_eq!(remote.read_ref(EAST_1, "refs/heads/agent"), Some(oid));
    }

    let expected_refs = remote.list_refs(EAST_1);
    local.commit_file("file", "rejected");
    for name in ["v2", "v1"] {
        local.run_git(&["tag", "--force", "--annotate", "--message=Changed", name]);
        let output = local.run_failing_git(&["push", "--follow-tags", "--atomic", &url, "main:agent"]);
        assert_contains(&output, &format!("the token cannot write refs/tags/{name}"));
        assert!(!output.contains("[new tag]"), "{output}");
    }
    assert_eq!(remote.list_refs(EAST_1), expected_refs);
}
