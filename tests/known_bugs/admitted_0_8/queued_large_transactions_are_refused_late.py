"""Without a majority, the queued large transactions of a node are refused 4 s apart (P24, and docs/api.md).

Trigger: east-1 is paused while it holds the lock of large updates. Four transactions above 64 KiB wait for it on east-2,
which is then cut off.
Expected: each ends about 5 s after the loss of the majority. Actual: they end after about 5, 9, 13 and 14 s.
With --control, only one transaction waits.
"""

import time
from concurrent.futures import Future, ThreadPoolExecutor, wait

from cluster_support import IS_CONTROL, REPOSITORY, build_transaction
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, run_test

TRANSACTION_COUNT = 1 if IS_CONTROL else 4
MAX_REFUSAL_SECONDS = 8


def test_refusals(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")

    def send_transaction(node: str) -> tuple[int, float]:
        prefix = f"refs/heads/{time.time_ns()}"
        request = build_transaction([(f"{prefix}/{index:0200}", None, oid) for index in range(250)])
        return cluster.call_api(node, "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0], time.monotonic()

    def start_waiting_transactions(delay_seconds: float) -> list[Future[tuple[int, float]]]:
        """Pauses east-1 `delay_seconds` into a transaction. Returns no futures if it did not hold the lock then."""
        holder = executor.submit(send_transaction, "east-1")
        time.sleep(delay_seconds)
        cluster.run_dev("pause", "east-1")
        futures = [executor.submit(send_transaction, "east-2") for _ in range(TRANSACTION_COUNT)]
        if not wait(futures, 3, "FIRST_COMPLETED").done:
            return futures
        cluster.run_dev("resume", "east-1")
        wait([holder, *futures])
        return []

    with ThreadPoolExecutor(TRANSACTION_COUNT + 1) as executor:
        start_time = time.monotonic()
        send_transaction("east-1")
        duration = time.monotonic() - start_time
        futures = next(filter(None, (start_waiting_transactions(duration * share) for share in (0.6, 0.5, 0.7, 0.4, 0.8))), [])
        assert futures, "east-1 was never paused with the lock"
        cluster.run_dev("partition", "east-2")
        partition_time = time.monotonic()
        results = sorted((round(future.result()[1] - partition_time, 1), future.result()[0]) for future in futures)
        cluster.run_dev("resume", "east-1")
        cluster.run_dev("heal")
    return results[-1][0] <= MAX_REFUSAL_SECONDS, f"seconds from the partition to the answers, and their statuses={results}"


run_test(test_refusals, *CLUSTER_OPTIONS, "--near-rtt", "150ms", "--far-rtt", "150ms")
