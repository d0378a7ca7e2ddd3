"""A restored disk image brings back history that a release before 0.3.0 has purged.

Trigger: under release 0.1.0, east-1 gets a disk image, and then every node collects with a retention of 0. After the upgrade,
east-1 is restored from that image.
Expected: no node lists a change.
Actual: east-1 lists the purged changes.
With --control the collection is repeated after the upgrade.
"""

import shutil

from cluster_support import (
    IS_CONTROL,
    REPOSITORY,
    THREAD_OPTIONS,
    call_until_answered,
    create_commit,
    start_old_release,
    upgrade_cluster,
)
from support import NODES, Cluster, Verdict, run_test, wait_until

MAIN = "refs/heads/main"


def test_restored_image(cluster: Cluster) -> Verdict:
    def purge_history(node: str) -> None:
        status, body = call_until_answered(cluster, node, "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})
        assert status == 200, f"collection through {node}: {status=}, {body=}"

    def count_changes(node: str) -> int:
        status, body = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/{MAIN}", None)
        assert status == 200, f"history through {node}: {status=}, {body=}"
        return len(body["changes"])

    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    oid = None
    for index in range(5):
        oid = create_commit(cluster, "east-1", MAIN, oid, str(index))
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas have not converged after 60 s"
    data_directory, image_directory = cluster.get_node_directory("east-1") / "data", cluster.root_directory / "image"
    cluster.kill_nodes(["east-1"])
    shutil.copytree(data_directory, image_directory)
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the restart"
    for node in NODES:
        purge_history(node)
    upgrade_cluster(cluster)
    if IS_CONTROL:
        purge_history("east-1")
    assert not any(map(count_changes, NODES)), "a node lists changes before the restoration of the image"

    cluster.kill_nodes(["east-1"])
    cluster.erase_disk("east-1")
    shutil.copytree(image_directory, data_directory)
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the restoration"
    change_counts = {node: count_changes(node) for node in NODES}
    return not any(change_counts.values()), f"{change_counts=}"


run_test(test_restored_image, *THREAD_OPTIONS)
