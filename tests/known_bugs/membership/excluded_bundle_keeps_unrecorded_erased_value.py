"""An excluded node saves an erased value in a bundle, because 512 later values have displaced its record.

With `--control`, the erasure removes only that value.
"""

import shutil

from cluster_support import IS_CONTROL, MAIN, REPOSITORY, create_commit, describe_result, run_program, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

ERASED_REF, LOST_NODES = "refs/heads/erased", ["east-2", "west-2"]
LATER_REFS = [] if IS_CONTROL else [f"refs/heads/later-{index}" for index in range(512)]


def test_bundle(cluster: Cluster) -> Verdict:
    def wait_until_converged() -> None:
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas have not converged after 60 s"

    data_directory, image_directory = cluster.get_node_directory("far-1") / "data", cluster.root_directory / "image"
    cluster.create_repository(REPOSITORY)
    create_commit(cluster, "east-1", MAIN, None, "first")
    erased_oid = create_commit(cluster, "east-1", ERASED_REF, None, "erased")
    wait_until_converged()
    cluster.kill_nodes(["far-1"])
    shutil.copytree(data_directory, image_directory)
    cluster.start_nodes(["far-1"])
    update_refs(cluster, "east-1", [(ERASED_REF, erased_oid, None)])
    for name in LATER_REFS:
        update_refs(cluster, "east-1", [(name, create_commit(cluster, "east-1", name, None, name), None)])
    wait_until_converged()
    result = run_program(cluster.binary, "repo", "gc", REPOSITORY, "--retention", "0s", "--dir", cluster.directory)
    assert result.returncode == 0, f"erasure: {describe_result(result)}"

    cluster.kill_nodes(["far-1", *LOST_NODES])
    for node in ["far-1", *LOST_NODES]:
        cluster.erase_disk(node)
    cluster.start_nodes(LOST_NODES)
    command = [cluster.binary, "cluster", "recover", "--accept-data-loss", "--lost", "far-1", "--dir", cluster.directory]
    assert wait_until(lambda: run_program(*command).returncode == 0, 60), "no recovery has started after 60 s"
    assert cluster.wait_until_ready(NODES[:4], 60), "four nodes are not ready 60 s after the recovery"
    shutil.copytree(image_directory, data_directory)
    cluster.run_dev("start", "far-1", "--reboot")
    wait_until_converged()
    names = [path.name for path in data_directory.glob("excluded/*/*") if erased_oid.encode() in path.read_bytes()]
    return not names, f"bundles with the erased value: {names}"


run_test(test_bundle, "--set", "worker_threads=2", "--set", "group_count=4")
