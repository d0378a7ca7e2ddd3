"""Replicas that are full and behind must vote again after a reboot, so that deletions can free their space.

Trigger: pushes of 2 MiB fill the small file systems of two nodes, which fall behind. Both reboot. A third node then
stops. The test needs the permission to mount a tmpfs.
Expected: with one replica down, another repository of the group can be read and deleted.
Actual: the merge of each full node fails as a whole with "low disk space", and is repeated without an end. The group
has two voters, and refuses every request, including the deletions that would free space.
Control: the two processes restart without a reboot.
"""

import os
import time

from disk_leads_support import IS_CONTROL, MIB, call_until_answered, mount_small_disks, push_blobs, read_free_mib
from support import Cluster, Verdict, run_test, wait_until

SMALL_NODES = ["east-2", "west-2"]


def test_full_replicas(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, dict.fromkeys(SMALL_NODES, 128)):
        for repository in ["acme/app", "acme/large"]:
            cluster.create_repository(repository)
        oid = cluster.commit_file("east-1", "acme/app", None, "file", "1")
        for index in range(70):
            push_blobs(cluster, "east-1", "acme/large", f"refs/heads/b{index}", None, [os.urandom(2 * MIB)])
        for index in range(70):
            push_blobs(cluster, "east-1", "acme/large", f"refs/heads/c{index}", None, [os.urandom(100_000)])
        time.sleep(3)
        for node in SMALL_NODES:
            cluster.kill_nodes([node])
            cluster.run_dev("start", node, *([] if IS_CONTROL else ["--reboot"]))
        is_ready = cluster.wait_until_ready(SMALL_NODES, 90)
        free_mib = {node: round(read_free_mib(cluster, node), 1) for node in SMALL_NODES}
        cluster.kill_nodes(["far-1"])
        wait_until(lambda: cluster.read_main("east-1", "acme/app") == (200, oid), 10)
        read_status = cluster.read_main("east-1", "acme/app")[0]
        deletion_status = call_until_answered(cluster, "east-1", "DELETE", "repos/acme/app")[0]
        warnings = [line[-140:] for line in cluster.read_log("east-2").splitlines() if "cannot copy" in line]
        return (read_status, deletion_status) == (200, 204), (
            f"free MiB={free_mib}, ready 90 s after the reboot={is_ready}; with far-1 down: read of another "
            f"repository={read_status}, its deletion={deletion_status}; warning of east-2={warnings[-1:]}"
        )


run_test(test_full_replicas, "--set", "group_count=1", "--set", "worker_threads=2")
