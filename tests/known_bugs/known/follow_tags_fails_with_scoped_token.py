"""`git push --follow-tags` with a ref-scoped token fails on a tag that the server already has.

Trigger: main has an annotated tag. An agent clones, commits, and pushes its branch with --follow-tags, alone and with --atomic.
Expected: both exit with 0.
Actual: both exit with 1, and the atomic push does not update the branch.
With --control the token may write `refs/*`.
"""

from known_support import (
    IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_git_url, check_program, create_source, describe_result, list_refs, run_program,
)
from support import Cluster, Verdict, run_test


def test_follow_tags(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, clone = create_source(cluster.root_directory / "source"), cluster.root_directory / "clone"
    check_program("git", "-C", source, "tag", "--annotate", "--message", "Release", "v1")
    check_program("git", "-C", source, "push", build_git_url(cluster), "main", "v1")
    token = cluster.issue_token(REPOSITORY, ["refs/*" if IS_CONTROL else "refs/heads/agents/1/*"])
    check_program("git", "clone", build_git_url(cluster, token=token), clone)
    check_program("git", "-C", clone, "commit", "--allow-empty", "--message", "Work")
    results = [
        run_program("git", "-C", clone, "push", "--follow-tags", option, "origin", f"HEAD:refs/heads/agents/1/{option[2:]}")
        for option in ("--no-atomic", "--atomic")
    ]
    branches = [name for name in list_refs(cluster) if "agents" in name]
    return not any(result.returncode for result in results), (
        f"{describe_result(results[0])}; exit code with --atomic={results[1].returncode}; branches={branches}"
    )


run_test(test_follow_tags, *THREAD_OPTIONS)
