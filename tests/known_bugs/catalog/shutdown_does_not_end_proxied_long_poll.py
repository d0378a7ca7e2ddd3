"""On SIGTERM a node ends its long polls with an answer, so a rolling restart causes no error.

Trigger: seven nodes. A node without a seat proxies a long poll, and gets SIGTERM.
Control: the poll and the signal go to a node with a seat.

Expected: an HTTP response within seconds.
Actual: the poll stays open, so the node waits for its whole shutdown timeout of 20 s. The poll then gets 503.
"""

import http.client
import os
import signal
import time

from catalog_support import IS_CONTROL, MAIN, KeepAliveClient, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_shutdown(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    replicas = call_expecting(cluster, 200, "east-1", "GET", f"repos/{REPOSITORY}")["replicas"]
    node = next(node for node in cluster.addresses if (node in replicas) == IS_CONTROL)
    client = KeepAliveClient(cluster, node)
    client.send_request("GET", f"repos/{REPOSITORY}/{MAIN}?known_oid={oid}&wait_seconds=50")
    time.sleep(1)
    os.kill(cluster.get_pids()[node], signal.SIGTERM)
    signaled_at = time.monotonic()
    try:
        status = client.read_response()[0]
    except (OSError, http.client.HTTPException):
        status = None
    delay_seconds = time.monotonic() - signaled_at
    return status in (200, 503) and delay_seconds < 10, f"the poll ended {delay_seconds:.1f} s after SIGTERM: status={status}"


run_test(test_shutdown, "--sites", "east=3,west=3,far=1")
