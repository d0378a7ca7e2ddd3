"""One diverged catalog entry makes every repository listing fail, so `repo export` backs up nothing.

Usage: diverged_name_blocks_all_backups.py BINARY [--old-binary=PATH] [--control]

Trigger: on release 0.1.0, a machine that is restored from an image lets two majorities create the same name. That is
the divergence `name:OWNER/NAME` of docs/operations.md. The cluster is then upgraded.
Expected: `repo export` writes the healthy repository, whatever it reports for the diverged name.
Actual: `repo list`, `repo verify` and `repo export` fail with 503 before they process any repository.
With --control the machine keeps its disk, and the name is created once.
"""

import shutil
import time

from operator_support import IS_CONTROL, describe_result, run_admin, start_old_release, upgrade_cluster
from support import Cluster, Verdict, run_test, wait_until


def test_listing_with_divergence(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository("acme/healthy")
    cluster.commit_file("east-1", "acme/healthy", None, "file", "1")
    time.sleep(1)
    node_directory, image_directory = cluster.get_node_directory("east-1"), cluster.root_directory / "image"
    cluster.kill_nodes(["west-2", "far-1", "east-1"])
    shutil.copytree(node_directory, image_directory)
    cluster.start_nodes(["east-1"])
    assert wait_until(lambda: cluster.call_api("east-1", "PUT", "repos/other/app")[0] == 201, 20)
    time.sleep(1)
    cluster.kill_nodes(["east-1", "east-2", "west-1"])
    if not IS_CONTROL:
        shutil.rmtree(node_directory)
        shutil.copytree(image_directory, node_directory)
    cluster.start_nodes(["east-1", "west-2", "far-1"])
    expected_status = 409 if IS_CONTROL else 201
    assert wait_until(lambda: cluster.call_api("west-2", "PUT", "repos/other/app")[0] == expected_status, 20)
    time.sleep(1)
    upgrade_cluster(cluster)
    if not IS_CONTROL:
        assert wait_until(lambda: "name:other/app" in run_admin(cluster, "cluster", "divergence", "list").stdout, 30)
        time.sleep(2)
    assert cluster.read_main("east-1", "acme/healthy")[0] == 200

    export_directory = cluster.root_directory / "backup"
    results = [run_admin(cluster, "repo", *arguments) for arguments in [["export", export_directory], ["list"], ["verify"]]]
    return (export_directory / "acme/healthy.bundle").exists(), (
        f"export: {describe_result(results[0])}; exit codes of list and verify={[item.returncode for item in results[1:]]}"
    )


run_test(test_listing_with_divergence, "--set", "worker_threads=2")
