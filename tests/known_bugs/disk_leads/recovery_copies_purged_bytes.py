"""A recovery copies a replaced value of a purged repository from an old backup to nodes that had erased it.

Trigger: one source of `cluster recover` is a backup from before the purge. With `--control`, that disk is empty.
"""

import os
import shutil
import subprocess
import time

from disk_leads_support import IS_CONTROL, build_commit_pack, push_commit
from support import NODES, Cluster, Verdict, run_test, wait_until

LOST_NODES = ["east-1", "west-1", "west-2"]
REPOSITORIES = [f"acme/app-{index}" for index in range(6)]


def run_command(cluster: Cluster, *arguments: str) -> int:
    command = [cluster.binary, *arguments, "--dir", str(cluster.directory)]
    return subprocess.run(command, capture_output=True).returncode


def list_holders(cluster: Cluster, secret: bytes) -> list[str]:
    def has_secret(node: str) -> bool:
        paths = (cluster.get_node_directory(node) / "data").rglob("*")
        try:
            return any(path.is_file() and secret in path.read_bytes() for path in paths)
        except FileNotFoundError:
            return has_secret(node)

    return [node for node in NODES if has_secret(node)]


def test_recovery(cluster: Cluster) -> Verdict:
    secret = os.urandom(24)
    for repository in REPOSITORIES:
        cluster.create_repository(repository)
        old_oid = None
        for blob in (os.urandom(500) + secret + os.urandom(500), os.urandom(1000)):
            oid, _, pack = build_commit_pack([blob])
            assert "ok refs" in push_commit(cluster, "east-1", repository, "refs/heads/work", old_oid, oid, pack)
            old_oid = oid
    time.sleep(1)
    data_directory, backup_directory = cluster.get_node_directory("west-1") / "data", cluster.root_directory / "backup"
    cluster.kill_nodes(["west-1"])
    shutil.copytree(data_directory, backup_directory)
    cluster.start_nodes(["west-1"])
    assert cluster.wait_until_ready(NODES)
    for repository in REPOSITORIES:
        assert wait_until(lambda: run_command(cluster, "repo", "purge", repository) == 0, 90)
    assert not list_holders(cluster, secret), "the purge has left the secret"

    cluster.kill_nodes(LOST_NODES)
    for node in LOST_NODES:
        cluster.erase_disk(node)
    if not IS_CONTROL:
        shutil.copytree(backup_directory, data_directory)
    for node in LOST_NODES:
        cluster.run_dev("start", node, "--reboot")
    time.sleep(3)
    assert wait_until(lambda: run_command(cluster, "cluster", "recover", "--accept-data-loss") == 0, 90)
    assert run_command(cluster, "cluster", "wait", "--timeout", "60s") == 0
    statuses = [cluster.call_api("east-2", "DELETE", f"repos/{name}?purge=true")[0] for name in REPOSITORIES]
    timeout_seconds = 20
    start_time = time.monotonic()
    while (holders := list_holders(cluster, secret)) and time.monotonic() - start_time < timeout_seconds:
        time.sleep(1)
    return not holders, f"{holders=} after {time.monotonic() - start_time:.0f} s, repeated purges: {statuses=}"


run_test(test_recovery, "--set", "worker_threads=2", "--set", "group_count=16")
