"""After 32 further keyed commits, a duplicate still gets 200 "if its commit is among 10,000 first-parent
ancestors of the ref's last 250 values" (docs/api.md), on any node.

Trigger: far-1 is down during a keyed commit, a reset of the branch and 33 further keyed commits. After it has caught
up, every node gets the duplicate.
Control: far-1 stays up.

Expected: 200 from every node.
Actual: far-1 answers 409 `stale_ref`, which says that the commit did not happen.
"""

import time

from catalog_support import IS_CONTROL, MAIN, build_commit_request, call_expecting, update_ref
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_duplicate(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    path, oid = f"repos/{REPOSITORY}/commits", cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    stopped_nodes = [] if IS_CONTROL else ["far-1"]
    time.sleep(0.5)
    cluster.kill_nodes(stopped_nodes)
    request = build_commit_request(MAIN, oid, "file", "2", idempotency_key="task")
    update_ref(cluster, REPOSITORY, MAIN, call_expecting(cluster, 201, "east-1", "POST", path, request)["oid"], oid)
    for index in range(33):
        other_request = build_commit_request(MAIN, oid, "other", str(index), idempotency_key=f"task-{index}")
        oid = call_expecting(cluster, 201, "east-1", "POST", path, other_request)["oid"]
    cluster.start_nodes(stopped_nodes)
    assert cluster.wait_until_ready(NODES) and wait_until(lambda: cluster.is_converged(REPOSITORY), 20)
    time.sleep(2)
    statuses = {node: cluster.call_api(node, "POST", path, request)[0] for node in NODES}
    return set(statuses.values()) == {200}, f"statuses of the duplicate={statuses}"


run_test(test_duplicate)
