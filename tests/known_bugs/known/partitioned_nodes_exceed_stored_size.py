"""Concurrent pushes through two nodes that cannot reach each other exceed `max_stored_size`.

Trigger: east-1 and west-1 reach all nodes but each other. Each gets a push of 8 MiB at the same time, for a limit of 10 MiB.
Expected: at most one is acknowledged.
Actual: each counts the other node as idle, and both are acknowledged.
With --control there is no partition.
"""

import http.client
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, THREAD_OPTIONS, build_root_pack
from support import Cluster, Verdict, encode_push, run_test

ATTEMPT_COUNT, PUSHING_NODES = 5, ["east-1", "west-1"]


def count_acknowledged_pushes(cluster: Cluster, repository: str) -> int:
    def send_push(node: str) -> bool:
        body = encode_push(f"refs/heads/{node}", None, *build_root_pack({"file": os.urandom(8 << 20)}))
        connection = http.client.HTTPConnection(cluster.addresses[node], timeout=90)
        headers = {"Authorization": f"Bearer {cluster.admin_token}", "Content-Length": str(len(body))}
        connection.request("POST", f"/{repository}.git/git-receive-pack", body[:-1], headers)
        barrier.wait(60)
        connection.send(body[-1:])
        return b"ok refs/" in connection.getresponse().read()

    barrier = threading.Barrier(len(PUSHING_NODES))
    with ThreadPoolExecutor(barrier.parties) as executor:
        return sum(executor.map(send_push, PUSHING_NODES))


def test_concurrent_pushes(cluster: Cluster) -> Verdict:
    repositories = [f"acme/limited-{index}" for index in range(ATTEMPT_COUNT)]
    for repository in repositories:
        cluster.create_repository(repository)
        assert cluster.call_api("east-1", "PATCH", f"repos/{repository}", {"max_stored_size": 10 << 20})[0] == 200
    if not IS_CONTROL:
        cluster.run_dev("partition", "east-1", "--except", "east-2,west-2,far-1")
    time.sleep(3)
    push_counts = [count_acknowledged_pushes(cluster, repository) for repository in repositories]
    return max(push_counts) == 1, f"acknowledged pushes per repository={push_counts}"


run_test(test_concurrent_pushes, *THREAD_OPTIONS)
