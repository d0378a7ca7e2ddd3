"""A machine that is resumed from a snapshot must not vote with the state that it has forgotten.

Trigger: west-2 and far-1 are down. A snapshot of east-1 is taken: its data directory, mark file and witness. east-1,
east-2 and west-1 acknowledge a commit. east-1 is set back to the snapshot, and west-2 and far-1 return while east-2 and
west-1 are down. Only one replica has lost data.
Expected: a read is refused or returns the commit, and an update from its parent is not acknowledged.
Actual: the read returns the parent, and a second update from the parent is acknowledged.
Control: the snapshot is booted, so it has no witness.
"""

import shutil
import time

from disk_support import IS_CONTROL
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_resumed_snapshot(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    time.sleep(2)
    cluster.kill_nodes(["west-2", "far-1"])
    time.sleep(2)
    directories = [cluster.get_node_directory("east-1"), next(cluster.directory.glob("run/*/east-1"))]
    snapshots = [cluster.root_directory / name for name in ["disk", "memory"]]
    cluster.run_dev("pause", "east-1")
    for directory, snapshot in zip(directories, snapshots):
        shutil.copytree(directory, snapshot)
    cluster.run_dev("resume", "east-1")
    acknowledged_oid = cluster.commit_file("east-2", REPOSITORY, first_oid, "file", "2")

    cluster.kill_nodes(["east-1", "east-2", "west-1"])
    for directory, snapshot in zip(directories, snapshots):
        shutil.rmtree(directory)
        shutil.copytree(snapshot, directory)
    cluster.run_dev("start", "east-1", *(["--reboot"] if IS_CONTROL else []))
    cluster.start_nodes(["west-2", "far-1"])
    wait_until(lambda: cluster.read_main("west-2", REPOSITORY)[0] == 200, 10)
    read = cluster.read_main("west-2", REPOSITORY)
    second_status = cluster.try_commit("west-2", REPOSITORY, first_oid, "file", "3")[0]
    cluster.start_nodes(["east-2", "west-1"])
    cluster.wait_until_ready(NODES)
    time.sleep(5)
    final_reads = {cluster.read_main(node, REPOSITORY) for node in NODES}
    return read[1] != first_oid and second_status != 201, (
        f"acknowledged oid={acknowledged_oid}, its parent={first_oid}, read={read}, "
        f"status of a second update from the parent={second_status}, reads after all nodes return={final_reads}"
    )


run_test(test_resumed_snapshot, "--set", "group_count=8", "--set", "worker_threads=2")
