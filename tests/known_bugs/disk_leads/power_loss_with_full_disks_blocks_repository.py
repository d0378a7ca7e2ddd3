"""After a power loss, a repository must stay readable although three replicas lack the space to catch up.

Trigger: three nodes have small file systems. The first acknowledged push does not fit on two of them, and the second
does not fit on the third. All machines reboot, and all return with their disks. The test needs the permission to mount
a tmpfs.
Expected: the refs of the repository can be read, as before the power loss.
Actual: the three nodes mark the repository as missing, so it has two voters. Its reads, deletion and purge get 503,
while `/readyz` passes on all nodes and `cluster recover` lists nothing.
Control: the processes restart without a reboot.
"""

import os
import time

from disk_leads_support import IS_CONTROL, MIB, mount_small_disks, push_blobs
from support import NODES, Cluster, Verdict, run_test, wait_until

SIZE_MIB_BY_NODE = {"east-2": 128, "west-2": 128, "far-1": 150}
REPOSITORY = "acme/large"


def test_power_loss(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, SIZE_MIB_BY_NODE):
        cluster.create_repository(REPOSITORY)
        oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        for branch, size_mib in [("first", 120), ("second", 16)]:
            push_blobs(cluster, "east-1", REPOSITORY, f"refs/heads/{branch}", None, [os.urandom(size_mib * MIB)])
            time.sleep(4)
        assert cluster.read_main("east-1", REPOSITORY) == (200, oid), "the read before the power loss failed"

        cluster.kill_nodes(NODES)
        for node in NODES:
            cluster.run_dev("start", node, *([] if IS_CONTROL else ["--reboot"]))
        if wait_until(lambda: cluster.read_main("east-1", REPOSITORY) == (200, oid), 90):
            return True, "main is readable"
        read_statuses = [cluster.read_main(node, REPOSITORY)[0] for node in NODES]
        purge_status = cluster.call_api("east-1", "DELETE", f"repos/{REPOSITORY}?purge=true")[0]
        recovery = cluster.call_api("east-1", "POST", "cluster/recover", {})[1]
        return False, (
            f"reads 90 s after the power loss={read_statuses}, purge={purge_status}, "
            f"ready nodes={[node for node in NODES if cluster.is_ready(node)]}, recover={recovery}"
        )


run_test(test_power_loss, "--set", "group_count=8", "--set", "worker_threads=2")
