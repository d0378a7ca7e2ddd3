"""A purge during the check of names answers 204, and the check then restores deleted repositories of that name.

Trigger: in a cluster of ten nodes, 20 repositories in turn are renamed to one name of the other group, and deleted. The five
nodes of that group are restored from earlier backups, and the operator runs `cluster recover`. A client repeats the purge of
the name while it gets 404 or 503.
Expected: after a 204, `undelete` gets 404, and no data file has a blob of these repositories.
With --control, the purge starts after the cluster has settled.
"""

import os
import shutil
import sys
import time
from typing import Any

from support import Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry
from support import run_test, wait_until

FIRST_NAME, REPOSITORY_COUNT = "acme/staging", 20
IS_CONTROL = "--control" in sys.argv[2:]


def call_until_answered(cluster: Cluster, node: str, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    deadline = time.monotonic() + 30
    while True:
        status, response = cluster.call_api(node, method, path, body)
        if status not in (0, 503) or time.monotonic() > deadline:
            return status, response
        time.sleep(0.2)


def list_replica_nodes(cluster: Cluster, node: str, name: str) -> set[str]:
    return {replica["node"] for replica in call_until_answered(cluster, node, "GET", f"repos/{name}/replicas")[1]["replicas"]}


def wait_until_settled(cluster: Cluster) -> None:
    assert wait_until(lambda: cluster.call_api("east-1", "GET", "cluster")[1].get("is_settled"), 60), "not settled after 60 s"


def call_api(cluster: Cluster, method: str, path: str, expected_status: int, body: object = None) -> dict:
    status, response = call_until_answered(cluster, "east-1", method, path, body)
    assert status == expected_status, f"{method} {path}: status={status}, body={response}"
    return response


def back_up_nodes(cluster: Cluster, nodes: list[str]) -> None:
    time.sleep(2)
    for node in nodes:
        cluster.run_dev("pause", node)
        shutil.copytree(cluster.get_node_directory(node) / "data", cluster.root_directory / f"backup-{node}")
        cluster.run_dev("resume", node)
    wait_until_settled(cluster)


def find_name_on_nodes(cluster: Cluster, nodes: list[str], prefix: str) -> str:
    for index in range(64):
        name = f"acme/{prefix}-{index}"
        cluster.create_repository(name)
        is_match = list_replica_nodes(cluster, "east-1", name) == set(nodes)
        call_api(cluster, "DELETE", f"repos/{name}?purge=true", 204)
        if is_match:
            return name
    raise AssertionError(f"no name hashes to nodes={nodes}")


def push_blob(cluster: Cluster, blob: bytes) -> str:
    encoder, tree = PackEncoder(), encode_tree_entry("100644", "file", compute_oid("blob", blob))
    commit = encode_commit(compute_oid("tree", tree), [], "Add a file")
    for kind, data in [("commit", commit), ("tree", tree), ("blob", blob)]:
        encoder.add_object(kind, data)
    request = encode_push("refs/heads/main", None, compute_oid("commit", commit), encoder.finish_pack())
    assert wait_until(lambda: "ok refs/heads/main" in cluster.push_pack("east-1", FIRST_NAME, "", request), 10)
    return compute_oid("commit", commit)


def test_recovery(cluster: Cluster) -> Verdict:
    cluster.create_repository(FIRST_NAME)
    holders = list_replica_nodes(cluster, "east-1", FIRST_NAME)
    call_api(cluster, "DELETE", f"repos/{FIRST_NAME}?purge=true", 204)
    other_nodes = [node for node in cluster.addresses if node not in holders]
    name, marker_name = (find_name_on_nodes(cluster, other_nodes, prefix) for prefix in ["app", "other"])
    cluster.create_repository(marker_name)
    back_up_nodes(cluster, other_nodes)
    blobs = [os.urandom(2000) for _ in range(REPOSITORY_COUNT)]
    for blob in blobs:
        cluster.create_repository(FIRST_NAME)
        push_blob(cluster, blob)
        call_api(cluster, "POST", f"repos/{FIRST_NAME}/rename", 200, {"name": name})
        call_api(cluster, "DELETE", f"repos/{name}", 204)
    # A later write in the group makes the marks reveal the rollback.
    cluster.commit_file("east-1", marker_name, None, "file", "1")
    time.sleep(2)
    cluster.kill_nodes(other_nodes)
    for node in other_nodes:
        cluster.erase_disk(node)
        shutil.move(cluster.root_directory / f"backup-{node}", cluster.get_node_directory(node) / "data")
    cluster.start_nodes(other_nodes)
    time.sleep(4)
    assert len(call_api(cluster, "POST", "cluster/recover", 200, {"accept_data_loss": True})["groups"]) == 1
    if IS_CONTROL:
        wait_until_settled(cluster)
    purge_status, deadline = 404, time.monotonic() + 20
    while purge_status in (404, 503) and time.monotonic() < deadline:
        purge_status = cluster.call_api("east-1", "DELETE", f"repos/{name}?purge=true")[0]
        time.sleep(0.01)
    assert purge_status == 204, f"purge_status={purge_status}"
    wait_until_settled(cluster)
    content = b"".join(path.read_bytes() for path in (cluster.get_node_directory(min(holders)) / "data/data").iterdir())
    remaining_count = sum(blob[100:132] in content for blob in blobs)
    undelete_status = call_until_answered(cluster, "east-1", "POST", f"repos/{name}/undelete")[0]
    return undelete_status == 404 and remaining_count == 0, (
        f"after the purge (204): undelete_status={undelete_status}, remaining_count={remaining_count} of {REPOSITORY_COUNT}"
    )


run_test(test_recovery, "--sites", "east=4,west=4,far=2", "--set", "group_count=2", "--set", "worker_threads=2")
