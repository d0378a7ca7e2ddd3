"""After `cluster recover`, all nodes must serve one repository under one name.

Trigger: a repository is created after the last backup. Four machines are restored from that backup while far-1 is cut
off, and the operator runs `cluster recover --lost far-1 --accept-data-loss`. far-1 rejoins without a restart of its
process. Once the cluster has settled, the operator creates the lost repository again.
Expected: every node answers 404 before that creation, and shows the same `main` after it.
Actual: far-1 still has the lost catalog entry in its name cache, and an absent root register validates it. It serves
a second, orphaned repository under the name: two creations of `main` are both acknowledged, far-1 and the other nodes
return different values, and the commit that far-1 acknowledged is lost at its next restart.
Control: far-1 is restarted before it rejoins.
"""

import shutil
import time

from membership_support import IS_CONTROL, call_until_answered, wait_until_settled
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
RESTORED_NODES = NODES[:4]


def test_recovery(cluster: Cluster) -> Verdict:
    cluster.kill_nodes(RESTORED_NODES)
    for node in RESTORED_NODES:
        shutil.copytree(cluster.get_node_directory(node) / "data", cluster.root_directory / f"backup-{node}")
    cluster.start_nodes(RESTORED_NODES)
    wait_until_settled(cluster, "east-1", len(NODES))
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("far-1", REPOSITORY, None, "file", "before the recovery")
    time.sleep(2)

    cluster.run_dev("partition", "far-1")
    cluster.kill_nodes(RESTORED_NODES)
    for node in RESTORED_NODES:
        cluster.erase_disk(node)
        shutil.copytree(cluster.root_directory / f"backup-{node}", cluster.get_node_directory(node) / "data")
    cluster.start_nodes(RESTORED_NODES)
    time.sleep(4)
    request = {"lost_nodes": ["far-1"], "accept_data_loss": True}
    status, body = call_until_answered(cluster, "east-1", "POST", "cluster/recover", request)
    assert status == 200 and body["map_version"], f"recover: status={status}, body={body}"
    assert cluster.wait_until_ready(RESTORED_NODES, 60), "the restored nodes are not ready"
    if IS_CONTROL:
        cluster.kill_nodes(["far-1"])
        cluster.start_nodes(["far-1"])
    cluster.run_dev("heal")
    wait_until_settled(cluster, "east-1", len(NODES))

    cluster.create_repository(REPOSITORY)
    near_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "through east-1")
    far_status, far_body = cluster.try_commit("far-1", REPOSITORY, None, "file", "through far-1")
    reads = {node: cluster.read_main(node, REPOSITORY) for node in NODES}
    cluster.kill_nodes(["far-1"])
    cluster.start_nodes(["far-1"])
    assert cluster.wait_until_ready(NODES)
    final_read = cluster.read_main("far-1", REPOSITORY)
    message = (
        f"east-1 acknowledged main={near_oid}; a second creation of main through far-1: status={far_status}, "
        f"oid={far_body.get('oid')}; reads={reads}; far-1 after a restart={final_read}"
    )
    return far_status != 201 and set(reads.values()) == {(200, near_oid)}, message


run_test(test_recovery, "--set", "group_count=8", "--set", "worker_threads=2")
