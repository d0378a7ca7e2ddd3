"""A long poll is answered once `wait_seconds` (at most 300) has passed.

Trigger: seven nodes. A node without a seat proxies a poll with `wait_seconds=20`. After 18 s the two replicas of its
site are killed.
Control: no node is killed.

Expected: an answer after about 20 s, which a client or load balancer timeout of 30 s allows.
Actual: the next replica waits for all of `wait_seconds` again, and the answer comes after 38 s.
"""

import time

from catalog_support import IS_CONTROL, MAIN, KeepAliveClient, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
WAIT_SECONDS = 20


def test_long_poll(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    replicas = call_expecting(cluster, 200, "east-1", "GET", f"repos/{REPOSITORY}")["replicas"]
    proxy_node = next(node for node in cluster.addresses if node.startswith("east") and node not in replicas)
    time.sleep(3)
    client, started_at = KeepAliveClient(cluster, proxy_node), time.monotonic()
    client.send_request("GET", f"repos/{REPOSITORY}/{MAIN}?known_oid={oid}&wait_seconds={WAIT_SECONDS}")
    time.sleep(WAIT_SECONDS - 2)
    cluster.kill_nodes([node for node in replicas if node.startswith("east") and not IS_CONTROL])
    status = client.read_response()[0]
    duration_seconds = time.monotonic() - started_at
    return duration_seconds < WAIT_SECONDS + 10, f"wait_seconds={WAIT_SECONDS}: status={status} after {duration_seconds:.1f} s"


run_test(test_long_poll, "--sites", "east=3,west=3,far=1")
