"""A committed push that libcurl resends gets 401 if its token has been revoked meanwhile.

Trigger: a keep-alive proxy loses the response, and the token is revoked before the resend.
Expected: a write that gets 4xx never happens (P27). With --control, the token stays valid.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, call_expecting, describe_result, list_refs, start_proxy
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
            call_expecting(cluster, 204, "POST", "tokens/revoke", {"token": token})
        return False

    push = work_tree.try_git("push", build_url(start_proxy(cluster, lambda _: "east-1", passes_push_response), token), f"main:{BRANCH}")
    assert committed_oids == [oid], "the push has not committed"
    return "outcome unknown" in push.stderr, f"the committed push has {describe_result(push)}"


run_test(test_push, *CLUSTER_OPTIONS)
