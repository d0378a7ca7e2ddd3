"""A resent push of two refs reports `remote rejected` for the ref that it has updated, if the other ref has lost a race.

Trigger: another client advances `a` between the advertisement and `git push a b`, so only `b` commits. A keep-alive proxy loses the
response, and libcurl resends the push. `check_stale_push` examines only the first stale command.
Expected: a rejected write never happens (P27). With --control, no other client advances `a`.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result, list_refs, start_proxy, update_refs
from support import Cluster, Verdict, run_test


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    token, work_tree, pushes = cluster.issue_token(REPOSITORY, ["refs/heads/*"]), WorkTree(cluster), []
    base_oid, other_oid = work_tree.create_commit("Base"), work_tree.create_commit("Other")
    work_tree.run_git("push", build_url(cluster.addresses["east-1"], token), "main", f"{base_oid}:refs/heads/a", f"{base_oid}:refs/heads/b")
    oid = work_tree.create_commit("Change")

    def select_node(is_push: bool) -> str:
        if is_push:
            if not pushes and not IS_CONTROL:
                update_refs(cluster, [("refs/heads/a", base_oid, other_oid)])
            pushes.append(oid)
        return "east-1"

    address = start_proxy(cluster, select_node, lambda: len(pushes) > 1)
    push = work_tree.try_git("push", "--porcelain", build_url(address, token), "main:refs/heads/a", "main:refs/heads/b")
    assert len(pushes) == 2 and list_refs(cluster)["refs/heads/b"] == oid, f"push_count={len(pushes)}, {describe_result(push)}"
    lines = [line for line in push.stdout.splitlines() if "refs/heads/b" in line]
    return not any("remote rejected" in line for line in lines), f"refs/heads/b has the pushed value, and Git reports {lines or push.stderr!r}"


run_test(test_push, *CLUSTER_OPTIONS)
