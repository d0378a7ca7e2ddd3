"""A rewind that no majority can store must not block the reads and the purge of its repository.

Trigger: a push does not fit on two replicas, which keep space for refs. One of the three holders has been down for 3 s when a
client rewinds the ref. The test needs the permission to mount a tmpfs.
Expected: the rewind is refused or committed. Reads of the ref and the purge work, as they do without it.
Actual: the rewind gets 504. Reads and the purge then get 503.
Control: no rewind.
"""

import os
import time

from disk_leads_support import IS_CONTROL, MIB, mount_small_disks, push_blobs, read_free_mib
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY, MAIN, FULL_NODES = "acme/app", "refs/heads/main", ["east-2", "west-2"]


def test_rewind(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, dict.fromkeys(FULL_NODES, 256)):
        cluster.create_repository(REPOSITORY)
        first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        for node in FULL_NODES:
            with open(cluster.get_node_directory(node) / "data/filler", "ab") as file:
                os.posix_fallocate(file.fileno(), 0, int((read_free_mib(cluster, node) - 45) * MIB))
        large_oid = push_blobs(cluster, "east-1", REPOSITORY, MAIN, first_oid, [os.urandom(30 * MIB)])
        time.sleep(4)
        cluster.kill_nodes(["far-1"])
        time.sleep(3)
        request = {"updates": [{"name": MAIN, "old_oid": large_oid, "new_oid": first_oid}]}
        rewind_status = IS_CONTROL or cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0]
        is_readable = wait_until(lambda: cluster.read_main("east-1", REPOSITORY)[0] == 200, 20)
        status, body = cluster.call_api("east-1", "DELETE", f"repos/{REPOSITORY}?purge=true")
        # With a stopped node, a purge takes effect and answers 504.
        is_purged = cluster.read_main("east-1", REPOSITORY)[0] == 404
        return is_readable and is_purged, f"rewind={rewind_status}, is_readable={is_readable}, is_purged={is_purged}, purge={status} {body}"


run_test(test_rewind, "--set", "group_count=4", "--set", "worker_threads=2")
