"""A keyed ref transaction that got 409 takes effect later, and deletes a branch that was acknowledged after that answer.

Trigger: the first attempt of a deletion waits in a paused node until the client's timeout. Its repetition on another node
gets 409, because the branch is absent. The branch is then created again, and the node resumes.
Expected: a rejected write never happens (P27), so the repetition gets 504 or the branch stays.
Actual: the first attempt deletes the branch. This is the remainder of B452.
Control: the node resumes before the creation.
"""

import time

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, build_transaction, call_with_key, list_refs, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

BRANCH = "refs/heads/release"


def test_rejection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    request = ("POST", f"repos/{REPOSITORY}/ref-transactions", build_transaction([(BRANCH, oid, None)]), "key")
    cluster.run_dev("pause", "west-1")
    assert call_with_key(cluster, "west-1", *request, timeout_seconds=3)[0] == 0, "the paused node has answered"
    status, body = call_with_key(cluster, "east-1", *request)
    if IS_CONTROL:
        cluster.run_dev("resume", "west-1")
        time.sleep(5)
    update_refs(cluster, [(BRANCH, None, oid)])
    if not IS_CONTROL:
        cluster.run_dev("resume", "west-1")
    assert status in (409, 504), f"the repetition has {status=}, {body=}"
    assert cluster.wait_until_ready(NODES), "a node is not ready"
    is_deleted = wait_until(lambda: BRANCH not in list_refs(cluster), 5)
    return status == 504 or not is_deleted, f"the repetition has {status=}; after a later creation of the branch, {is_deleted=}"


run_test(test_rejection, *CLUSTER_OPTIONS)
