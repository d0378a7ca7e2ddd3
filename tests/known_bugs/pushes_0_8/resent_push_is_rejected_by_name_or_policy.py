"""A committed push that libcurl resends gets `remote rejected` if it now fails another check than that of its old value.

Trigger: a keep-alive proxy loses the response. Before the resend, an admin sets `read_only`, or with --name-conflict, another client
replaces the created `topic` by `topic/x`. Expected: a rejected write never happens (P27). With --control, nothing changes meanwhile.
"""

import sys

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, call_expecting, describe_result, list_refs, start_proxy, update_refs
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
        if not IS_CONTROL and "--name-conflict" in sys.argv:
            update_refs(cluster, [(BRANCH, oid, None)])
            update_refs(cluster, [(f"{BRANCH}/x", None, oid)])
        elif not IS_CONTROL:
            call_expecting(cluster, 200, "PATCH", f"repos/{REPOSITORY}", {"read_only": True})
        return False

    push = work_tree.try_git("push", build_url(start_proxy(cluster, lambda _: "east-1", passes_push_response), token), f"main:{BRANCH}")
    assert committed_oids == [oid], "the push has not committed"
    return "remote rejected" not in push.stderr, f"the committed push has {describe_result(push)}"


run_test(test_push, *CLUSTER_OPTIONS)
