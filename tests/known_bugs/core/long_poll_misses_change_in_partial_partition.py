"""A long poll through a healthy node must end within 2 s of a change, also if one replica loses its majority.

Trigger: ten nodes. A client polls main through a node without a seat, which proxies the poll to a replica. That
replica is then cut off from all nodes except the proxying one (`dev partition REPLICA --except NODE`), and main moves.
The proxying node reaches every node throughout. With --control, the replica is cut off from the proxying node too.
Expected: the poll returns the new oid within 2 s, as a plain read through the same node does.
Actual: the poll stays open until wait_seconds (up to 300 s) have passed, and then fails with 503.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, BackgroundCall, list_replica_nodes
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
WAIT_SECONDS = 20
# The 2 s of the promise, and an allowance for a busy machine.
MAX_DELAY_SECONDS = 6


def test_partial_partition(cluster: Cluster) -> Verdict:
    nodes = list(cluster.addresses)
    assert cluster.wait_until_ready(nodes)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    replicas = list_replica_nodes(cluster, REPOSITORY)
    proxy = next(node for node in nodes if node.startswith("east") and node not in replicas)
    writer = next(node for node in replicas if node.startswith("west"))
    results = []
    # The proxying node uses one of the two replicas of its site.
    for replica in [node for node in replicas if node.startswith("east")]:
        path = f"repos/{REPOSITORY}/refs/heads/main?known_oid={oid}&wait_seconds={WAIT_SECONDS}"
        poll = BackgroundCall(lambda: cluster.call_api(proxy, "GET", path))
        time.sleep(1)
        cluster.run_dev("partition", replica, *([] if IS_CONTROL else ["--except", proxy]))
        time.sleep(3)
        oid = cluster.commit_file(writer, REPOSITORY, oid, "file", replica)
        acknowledged_at = time.monotonic()
        assert cluster.read_main(proxy, REPOSITORY) == (200, oid), f"a plain read through {proxy} failed"
        poll.join()
        status, body = poll.result
        results.append((replica, status, round(poll.end_time - acknowledged_at, 2), body.get("oid") == oid))
        cluster.run_dev("heal")
        assert cluster.wait_until_ready(nodes)
        time.sleep(2)
    is_correct = all(is_new and delay < MAX_DELAY_SECONDS for _, _, delay, is_new in results)
    return is_correct, f"polls through {proxy} as (cut-off replica, status, seconds after the change, has new oid)={results}"


run_test(test_partial_partition, "--sites", "east=4,west=4,far=2", *THREAD_OPTIONS)
