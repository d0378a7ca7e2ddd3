"""SIGTERM must end the long polls of a node with an answer, also those that it proxies.

Trigger: ten nodes. A client has an open long poll on a node without a seat for the repository, and that node gets
SIGTERM. With --control, the poll and the signal go to a node with a seat.
Expected: the poll gets a response at once, and the node exits.
Actual: the node keeps the poll open for the whole 20 s, and then fails it with `no quorum`. In a
cluster of more than five nodes, each step of a rolling restart therefore takes 20 s and fails those polls.
"""

import os
import signal
import time

from core_support import IS_CONTROL, THREAD_OPTIONS, BackgroundCall, list_replica_nodes
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
MAX_DELAY_SECONDS = 10


def test_shutdown(cluster: Cluster) -> Verdict:
    nodes = list(cluster.addresses)
    assert cluster.wait_until_ready(nodes)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    replicas = list_replica_nodes(cluster, REPOSITORY)
    node = next(node for node in nodes if (node in replicas) == IS_CONTROL)
    path = f"repos/{REPOSITORY}/refs/heads/main?known_oid={oid}&wait_seconds=50"
    poll = BackgroundCall(lambda: cluster.call_api(node, "GET", path))
    time.sleep(2)
    os.kill(cluster.get_pids()[node], signal.SIGTERM)
    signalled_at = time.monotonic()
    poll.join()
    (status, body), delay = poll.result, poll.end_time - signalled_at
    message = f"the poll on {node} ended {delay:.1f} s after SIGTERM with status={status}, body={body}"
    return status in (200, 503) and delay < MAX_DELAY_SECONDS, message


run_test(test_shutdown, "--sites", "east=4,west=4,far=2", *THREAD_OPTIONS)
