#!/usr/bin/env python3
"""P11 and P76: the catch-up of a returning site yields to the clients of the healthy nodes (B401).

Trigger: the west is down while 4,000 repositories are created. The other three nodes run for 20 ms of every 100 ms, so
1,000 clients that read 400 older repositories through east-1 saturate them on any machine. The west then starts.
Expected: while those clients wait, each western node catches up on at most 100 repositories a second, and on all of
them once the load has ended. At most 5% of the reads get neither an answer nor `overloaded`.
Actual: the catch-up has no rate limit, and runs on threads that have priority over the reads.
Control: the west stays down until the load has ended.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from stress_support import IS_CONTROL, run_retrying_clients, throttle_processes
from support import Cluster, Verdict, run_test, wait_until

WEST, READ_COUNT, MISSED_COUNT, CLIENT_COUNT = ["west-1", "west-2"], 400, 4000, 1000
START_DELAY_SECONDS, WINDOW_SECONDS, MAX_RATE = 4, 10, 100


def build_request() -> tuple[str, str]:
    return "GET", f"/api/v1/repos/read/app-{random.randrange(READ_COUNT)}/refs"


def create_repositories(cluster: Cluster, owner: str, count: int) -> None:
    def create_repository(index: int) -> None:
        path = f"repos/{owner}/app-{index}"
        assert wait_until(lambda: cluster.call_api("east-1", "PUT", path)[0] in (201, 409), 30), f"cannot create {path}"

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(create_repository, range(count)))


def count_loaded_replicas(cluster: Cluster, node: str) -> int:
    """A started node loads a replica for each read repository, and one for each creation that it catches up on."""
    lines = cluster.send_request(node, "GET", "/metrics")[1].decode().splitlines()
    return next((int(line.split()[1]) for line in lines if line.startswith("refquorum_loaded_replicas ")), 0)


def measure_catch_up(cluster: Cluster) -> float:
    time.sleep(START_DELAY_SECONDS)
    if IS_CONTROL:
        return 0
    start_time = time.monotonic()
    cluster.start_nodes(WEST)
    time.sleep(max(0, start_time + WINDOW_SECONDS - time.monotonic()))
    loaded_count = max(count_loaded_replicas(cluster, node) for node in WEST)
    return max(0, loaded_count - READ_COUNT) / (time.monotonic() - start_time)


def test_returning_site(cluster: Cluster) -> Verdict:
    create_repositories(cluster, "read", READ_COUNT)
    cluster.kill_nodes(WEST)
    time.sleep(2)
    create_repositories(cluster, "missed", MISSED_COUNT)
    healthy_pids = [pid for node, pid in cluster.get_pids().items() if node not in WEST]
    with throttle_processes(healthy_pids, 20), ThreadPoolExecutor(1) as executor:
        measurement = executor.submit(measure_catch_up, cluster)
        results = run_retrying_clients(cluster, ["east-1"], CLIENT_COUNT, START_DELAY_SECONDS + WINDOW_SECONDS + 1, build_request, 5)
        rate = measurement.result()
    cluster.start_nodes(WEST if IS_CONTROL else [])
    is_complete = all(wait_until(lambda node=node: count_loaded_replicas(cluster, node) >= MISSED_COUNT, 40) for node in WEST)
    counts = collections.Counter(result for seconds, result in results if seconds > START_DELAY_SECONDS)
    missed_count = counts.total() - counts["ok"] - counts["overloaded"]
    message = f"catch-up of {rate:.0f} repositories/s under load, is_complete={is_complete} after it; reads={dict(counts)}"
    return rate <= MAX_RATE and is_complete and counts["ok"] > 0 and missed_count <= 0.05 * counts.total(), message


run_test(test_returning_site, "--far-rtt", "1ms", "--set", "worker_threads=2")
