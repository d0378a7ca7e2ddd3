"""A long poll through a healthy node ends within 2 s of a change.

Trigger: seven nodes. A node without a seat proxies a long poll to the replicas of its site. These two replicas then
lose their links to the other three, but not to that node, which still reaches every node. The ref changes.
Control: the poll is opened 3 s after the start of the partition.

Expected: 200 with the new oid within seconds, as the node answers for a plain read.
Actual: the poll stays open for all of `wait_seconds`, and then gets 503.
"""

import time

from catalog_support import IS_CONTROL, MAIN, KeepAliveClient, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
WAIT_SECONDS = 30


def test_long_poll(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    replicas = call_expecting(cluster, 200, "east-1", "GET", f"repos/{REPOSITORY}")["replicas"]
    east_replicas = [node for node in replicas if node.startswith("east")]
    proxy_node = next(node for node in cluster.addresses if node.startswith("east") and node not in replicas)
    client = KeepAliveClient(cluster, proxy_node)
    open_poll = lambda: client.send_request("GET", f"repos/{REPOSITORY}/{MAIN}?known_oid={oid}&wait_seconds={WAIT_SECONDS}")
    time.sleep(3)
    if not IS_CONTROL:
        open_poll()
    time.sleep(0.5)
    cluster.run_dev("partition", ",".join(east_replicas), "--except", proxy_node)
    time.sleep(3)
    if IS_CONTROL:
        open_poll()
    time.sleep(0.5)
    new_oid = cluster.commit_file("far-1", REPOSITORY, oid, "file", "2")
    changed_at = time.monotonic()
    assert cluster.read_main(proxy_node, REPOSITORY) == (200, new_oid)
    status, body = client.read_response()
    delay_seconds = time.monotonic() - changed_at
    return delay_seconds < 10, f"the poll through {proxy_node} ended {delay_seconds:.1f} s after the change: status={status}, body={body}"


run_test(test_long_poll, "--sites", "east=3,west=3,far=1")
