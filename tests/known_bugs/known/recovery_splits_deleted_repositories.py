"""A recovery moves a deleted repository to a substitute name, so a purge of its name answers 204 and keeps its objects.

Trigger: in a cluster of ten nodes, a repository is deleted under a name. One of the other group is renamed to that name and
deleted, and a third is created under it. The other group is restored from earlier backups, which lack the second deletion.
After `cluster recover` and `cluster wait`, the name is purged.
Expected: no data file has the blob of the first repository.
With --control the third repository is deleted too, so that the first can be linked to it.
"""

import itertools
import os
import shutil
import time
from typing import Any

from known_support import IS_CONTROL, THREAD_OPTIONS, build_root_pack, call_until_answered
from support import Cluster, Verdict, encode_push, run_test, wait_until

NAME = "acme/app"


def call_api(cluster: Cluster, method: str, path: str, body: Any = None) -> Any:
    status, response = call_until_answered(cluster, "east-1", method, path, body)
    assert status < 300, f"{method} {path}: status={status}, body={response}"
    return response


def wait_until_settled(cluster: Cluster) -> None:
    assert wait_until(lambda: cluster.call_api("east-1", "GET", "cluster")[1].get("is_settled"), 60), "not settled after 60 s"


def test_purge(cluster: Cluster) -> Verdict:
    def create_repository(name: str) -> list[str]:
        cluster.create_repository(name)
        return call_api(cluster, "GET", f"repos/{name}")["replicas"]

    holders, blob = create_repository(NAME), os.urandom(2000)
    oid, pack = build_root_pack({"file": blob})
    assert "ok refs/heads/main" in cluster.push_pack("east-1", NAME, "", encode_push("refs/heads/main", None, oid, pack))
    call_api(cluster, "DELETE", f"repos/{NAME}")
    names = (f"acme/other-{index}" for index in itertools.count())
    other_name = next(name for name in names if create_repository(name) != holders)
    other_nodes = [node for node in cluster.addresses if node not in holders]
    time.sleep(2)
    for node in other_nodes:
        cluster.run_dev("pause", node)
        shutil.copytree(cluster.get_node_directory(node) / "data", cluster.root_directory / f"backup-{node}")
        cluster.run_dev("resume", node)
    wait_until_settled(cluster)
    call_api(cluster, "POST", f"repos/{other_name}/rename", {"name": NAME})
    call_api(cluster, "DELETE", f"repos/{NAME}")
    create_repository(NAME)
    if IS_CONTROL:
        call_api(cluster, "DELETE", f"repos/{NAME}")
    time.sleep(2)
    cluster.kill_nodes(other_nodes)
    for node in other_nodes:
        cluster.erase_disk(node)
        shutil.move(cluster.root_directory / f"backup-{node}", cluster.get_node_directory(node) / "data")
    cluster.start_nodes(other_nodes)
    time.sleep(4)
    assert len(call_api(cluster, "POST", "cluster/recover", {"accept_data_loss": True})["groups"]) == 1
    wait_until_settled(cluster)
    call_api(cluster, "DELETE", f"repos/{NAME}?purge=true")

    def has_blob(node: str) -> bool:
        return any(blob[100:132] in path.read_bytes() for path in (cluster.get_node_directory(node) / "data/data").iterdir())

    remaining_nodes = [node for node in holders if has_blob(node)]
    has_substitute = any(f"{NAME}-recovered-" in cluster.read_log(node) for node in holders)
    return not remaining_nodes, f"after the purge (204): nodes with the blob={remaining_nodes}, substitute name logged={has_substitute}"


run_test(test_purge, "--sites", "east=4,west=4,far=2", "--set", "group_count=2", *THREAD_OPTIONS)
