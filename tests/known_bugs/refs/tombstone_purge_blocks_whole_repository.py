"""The purge of many tombstones is one transaction, which takes seconds. A busy node refuses updates meanwhile.

Trigger: 700,000 refs under refs/heads/agents/, of which four transactions delete 400,000. Then 300 clients of one node
  each create up to one ref per second in that directory. No fault.
Expected: every update commits.
Actual: the directory takes no update for about 5 s. A node lets 192 updates wait for that, and the others get 503.
With --control only 300,000 refs are deleted, which starts no purge.
"""

import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
REF_COUNT = 700_000
DELETED_REF_COUNT = 300_000 if "--control" in sys.argv else 400_000
TRANSACTION_REF_COUNT = 100_000
CLIENT_COUNT = 300
OBSERVATION_SECONDS = 35


def test_purge(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES, 60)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")

    def update_refs(node: str, names: list[str], old_oid: str | None, new_oid: str | None) -> int:
        updates = [{"name": name, "old_oid": old_oid, "new_oid": new_oid} for name in names]
        return cluster.call_api(node, "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": updates})[0]

    def update_agent_refs(start: int, old_oid: str | None, new_oid: str | None) -> None:
        names = [f"refs/heads/agents/{index:07}" for index in range(start, start + TRANSACTION_REF_COUNT)]
        # 409 means that an earlier attempt with an unknown outcome has committed.
        is_committed = wait_until(lambda: update_refs("east-1", names, old_oid, new_oid) in (200, 409), 60)
        assert is_committed, f"transaction from index {start}"

    stop_event, updates = threading.Event(), list[tuple[int, float]]()

    def run_writer(client_index: int) -> None:
        time.sleep(client_index / CLIENT_COUNT)
        while not stop_event.is_set():
            started_at = time.monotonic()
            status = update_refs("east-2", [f"refs/heads/agents/{client_index}-{time.time_ns()}"], None, oid)
            updates.append((status, time.monotonic() - started_at))
            if status != 200:
                stop_event.set()
            stop_event.wait(1)

    for start in range(0, REF_COUNT, TRANSACTION_REF_COUNT):
        update_agent_refs(start, None, oid)
    for start in range(0, DELETED_REF_COUNT, TRANSACTION_REF_COUNT):
        update_agent_refs(start, oid, None)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for client_index in range(CLIENT_COUNT):
            executor.submit(run_writer, client_index)
        stop_event.wait(OBSERVATION_SECONDS)
        stop_event.set()
    status_counts, max_seconds = Counter(status for status, _ in updates), max(seconds for _, seconds in updates)
    return set(status_counts) == {200}, f"statuses of the updates={dict(status_counts)}, longest={max_seconds:.1f} s"


run_test(test_purge, "--set", "worker_threads=2")
