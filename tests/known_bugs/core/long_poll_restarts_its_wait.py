"""A long poll must end when its wait_seconds have passed, also if its replica fails meanwhile.

Trigger: ten nodes. A client polls an unchanged ref with wait_seconds=10 through a node without a seat. After 8 s the
two replicas of that node's site are killed. With --control, no node is killed.
Expected: 200 with the known oid after about 10 s.
Actual: the proxying node sends the request to the next replica with the original wait_seconds, so it ends after 18 s.
A poll of 300 s thus outlasts the 330 s timeouts of deploy/haproxy.cfg if the replica fails after its first 30 s.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, BackgroundCall, list_replica_nodes
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
WAIT_SECONDS = 10
MAX_EXCESS_SECONDS = 4


def test_failover(cluster: Cluster) -> Verdict:
    nodes = list(cluster.addresses)
    assert cluster.wait_until_ready(nodes)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    replicas = list_replica_nodes(cluster, REPOSITORY)
    proxy = next(node for node in nodes if node.startswith("east") and node not in replicas)
    path = f"repos/{REPOSITORY}/refs/heads/main?known_oid={oid}&wait_seconds={WAIT_SECONDS}"
    poll = BackgroundCall(lambda: cluster.call_api(proxy, "GET", path))
    time.sleep(WAIT_SECONDS - 2)
    cluster.kill_nodes([] if IS_CONTROL else [node for node in replicas if node.startswith("east")])
    poll.join()
    duration = poll.end_time - poll.start_time
    message = f"wait_seconds={WAIT_SECONDS}, status={poll.result[0]}, duration={duration:.1f} s"
    return duration < WAIT_SECONDS + MAX_EXCESS_SECONDS, message


run_test(test_failover, "--sites", "east=4,west=4,far=2", *THREAD_OPTIONS)
