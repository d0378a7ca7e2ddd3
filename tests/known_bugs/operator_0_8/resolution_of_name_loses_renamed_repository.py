"""The resolution of a diverged name leaves the repository of the other side without any name.

On release 0.1.0, one majority renames an old repository to a name, and another majority, with a restored image, creates
that name. After the upgrade, the operator keeps the second side. The old repository has commits from before the
divergence. `--control` keeps the first side. It needs REFQUORUM_TEST_OLD_BINARY, the binary of release 0.1.0.
"""

import os
import shutil
import time

from cluster_support import IS_CONTROL, THREAD_OPTIONS, call_until_answered, describe_result, run_admin
from support import Cluster, Verdict, run_test, wait_until

NAME = "acme/new"
OLD_OPTIONS = ("--sites", "east=4,west=4,far=2", "--far-rtt", "2ms", "--set", "group_count=16", *THREAD_OPTIONS)


def list_members(cluster: Cluster, repository: str) -> list[str]:
    replicas = call_until_answered(cluster, "east-1", "GET", f"repos/{repository}/replicas")[1]["replicas"]
    return [replica["node"] for replica in replicas]


def test_resolution(cluster: Cluster) -> Verdict:
    assert "REFQUORUM_TEST_OLD_BINARY" in os.environ, "set REFQUORUM_TEST_OLD_BINARY to the binary of release 0.1.0"
    new_binary = cluster.binary
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = os.path.abspath(os.environ["REFQUORUM_TEST_OLD_BINARY"])
    cluster.start_cluster(OLD_OPTIONS)
    cluster.create_repository(NAME)
    members = list_members(cluster, NAME)
    restored_node, first_side, second_side = members[0], members[1:3], members[3:]
    assert cluster.call_api("east-1", "DELETE", f"repos/{NAME}")[0] == 204, "the deletion has failed"
    for index in range(200):
        old_name = f"acme/old-{index}"
        cluster.create_repository(old_name)
        if restored_node not in list_members(cluster, old_name):
            break
    oid = cluster.commit_file("east-1", old_name, None, "file", "Written before the divergence")
    time.sleep(2)
    cluster.kill_nodes([*second_side, restored_node])
    directory, image_directory = cluster.get_node_directory(restored_node), cluster.root_directory / "image"
    shutil.copytree(directory, image_directory)
    cluster.start_nodes([restored_node])
    time.sleep(3)
    status, body = call_until_answered(cluster, first_side[0], "POST", f"repos/{old_name}/rename", {"name": NAME})
    assert status == 200, f"rename: status={status}, body={body}"
    time.sleep(1)
    cluster.kill_nodes([node for node in cluster.addresses if node not in second_side])
    shutil.rmtree(directory)
    image_directory.rename(directory)
    cluster.start_nodes([restored_node, *second_side])
    time.sleep(3)
    status, body = call_until_answered(cluster, second_side[0], "PUT", f"repos/{NAME}")
    assert status == 201, f"creation: status={status}, body={body}"
    time.sleep(1)
    cluster.stop_cluster()
    cluster.binary = new_binary
    cluster.start_cluster(())
    assert wait_until(lambda: f"name:{NAME}" in run_admin(cluster, "cluster", "divergence", "list").stdout, 40), "no divergence"
    time.sleep(3)
    kept_node = (first_side if IS_CONTROL else second_side)[0]
    result = run_admin(cluster, "cluster", "divergence", "resolve", f"name:{NAME}", "--keep", kept_node)
    assert result.returncode == 0, describe_result(result)

    def has_old_repository() -> bool:
        names = run_admin(cluster, "repo", "list").stdout.split()
        return any(cluster.read_main("east-1", name)[1] == oid for name in names)

    is_listed = wait_until(has_old_repository, 15)
    undeletion_status = cluster.call_api("east-1", "POST", f"repos/{old_name}/undelete")[0]
    cluster.call_api("east-1", "POST", f"repos/{NAME}/rename", {"name": "acme/other"})
    statuses = [undeletion_status, cluster.call_api("east-1", "POST", f"repos/{NAME}/undelete")[0]]
    message = f"resolution: {describe_result(result)}; is_listed={is_listed}, undeletions of both names: {statuses}"
    return is_listed or has_old_repository(), message


run_test(test_resolution, *THREAD_OPTIONS)
