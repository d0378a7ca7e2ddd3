"""Concurrent changes of the settings of a large repository outbid each other, and block its updates.

Trigger: 150,000 refs, and one client per node that creates refs. Each node gets one `PATCH /REPO` at once. No fault.
Expected: no outcome is unknown, and no request takes longer than twice the five changes in sequence.
Actual: the changes take 28 to 40 s instead of 5 to 11 s, and updates wait for up to 18 s or get 503.
With --control the five changes go to one node.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_transaction
from support import NODES, Cluster, Verdict, run_test

REF_COUNT, TRANSACTION_REF_COUNT, ROUND_COUNT = 150_000, 50_000, 3
COORDINATORS = ["east-1"] * len(NODES) if IS_CONTROL else NODES


def test_changes(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES, 60)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    stop_event, updates = threading.Event(), list[tuple[int, float]]()

    def create_refs(node: str, names: list[str]) -> int:
        request = build_transaction([(name, None, oid) for name in names])
        return cluster.call_api(node, "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0]

    def change_settings(node: str) -> tuple[int, float]:
        started_at = time.monotonic()
        status, _ = cluster.call_api(node, "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": time.time_ns() // 1000})
        return status, round(time.monotonic() - started_at, 1)

    def run_writer(node: str) -> None:
        while not stop_event.wait(0.1):
            started_at = time.monotonic()
            status = create_refs(node, [f"refs/heads/{node}-{time.time_ns()}"])
            updates.append((status, round(time.monotonic() - started_at, 1)))

    for start in range(0, REF_COUNT, TRANSACTION_REF_COUNT):
        names = [f"refs/heads/agents/{index}" for index in range(start, start + TRANSACTION_REF_COUNT)]
        assert create_refs("east-1", names) == 200, f"creation of refs from index {start}"
    time.sleep(3)
    single_change, changes = change_settings("east-1"), []
    max_seconds = 2 * len(COORDINATORS) * single_change[1]
    with ThreadPoolExecutor(len(NODES) + len(COORDINATORS)) as executor:
        for node in NODES:
            executor.submit(run_writer, node)
        for _ in range(ROUND_COUNT):
            time.sleep(2)
            changes += executor.map(change_settings, COORDINATORS)
            if is_failed := any(status != 200 or seconds > max_seconds for status, seconds in changes):
                break
        stop_event.set()
    status_counts, longest_seconds = Counter(status for status, _ in updates), max(seconds for _, seconds in updates)
    return not is_failed and not status_counts[504] and longest_seconds <= max_seconds, (
        f"(status, seconds) of one change={single_change}, of the concurrent ones={changes}; "
        f"statuses of the updates={dict(status_counts)}, longest={longest_seconds} s"
    )


run_test(test_changes, *THREAD_OPTIONS)
