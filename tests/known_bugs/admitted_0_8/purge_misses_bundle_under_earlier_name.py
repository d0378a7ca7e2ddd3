"""After a recovery, a repeated purge does not report a bundle that has an earlier name of the repository (P62, P63).

Trigger: a repository is renamed and purged. A recovery then restarts the groups from an image that is older than the
repository, and a node returns with an image from before the rename. It saves a bundle under the first name.
Expected: the repeated purge answers 504 with the path of the bundle. Actual: 404, and the bundle stays.
With --control, the repository is not renamed.
"""

import shutil

from cluster_support import IS_CONTROL, REPOSITORY, call_until_answered, run_admin
from release_support import CLUSTER_OPTIONS
from support import NODES, Cluster, Verdict, run_test, wait_until

SOURCE_NODE, EXCLUDED_NODE = "east-1", "far-1"
LAST_NAME = REPOSITORY if IS_CONTROL else "acme/renamed"
PURGE_PATH = f"repos/{LAST_NAME}?purge=true"


def save_disk_image(cluster: Cluster, node: str) -> None:
    cluster.kill_nodes([node])
    shutil.copytree(cluster.get_node_directory(node) / "data", cluster.root_directory / f"{node}.image")
    cluster.start_nodes([node])
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"


def restore_disk_image(cluster: Cluster, node: str) -> None:
    cluster.erase_disk(node)
    (cluster.root_directory / f"{node}.image").rename(cluster.get_node_directory(node) / "data")
    cluster.run_dev("start", node, "--reboot")


def test_purge(cluster: Cluster) -> Verdict:
    save_disk_image(cluster, SOURCE_NODE)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "secret", "secret")
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 20), "the replicas have not converged"
    save_disk_image(cluster, EXCLUDED_NODE)
    if not IS_CONTROL:
        assert call_until_answered(cluster, "east-1", "POST", f"repos/{REPOSITORY}/rename", {"name": LAST_NAME})[0] == 200, "the rename has failed"
    assert wait_until(lambda: cluster.call_api("east-1", "DELETE", PURGE_PATH)[0] == 204, 20), "the purge has failed"

    cluster.kill_nodes(NODES)
    for node in set(NODES) - {SOURCE_NODE, EXCLUDED_NODE}:
        cluster.erase_disk(node)
        cluster.start_nodes([node])
    restore_disk_image(cluster, SOURCE_NODE)
    arguments = ["cluster", "recover", "--accept-data-loss", "--token-key-file", cluster.get_token_key_file(), "--lost", EXCLUDED_NODE]
    assert wait_until(lambda: run_admin(cluster, *arguments).returncode == 0, 60), "no recovery has started after 60 s"
    assert cluster.wait_until_ready([node for node in NODES if node != EXCLUDED_NODE], 60), "the recovery has not ended after 60 s"
    restore_disk_image(cluster, EXCLUDED_NODE)
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    directory = cluster.get_node_directory(EXCLUDED_NODE) / "data"
    list_bundles = lambda: [path.name for path in directory.glob("excluded/*/*") if oid.encode() in path.read_bytes()]
    if not wait_until(list_bundles, 10):
        return True, "the excluded node has saved no bundle of the purged repository"
    wait_until(lambda: cluster.call_api("east-1", "DELETE", PURGE_PATH)[0] == 404, 5)
    status, body = call_until_answered(cluster, "east-1", "DELETE", PURGE_PATH)
    return status == 504, f"bundles={list_bundles()}, purge_status={status}, body={str(body)[:200]}"


run_test(test_purge, *CLUSTER_OPTIONS)
