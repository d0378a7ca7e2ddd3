"""Without a fault, the loser of a race gets an unknown outcome.

Trigger: two Git processes with one token push the same commit to main. The second one has its advertisement first, runs
its `pre-push` hook meanwhile, and also pushes a branch of its own. No proxy is involved.
Expected: main is rejected as stale and the branch gets `ok` (P2, P29), as in release 0.7.0.
Actual: Git gets no report, because nothing tells this push from a resent one.
Control: each process has its own token.
"""

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result, list_refs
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
    push = work_tree.try_git("push", url, "main", "main:refs/heads/topic")
    has_branch = "refs/heads/topic" in list_refs(cluster)
    return "stale" in push.stderr and "[new branch]" in push.stderr, f"{has_branch=}, {describe_result(push)}"


run_test(test_push, *CLUSTER_OPTIONS)
