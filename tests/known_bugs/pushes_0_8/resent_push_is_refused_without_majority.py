"""A committed push that libcurl resends gets `remote rejected` if the resend is refused.

Trigger: a keep-alive proxy loses the response, and three replicas stop before the resend.
Expected: a refused write never happens (P27). With --control, the replicas keep running.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result, list_refs, start_proxy
from support import Cluster, Verdict, run_test

BRANCH = "refs/heads/topic"


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    token, work_tree, committed_oids = cluster.issue_token(REPOSITORY, ["refs/heads/*"]), WorkTree(cluster), []
    oid = work_tree.create_commit("Change")

    def passes_push_response() -> bool:
        if committed_oids:
            return True
        committed_oids.append(list_refs(cluster)[BRANCH])
        if not IS_CONTROL:
            cluster.kill_nodes(["west-1", "west-2", "far-1"])
        return False

    push = work_tree.try_git("push", build_url(start_proxy(cluster, lambda _: "east-1", passes_push_response), token), f"main:{BRANCH}")
    assert committed_oids == [oid], "the push has not committed"
    return "remote rejected" not in push.stderr, f"the committed push has {describe_result(push)}"


run_test(test_push, *CLUSTER_OPTIONS)
