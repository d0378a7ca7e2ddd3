"""A proxied long poll is refused when two replicas restart within 5 s, although at most one is down at a time.

Trigger: a poll waits through a node without a seat. The two replicas of its site are killed and restarted in turn.
Expected: the poll continues on another replica (P11).
Actual: 503, "node ... and node ... failed during the request".
With `--control`, only one replica restarts during each poll.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_long_poll(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    replicas = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["replicas"]
    proxying_node = next(node for node in cluster.addresses if node.startswith("east") and node not in replicas)
    near_replicas = [node for node in replicas if node.startswith("east")]
    oid = cluster.commit_file(proxying_node, REPOSITORY, None, "file", "base")
    path, results = f"repos/{REPOSITORY}/refs/heads/main?wait_seconds=12&known_oid={oid}", []
    with ThreadPoolExecutor() as executor:
        for nodes in [near_replicas, near_replicas[::-1]]:
            poll = executor.submit(cluster.call_api, proxying_node, "GET", path)
            time.sleep(0.5)
            for node in nodes[: 1 if IS_CONTROL else 2]:
                cluster.kill_nodes([node])
                cluster.start_nodes([node])
                assert cluster.wait_until_ready(list(cluster.addresses)), f"the nodes are not ready after restarting {node}"
                time.sleep(1)
            results.append(poll.result())
    return all(status == 200 for status, _ in results), f"{results=}"


run_test(test_long_poll, "--sites", "east=3,west=2,far=1", "--set", "worker_threads=2", "--set", "group_count=1")
