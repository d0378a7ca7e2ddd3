"""After a collection with a shorter retention, no replica lists an older entry.

Trigger: east-2 is cut off during `POST /gc {"retention_seconds": 0}`. The history is read through east-1, which ran
the collection, before and right after the end of the partition.
Control: the second reads begin once the replicas have converged.

Expected: the history stays empty.
Actual: it is empty during the partition, and lists the purged changes again until east-2 has caught up.
"""

import time

from catalog_support import IS_CONTROL, MAIN, call_expecting, list_changes, update_ref
from support import Cluster, Verdict, run_test, wait_until

ATTEMPT_COUNT = 6


def run_attempt(cluster: Cluster, repository: str) -> int:
    """Returns the number of purged changes that are listed."""
    cluster.create_repository(repository)
    first_oid = cluster.commit_file("east-1", repository, None, "file", "1")
    update_ref(cluster, repository, MAIN, cluster.commit_file("east-1", repository, first_oid, "file", "2"), first_oid)
    time.sleep(0.3)
    cluster.run_dev("partition", "east-2")
    time.sleep(1.5)
    call_expecting(cluster, 200, "east-1", "POST", f"repos/{repository}/gc", {"retention_seconds": 0})
    time.sleep(5)
    assert not list_changes(cluster, "east-1", repository)
    cluster.run_dev("heal")
    if IS_CONTROL:
        time.sleep(2)
        assert wait_until(lambda: cluster.is_converged(repository), 30)
    change_count, deadline = 0, time.monotonic() + 2
    while time.monotonic() < deadline:
        change_count = max(change_count, len(list_changes(cluster, "east-1", repository)))
    return change_count


def test_history(cluster: Cluster) -> Verdict:
    for index in range(ATTEMPT_COUNT):
        if change_count := run_attempt(cluster, f"acme/app-{index}"):
            return False, f"attempt {index + 1}: east-1 listed {change_count} purged changes again"
    return True, f"no purged change was listed in {ATTEMPT_COUNT} attempts"


run_test(test_history)
