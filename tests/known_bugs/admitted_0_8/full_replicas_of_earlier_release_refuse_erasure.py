"""During the upgrade from 0.6.0, full replicas of that release make an upgraded node refuse an erasure (P79).

It needs the permission to mount, and REFQUORUM_TEST_RELEASED_BINARY, the binary of release 0.6.0.
Trigger: three replicas of 0.6.0 have 1/32 of their disk reserve left. An erasure goes to an upgraded node.
Expected: it succeeds, because a purge of the history is exempt from the reserve.
Actual: it gets 504 and then 503, because 0.6.0 does not exempt the second register that the upgraded node writes.
With --control, that node is not upgraded either.
"""

import os
import subprocess
import time

from cluster_support import IS_CONTROL, REPOSITORY
from disk_support import mount_small_disks
from release_support import CLUSTER_OPTIONS, start_release
from support import NODES, Cluster, Verdict, run_test, wait_until

FULL_NODES = ["west-1", "west-2", "far-1"]
DISK_SIZE_MIB = 256
FREE_SIZE = (DISK_SIZE_MIB << 20) // 8 // 32


def test_erasure(cluster: Cluster) -> Verdict:
    new_binary = cluster.binary
    start_release(cluster, "REFQUORUM_TEST_RELEASED_BINARY")
    cluster.stop_cluster()
    released_binary, cluster.binary = cluster.binary, new_binary
    cluster.start_cluster(("--binary", released_binary))
    if not IS_CONTROL:
        cluster.kill_nodes(["east-1"])
        cluster.run_dev("start", "east-1", "--binary", new_binary)
    with mount_small_disks(cluster, dict.fromkeys(FULL_NODES, DISK_SIZE_MIB)):
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
        cluster.create_repository(REPOSITORY)
        oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "first")
        cluster.commit_file("east-1", REPOSITORY, oid, "file", "second")
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 20), "the replicas have not converged"
        for node in FULL_NODES:
            directory = cluster.get_node_directory(node) / "data"
            usage = os.statvfs(directory)
            subprocess.run(["fallocate", "--length", str(usage.f_bavail * usage.f_frsize - FREE_SIZE), directory / "filler"], check=True)
        time.sleep(3)
        request = {"retention_seconds": 0, "erase": True}
        responses = [cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", request) for _ in range(3)]
    return responses[-1][0] == 200, f"statuses={[status for status, _ in responses]}, body={str(responses[-1][1])[:200]}"


run_test(test_erasure, *CLUSTER_OPTIONS)
