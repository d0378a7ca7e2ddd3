//! `git push --follow-tags` with a token whose push advertisement omits the tags.

use crate::harness::*;

#[test]
fn names_the_remedies_for_a_followed_tag_outside_the_scope() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "base");
    local.run_git(&["tag", "--annotate", "--message=Release", "v1"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "v1"]);
    local.run_git(&["config", "push.followTags", "true"]);
    let url = remote.issue_token(&["refs/heads/agent"], 600).get_url(WEST_1);
    let output = local.run_failing_git(&["push", "--atomic", &url, "main:agent"]);
    assert_contains(&output, "cannot write refs/tags/v1; push with --no-follow-tags, or add a pattern");
    local.run_git(&["push", "--atomic", "--no-follow-tags", &url, "main:agent"]);
    local.commit_file("file", "changed");
    let url = remote.issue_token(&["refs/heads/agent", "refs/tags/*"], 600).get_url(WEST_1);
    local.run_git(&["push", "--atomic", &url, "main:agent"]);
}
