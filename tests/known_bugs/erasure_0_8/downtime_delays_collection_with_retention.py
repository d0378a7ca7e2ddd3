"""A collection with a shorter retention must drop the older history (P56).

Trigger: a branch is updated, and three replicas are then down for 40 s.
Expected: after their return, a collection with a retention of 38 s purges the replaced value.
Actual: it gets 503, because only two replicas have observed that age. Each value that was replaced before the downtime
causes such a refusal in its turn, so in a busy repository they last for up to the retention.
With --control, two replicas are down.
"""

import sys
import time

from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
STOPPED_NODES = ["east-2", "west-2"] + ["far-1"] * ("--control" not in sys.argv)
DOWNTIME_SECONDS = 40


def check_collection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 20), "the replicas have not converged after 20 s"
    cluster.kill_nodes(STOPPED_NODES)
    time.sleep(DOWNTIME_SECONDS)
    cluster.start_nodes(STOPPED_NODES)
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    request = {"retention_seconds": DOWNTIME_SECONDS - 2}
    status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", request)
    assert status == 200 or "have observed that age" in str(body), f"status={status}, body={body}"
    return status == 200, f"status={status}, body={body}"


run_test(check_collection)
