"""A keyed merge that got 404 takes effect later.

Trigger: the first attempt waits in a paused node until the client's timeout. Its repetition on another node gets 404, because
the target is absent. The target is then created, and the node resumes.
Expected: a rejected write never happens (P27), so the repetition gets 504 or the target keeps its value.
Actual: the first attempt lands. This is the remainder of B452. Control: the node resumes before the creation.
"""

import time

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, call_with_key, list_refs, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

BRANCH = "refs/heads/release"


def test_rejection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    base_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "base")
    source_oid = cluster.commit_file("east-1", REPOSITORY, base_oid, "file", "change")
    request = ("POST", f"repos/{REPOSITORY}/merges", {"target": BRANCH, "source_oid": source_oid, "method": "merge"}, "key")
    cluster.run_dev("pause", "west-1")
    assert call_with_key(cluster, "west-1", *request, timeout_seconds=3)[0] == 0, "the paused node has answered"
    status, body = call_with_key(cluster, "east-1", *request)
    if IS_CONTROL:
        cluster.run_dev("resume", "west-1")
        time.sleep(5)
    update_refs(cluster, [(BRANCH, None, base_oid)])
    if not IS_CONTROL:
        cluster.run_dev("resume", "west-1")
    assert status in (404, 504), f"the repetition has {status=}, {body=}"
    assert cluster.wait_until_ready(NODES), "a node is not ready"
    has_landed = wait_until(lambda: list_refs(cluster)[BRANCH] != base_oid, 5)
    return status == 504 or not has_landed, f"the repetition has {status=}; after a later creation of the target, {has_landed=}"


run_test(test_rejection, *CLUSTER_OPTIONS)
