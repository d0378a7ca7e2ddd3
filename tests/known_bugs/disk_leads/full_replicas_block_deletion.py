"""The repository that has filled the disks must be deletable. The trigger has no fault.

Trigger: three nodes have small file systems. The first acknowledged push does not fit on two of them, and the second
does not fit on the third. The test needs the permission to mount a tmpfs.
Expected: the repository can be deleted or purged.
Actual: the deletion and the purge get 503 or 504 for as long as the three replicas lack space.
Control: the same without the second push, so that only two replicas are behind.
"""

import os
import time

from disk_leads_support import IS_CONTROL, MIB, mount_small_disks, push_blobs, read_free_mib
from support import Cluster, Verdict, run_test, wait_until

SIZE_MIB_BY_NODE = {"east-2": 128, "west-2": 128, "far-1": 150}
REPOSITORY = "acme/large"


def test_deletion(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, SIZE_MIB_BY_NODE):
        cluster.create_repository(REPOSITORY)
        for branch, size_mib in [("first", 120), ("second", 16)][: 1 if IS_CONTROL else 2]:
            push_blobs(cluster, "east-1", REPOSITORY, f"refs/heads/{branch}", None, [os.urandom(size_mib * MIB)])
            time.sleep(4)
        started_at, statuses = time.monotonic(), []

        def is_deleted() -> bool:
            for path in [f"repos/{REPOSITORY}", f"repos/{REPOSITORY}?purge=true"]:
                status, body = cluster.call_api("east-1", "DELETE", path)
                statuses.append((status, body.get("error", {}).get("message")))
            return cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[0] == 404

        has_succeeded = wait_until(is_deleted, 60)
        duration_seconds = time.monotonic() - started_at
        read_status = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/refs/heads/first")[0]
        free_mib = {node: round(read_free_mib(cluster, node)) for node in SIZE_MIB_BY_NODE}
        return has_succeeded, (
            f"is_deleted={has_succeeded} after {duration_seconds:.0f} s and {len(statuses)} requests, "
            f"answers={sorted(set(statuses))}, read afterwards={read_status}, free MiB={free_mib}"
        )


run_test(test_deletion, "--set", "worker_threads=2")
