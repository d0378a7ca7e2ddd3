"""Behind a keep-alive proxy, one `git push` still commits twice if its token gets another advertisement meanwhile.

Trigger: the response to a push is lost, and another client resets the branch. Before libcurl resends the push, a second Git
process with the same token pushes an unrelated branch.
Expected: the push takes effect at most once (P28, P88), so the acknowledged reset stays.
Actual: Git exits with 0, and the branch has the pushed value again. This is the remainder of B456.
Control: the second process has its own token.
"""

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, WorkTree, build_url, list_refs, start_proxy, update_refs
from support import Cluster, Verdict, run_test


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    token, other_token = (cluster.issue_token(REPOSITORY, ["refs/heads/*"]) for _ in range(2))
    work_tree, resets = WorkTree(cluster), []
    direct_url = build_url(cluster.addresses["east-1"], other_token if IS_CONTROL else token)
    base_oid = work_tree.create_commit("Base")
    work_tree.run_git("push", direct_url, "main")
    oid = work_tree.create_commit("Change")

    def passes_push_response() -> bool:
        if resets:
            return True
        update_refs(cluster, [(MAIN, oid, base_oid)])
        work_tree.run_git("push", direct_url, f"{base_oid}:refs/heads/unrelated")
        resets.append(base_oid)
        return False

    push = work_tree.try_git("push", build_url(start_proxy(cluster, lambda _: "east-1", passes_push_response), token), "main")
    assert resets, "the proxy has not dropped a response"
    has_reset_value = list_refs(cluster)[MAIN] == base_oid
    return has_reset_value, f"{has_reset_value=}, exit code of git={push.returncode}"


run_test(test_push, *CLUSTER_OPTIONS)
