"""Three rolled-back disks must stop a group if the marks of the peers show the rollback.

Trigger: images of three machines are taken, and the machines later reboot one at a time. They then acknowledge a
commit that the other two miss, and are restored from the images. The other two have marks of them, which the images
do not contain.
Expected: the group refuses requests.
Actual: a node ignores a mark of a storage id that it does not know, and each reboot creates one. The group continues,
and returns the value from before the acknowledged commit.
Control: the processes restart instead of the reboots, so the storage ids stay the same.
"""

import shutil
import time

from membership_support import IS_CONTROL, wait_until_settled
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
RESTORED_NODES, OTHER_NODES = NODES[:3], NODES[3:]


def test_rollback(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    for node in RESTORED_NODES:
        cluster.run_dev("pause", node)
        shutil.copytree(cluster.get_node_directory(node), cluster.root_directory / f"image-{node}")
        cluster.run_dev("resume", node)
    for node in RESTORED_NODES:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, *([] if IS_CONTROL else ["--reboot"]))
        wait_until_settled(cluster, "far-1", len(NODES))
    second_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")
    # Peers sync their marks once a second.
    time.sleep(3)
    cluster.kill_nodes(OTHER_NODES)
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, second_oid, "file", "3")
    cluster.kill_nodes(RESTORED_NODES)
    cluster.start_nodes(OTHER_NODES)
    for node in RESTORED_NODES:
        shutil.rmtree(cluster.get_node_directory(node))
        shutil.copytree(cluster.root_directory / f"image-{node}", cluster.get_node_directory(node))
        cluster.run_dev("start", node, "--reboot")
    cluster.wait_until_ready(NODES, 15)
    status, oid = cluster.read_main("far-1", REPOSITORY)
    message = f"acknowledged oid={acknowledged_oid}, its parent={second_oid}; read: status={status}, oid={oid}"
    return status == 503, message


run_test(test_rollback, "--set", "group_count=8", "--set", "worker_threads=2")
