"""The repair of a shared segment must not multiply its size by the number of forks (P123).

Trigger: one byte of a blob of 2 MiB is damaged on east-1, in a segment that 13 repositories share. Each is then cloned.
Expected: east-1 stores the blob at most three times.
Actual: the repositories share the rewritten segment, but each keeps its own copy of the blob until its next collection.
Control: the damaged blob has 16 KiB.
"""

import os
import time

from disk_support import IS_CONTROL, MIB, damage_blob, push_blobs
from support import Cluster, Verdict, run_test, wait_until

SOURCE, NODE, SOURCE_SIZE = "acme/source", "east-1", 2 * MIB


def measure_data_bytes(cluster: Cluster) -> int:
    """Counts each inode once."""
    entries = os.scandir(cluster.get_node_directory(NODE) / "data/data")
    return sum({entry.inode(): entry.stat().st_size for entry in entries}.values())


def test_repair(cluster: Cluster) -> Verdict:
    blob_size = 16 << 10 if IS_CONTROL else SOURCE_SIZE
    blobs = [os.urandom(blob_size) for _ in range(SOURCE_SIZE // blob_size)]
    cluster.create_repository(SOURCE)
    push_blobs(cluster, NODE, SOURCE, "refs/heads/main", None, blobs)
    repositories = [SOURCE, *(f"acme/fork-{index}" for index in range(12))]
    for fork in repositories[1:]:
        status, body = cluster.call_api(NODE, "PUT", f"repos/{fork}", {"source": {"repository": SOURCE}})
        assert status == 201, f"fork {fork}: status={status}, body={body}"
    assert wait_until(lambda: all(map(cluster.is_converged, repositories)), 30), "the replicas differ after 30 s"
    assert wait_until(lambda: measure_data_bytes(cluster) < 2 * SOURCE_SIZE, 30), "the source is not shared after 30 s"
    damage_blob(cluster, NODE, blobs[0])
    for repository in repositories:
        error = cluster.find_clone_error(NODE, repository)
        assert error is None, f"clone of {repository}: {error}"
    is_repaired = wait_until(lambda: cluster.read_log(NODE).count("rewrote a damaged pack") >= len(repositories), 30)
    assert is_repaired, "a repository has not repaired its segment after 30 s"
    time.sleep(10)
    copy_count = measure_data_bytes(cluster) // SOURCE_SIZE
    return copy_count <= 3, f"copy_count={copy_count} for {len(repositories)} repositories"


run_test(test_repair, "--set", "group_count=2", "--set", "worker_threads=2", "--set", "packing.delay=1s")
