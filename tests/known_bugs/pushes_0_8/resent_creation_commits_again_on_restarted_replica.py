"""A resent push restores a deleted branch if a ref with the name of its directory was created and deleted meanwhile.

Trigger: a keep-alive proxy loses the response to the creation of `topic/x`. Another client deletes it, and creates and deletes `topic`.
The resend reaches a replica that was down meanwhile, so it has neither a register nor a history entry of `topic/x`.
Expected: the push takes effect at most once (P28), and the acknowledged deletion stays. With --control, the second name is `other`.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result, list_refs, start_proxy, update_refs
from pushes_support import wait_until_converged
from support import Cluster, Verdict, run_test

BRANCH, SECOND_BRANCH = "refs/heads/topic/x", "refs/heads/other" if IS_CONTROL else "refs/heads/topic"


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    token, work_tree, deletions = cluster.issue_token(REPOSITORY, ["refs/heads/*"]), WorkTree(cluster), []
    base_oid = work_tree.create_commit("Base")
    work_tree.run_git("push", build_url(cluster.addresses["east-1"], token), "main")
    oid = work_tree.create_commit("Change")
    wait_until_converged(cluster)
    cluster.kill_nodes(["far-1"])

    def passes_push_response() -> bool:
        if deletions:
            return True
        for update in [(BRANCH, oid, None), (SECOND_BRANCH, None, base_oid), (SECOND_BRANCH, base_oid, None)]:
            update_refs(cluster, [update])
        cluster.start_nodes(["far-1"])
        wait_until_converged(cluster)
        deletions.append(oid)
        return False

    address = start_proxy(cluster, lambda _: "far-1" if deletions else "east-1", passes_push_response)
    push = work_tree.try_git("push", build_url(address, token), f"main:{BRANCH}")
    assert deletions, "the proxy has not dropped a response"
    is_deleted = BRANCH not in list_refs(cluster)
    return is_deleted, f"{is_deleted=}, {describe_result(push)}"


run_test(test_push, *CLUSTER_OPTIONS)
