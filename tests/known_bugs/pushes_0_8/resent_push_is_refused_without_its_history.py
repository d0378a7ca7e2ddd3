"""A committed push that libcurl resends gets `remote rejected` from a replica that has missed it and has no majority.

Trigger: far-1 is partitioned during the push, whose response a keep-alive proxy loses. The resend reaches far-1 once the four other
replicas have stopped. Expected: a refused write never happens (P27). With --control, far-1 has the push in its history.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result, list_refs, start_proxy, wait_until_converged
from support import NODES, Cluster, Verdict, run_test

BRANCH = "refs/heads/topic"
OTHER_NODES = [node for node in NODES if node != "far-1"]


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    token, work_tree, committed_oids = cluster.issue_token(REPOSITORY, ["refs/heads/*"]), WorkTree(cluster), []
    oid = work_tree.create_commit("Change")
    wait_until_converged(cluster)
    list_refs(cluster, "far-1")
    if not IS_CONTROL:
        cluster.run_dev("partition", "far-1")

    def passes_push_response() -> bool:
        if committed_oids:
            return True
        committed_oids.append(list_refs(cluster, "far-1" if IS_CONTROL else "east-1")[BRANCH])
        cluster.kill_nodes(OTHER_NODES)
        return False

    proxy_address = start_proxy(cluster, lambda _: "far-1" if committed_oids else "east-1", passes_push_response)
    push = work_tree.try_git("push", build_url(proxy_address, token), f"main:{BRANCH}")
    assert committed_oids == [oid], "the push has not committed"
    return "remote rejected" not in push.stderr, f"the committed push has {describe_result(push)}"


run_test(test_push, *CLUSTER_OPTIONS)
