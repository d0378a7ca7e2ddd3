"""Without a fault, the loser of a race between two identical pushes of one token gets an unknown outcome.

Trigger: two Git processes with one token push the same commit to main, and nothing else. The second one has its advertisement
first, and runs its `pre-push` hook meanwhile. Expected: it is rejected as stale (P2), as in release 0.7.0.
Actual: Git gets no report, because the request has the bytes of a resent one. With --control, each process has its own token.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result
from support import Cluster, Verdict, run_test


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    url, other_url = (build_url(cluster.addresses["east-1"], cluster.issue_token(REPOSITORY, ["refs/heads/*"])) for _ in range(2))
    work_tree = WorkTree(cluster)
    work_tree.create_commit("Base")
    work_tree.run_git("push", url, "main")
    work_tree.create_commit("Change")
    hook = work_tree.path / ".git" / "hooks" / "pre-push"
    hook.write_text(f"#!/bin/sh\ngit push --quiet --no-verify {other_url if IS_CONTROL else url} main\n")
    hook.chmod(0o755)
    push = work_tree.try_git("push", url, "main")
    return "stale" in push.stderr, describe_result(push)


run_test(test_push, *CLUSTER_OPTIONS)
