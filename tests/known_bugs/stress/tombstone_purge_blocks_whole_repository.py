"""After the deletion of half of a large repository's refs, updates are refused for tens of seconds, also in other directories.

Trigger: 700,000 refs under refs/heads/agents/, of which four transactions delete 400,000. One client per node creates
  up to 10 refs per second in that directory, and one more creates refs under refs/heads/other/. No fault.
Expected: the purge of the tombstones delays only refs/heads/agents/, and no outcome is unknown.
Actual: updates in the directory get 503 for 35 s or more, those of refs/heads/other/ get 503 too, and some get 504.
With --control only 300,000 refs are deleted, which starts no purge.
"""

import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
REF_COUNT = 700_000
DELETED_REF_COUNT = 300_000 if "--control" in sys.argv else 400_000
TRANSACTION_REF_COUNT = 100_000
OBSERVATION_SECONDS = 35


def test_purge(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")

    def update_refs(node: str, names: list[str], old_oid: str | None, new_oid: str | None) -> int:
        updates = [{"name": name, "old_oid": old_oid, "new_oid": new_oid} for name in names]
        return cluster.call_api(node, "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": updates})[0]

    def update_agent_refs(ref_count: int, old_oid: str | None, new_oid: str | None) -> None:
        for start in range(0, ref_count, TRANSACTION_REF_COUNT):
            names = [f"refs/heads/agents/{index:07}" for index in range(start, start + TRANSACTION_REF_COUNT)]
            status = update_refs("east-1", names, old_oid, new_oid)
            assert status == 200, f"transaction from index {start}: status={status}"

    stop_event, failure_counts = threading.Event(), Counter[tuple[str, int]]()
    failure_times: list[float] = []
    max_seconds = {"agents": 0.0, "other": 0.0}

    def run_writer(node: str, directory: str) -> None:
        index = 0
        while not stop_event.wait(0.1):
            index, started_at = index + 1, time.monotonic()
            status = update_refs(node, [f"refs/heads/{directory}/{node}-{index}"], None, oid)
            max_seconds[directory] = max(max_seconds[directory], round(time.monotonic() - started_at, 1))
            if status != 200:
                failure_counts[directory, status] += 1
                failure_times.extend([started_at, time.monotonic()])

    update_agent_refs(REF_COUNT, None, oid)
    update_agent_refs(DELETED_REF_COUNT - TRANSACTION_REF_COUNT, oid, None)
    with ThreadPoolExecutor(len(NODES) + 1) as executor:
        for node, directory in [*((node, "agents") for node in NODES), ("east-2", "other")]:
            executor.submit(run_writer, node, directory)
        last_indexes = range(DELETED_REF_COUNT - TRANSACTION_REF_COUNT, DELETED_REF_COUNT)
        status = update_refs("east-1", [f"refs/heads/agents/{index:07}" for index in last_indexes], oid, None)
        time.sleep(OBSERVATION_SECONDS)
        stop_event.set()
    assert status == 200, f"last deletion: status={status}"
    is_passed = not any(directory == "other" or status != 503 for directory, status in failure_counts)
    failure_seconds = max(failure_times, default=0) - min(failure_times, default=0)
    return is_passed, (
        f"failures by directory and status={dict(failure_counts)} over {failure_seconds:.0f} s; longest update in s={max_seconds}"
    )


run_test(test_purge, "--set", "worker_threads=2")
