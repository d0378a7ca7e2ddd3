#!/usr/bin/env python3
"""P11 and P76: the return of a site does not make the healthy nodes miss requests (B401).

Trigger: the west is down while 6,000 repositories are created. The other three nodes share one core, and east-1 gets
reads at 85% of the rate that it has reached in a closed loop, which is lowered by 15% until under 2% are missed. The west then starts.
Expected: the share of the reads that fail or take over 1 s stays below 5%, as before the start.
Actual: the catch-up has no rate limit, and takes the CPU time of those reads.
Control: the west stays down.
"""

import asyncio
import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor

from stress_support import IS_CONTROL, AsyncClient, restrict_cores, run_retrying_clients, select_cores
from support import Cluster, Verdict, run_test

WEST, REPOSITORY_COUNT, PHASE_SECONDS, LOAD_SHARE = ["west-1", "west-2"], 6000, 12, 0.85
PROCESS_COUNT, CLIENTS_PER_PROCESS = 2, 500


def build_request() -> tuple[str, str]:
    return "GET", f"/api/v1/repos/acme/app-{random.randrange(REPOSITORY_COUNT)}/refs"


def run_paced_clients(address: str, token: str, rate: float) -> list[bool]:
    """Returns whether each read was answered within 1 s of its scheduled time."""
    results, start_time, interval = [], time.monotonic(), CLIENTS_PER_PROCESS / rate

    async def run_client(offset: float) -> None:
        client, scheduled_time = AsyncClient(address, token), start_time + offset
        while scheduled_time < start_time + PHASE_SECONDS:
            await asyncio.sleep(scheduled_time - time.monotonic())
            is_late = time.monotonic() > scheduled_time + 1
            is_answered = not is_late and await client.send_request(*build_request()) == "ok"
            results.append(is_answered and time.monotonic() < scheduled_time + 1)
            scheduled_time += interval
        client.close_connection()

    async def run_clients() -> None:
        await asyncio.gather(*(run_client(index / rate) for index in range(CLIENTS_PER_PROCESS)))

    random.seed()
    asyncio.run(run_clients())
    return results


def measure_missed_share(cluster: Cluster, rate: float) -> float:
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        arguments = [(cluster.addresses["east-1"], cluster.admin_token, rate / PROCESS_COUNT)] * PROCESS_COUNT
        results = sum(pool.starmap(run_paced_clients, arguments), [])
    return results.count(False) / len(results)


def test_returning_site(cluster: Cluster) -> Verdict:
    cluster.kill_nodes(WEST)
    time.sleep(2)
    with ThreadPoolExecutor(200) as executor:
        list(executor.map(cluster.create_repository, (f"acme/app-{index}" for index in range(REPOSITORY_COUNT))))
    run_retrying_clients(cluster, ["east-1"], 300, 5, build_request, 5)
    cores = set(select_cores(1))
    for pid in cluster.get_pids().values():
        restrict_cores(pid, cores)
    results = run_retrying_clients(cluster, ["east-1"], 300, 6, build_request, 5)
    rate = LOAD_SHARE * sum(result == "ok" and time > 2 for time, result in results) / 4
    while (earlier_share := measure_missed_share(cluster, rate)) >= 0.02:
        assert rate > 100, f"{earlier_share:.0%} of {rate:.0f} reads/s are missed before the trigger"
        rate *= LOAD_SHARE
    cluster.start_nodes([] if IS_CONTROL else WEST)
    share = measure_missed_share(cluster, rate)
    return share < 0.05, f"missed share of {rate:.0f} reads/s: {earlier_share:.1%} before the start, and {share:.1%} after it"


run_test(test_returning_site, "--far-rtt", "1ms", "--set", "worker_threads=2")
