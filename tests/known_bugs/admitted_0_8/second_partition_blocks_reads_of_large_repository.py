"""After two short partitions during a change of its settings, reads of a large repository wait for that write's timeout (P11).

Trigger: a repository has 100,000 refs. east-1 is cut off for 2.5 s during the Accept of a `PATCH`, and again during its
second attempt. A short pause times the first partition. All links have a round trip of 500 ms, which prolongs those phases.
Expected: a read is answered within about 2 s after the healing. Actual: it takes about 10 s, in proportion to the refs.
With --control, there is only the first partition.
"""

import contextlib
import mmap
import os
import random
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from cluster_support import IS_CONTROL, REPOSITORY, update_refs
from release_support import CLUSTER_OPTIONS
from support import NODES, Cluster, Verdict, run_test

REF_COUNT, TRANSACTION_REF_COUNT = 100_000, 50_000
PARTITION_COUNT = 1 if IS_CONTROL else 2
MAX_READ_SECONDS = 5
ATTEMPT_COUNT = 3
ROUND_TRIP_SECONDS = 0.5


def has_logged_text(cluster: Cluster, text: str) -> bool:
    for path in (cluster.get_node_directory("east-1") / "data" / "log").iterdir():
        with contextlib.suppress(FileNotFoundError, ValueError), path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
            if content.find(text.encode()) >= 0:
                return True
    return False


def test_reads(cluster: Cluster) -> Verdict:
    def start_change() -> tuple[Future[Any], str]:
        pattern = f"refs/heads/{time.time_ns()}"
        return executor.submit(cluster.call_api, "east-1", "PATCH", f"repos/{REPOSITORY}", {"protected_refs": [pattern]}), pattern

    def measure_accept_delay() -> float:
        """east-1 logs its own vote when it sends the Accept."""
        start_time, (change, pattern) = time.monotonic(), start_change()
        while not change.done() and not has_logged_text(cluster, pattern):
            time.sleep(0.02)
        seconds = time.monotonic() - start_time
        change.result()
        return seconds

    def measure_read() -> tuple[float, int]:
        delay_seconds, pid = measure_accept_delay(), cluster.get_pids()["east-1"]
        change = start_change()[0]
        # The promises arrive during the pause, so the Accept follows the partition even if that starts late.
        time.sleep(max(0, delay_seconds - ROUND_TRIP_SECONDS * 0.8))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(ROUND_TRIP_SECONDS * 1.5)
        for _ in range(PARTITION_COUNT):
            cluster.run_dev("partition", "east-1")
            os.kill(pid, signal.SIGCONT)
            time.sleep(2.5)
            cluster.run_dev("heal")
            time.sleep(1)
        start_time = time.monotonic()
        status = cluster.read_main("east-1", REPOSITORY)[0]
        seconds = time.monotonic() - start_time
        change.result()
        return round(seconds, 1), status

    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    for start in range(0, REF_COUNT, TRANSACTION_REF_COUNT):
        update_refs(cluster, "east-1", [(f"refs/heads/a/{index}", None, oid) for index in range(start, start + TRANSACTION_REF_COUNT)])
    cluster.stop_cluster()
    round_trip = f"{ROUND_TRIP_SECONDS * 1000:.0f}ms"
    cluster.start_cluster(("--near-rtt", round_trip, "--far-rtt", round_trip))
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the change of the round trips"
    reads = []
    with ThreadPoolExecutor(1) as executor:
        cluster.read_main("east-1", REPOSITORY)
        for _ in range(ATTEMPT_COUNT):
            reads.append(measure_read())
            if reads[-1][0] > MAX_READ_SECONDS:
                break
    return reads[-1][0] <= MAX_READ_SECONDS, f"seconds and statuses of the reads={reads}"


os.sched_setaffinity(0, random.sample(sorted(os.sched_getaffinity(0)), min(2, len(os.sched_getaffinity(0)))))
run_test(test_reads, *CLUSTER_OPTIONS)
