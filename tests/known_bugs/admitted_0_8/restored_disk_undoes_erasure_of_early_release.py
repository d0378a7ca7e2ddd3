"""A restored disk serves an object that release 0.2.0 has erased (P62).

It needs REFQUORUM_TEST_0_2_BINARY, the binary of release 0.2.0.
Trigger: that release erases a secret. After the upgrade, west-1 is restored from an image that precedes the erasure.
Expected: no node serves the secret. Actual: west-1 does, and other nodes copy it from there.
With --control, the erasure follows the upgrade.
"""

import shutil

from cluster_support import IS_CONTROL, REPOSITORY, call_until_answered, create_commit, update_refs
from release_support import CLUSTER_OPTIONS, raise_cluster_version, replace_binaries, start_release
from support import NODES, Cluster, Verdict, run_test, wait_until

RESTORED_NODE, BRANCH, SECRET = "west-1", "refs/heads/leak", "The secret"


def erase_branch(cluster: Cluster, oid: str) -> None:
    update_refs(cluster, "east-1", [(BRANCH, oid, None)])
    request = {"retention_seconds": 0, "erase": True}
    assert wait_until(lambda: cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", request)[0] == 200, 30), "the erasure has failed"


def list_serving_nodes(cluster: Cluster, oid: str) -> list[str]:
    path = f"/api/v1/repos/{REPOSITORY}/files/file?revision={oid}"
    return [node for node in NODES if cluster.send_request(node, "GET", path) == (200, SECRET.encode())]


def test_erasure(cluster: Cluster) -> Verdict:
    start_release(cluster, "REFQUORUM_TEST_0_2_BINARY")
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    oid = create_commit(cluster, "east-1", BRANCH, None, SECRET)
    assert wait_until(lambda: list_serving_nodes(cluster, oid) == NODES, 20), "not all nodes serve the secret"
    data_directory, image_directory = cluster.get_node_directory(RESTORED_NODE) / "data", cluster.root_directory / "image"
    cluster.kill_nodes([RESTORED_NODE])
    shutil.copytree(data_directory, image_directory)
    cluster.start_nodes([RESTORED_NODE])
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    if not IS_CONTROL:
        erase_branch(cluster, oid)
    replace_binaries(cluster)
    raise_cluster_version(cluster)
    if IS_CONTROL:
        erase_branch(cluster, oid)
    assert not list_serving_nodes(cluster, oid), "the secret is served after its erasure"
    cluster.kill_nodes([RESTORED_NODE])
    cluster.erase_disk(RESTORED_NODE)
    image_directory.rename(data_directory)
    cluster.run_dev("start", RESTORED_NODE, "--reboot")
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the restoration"
    assert call_until_answered(cluster, RESTORED_NODE, "GET", f"repos/{REPOSITORY}/refs")[0] == 200
    nodes = list_serving_nodes(cluster, oid)
    return not nodes, f"nodes that serve the secret={nodes}"


run_test(test_erasure, *CLUSTER_OPTIONS)
