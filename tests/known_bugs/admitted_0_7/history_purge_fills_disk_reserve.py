"""On full disks, `repo gc --retention 0s` of a long history makes the nodes exit, and they do not come back.

Trigger: a repository has 80,000 history entries and a deleted branch with large blobs. Each disk has only its reserve
free, where pushes stop. The operator runs `repo gc --retention 0s`, as docs/disk-space.md advises.
Expected: the erasure succeeds and frees space (P78, P79).
Actual: the compaction of the index fails with ENOSPC, and the nodes exit.
Control: there are 2,000 entries.
It needs the permission to mount a tmpfs.
"""

import os
import shutil
import subprocess
import time

from admitted_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, describe_result, push_blob, run_command
from admitted_support import update_refs, wait_until_converged
from support import NODES, Cluster, Verdict, run_test

MIB, DISK_MIB, GARBAGE_REF = 1 << 20, 256, "refs/heads/garbage"
REF_NAMES = [f"refs/heads/{index:04}-{os.urandom(90).hex()}" for index in range(1000)]
UPDATE_COUNT = 2 if IS_CONTROL else 80


def read_free_mib(cluster: Cluster) -> list[int]:
    return [shutil.disk_usage(cluster.get_node_directory(node) / "data").free // MIB for node in NODES]


def check_erasure(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oids = [push_blob(cluster, name, None, None, name.encode()) for name in (MAIN, "refs/heads/other")]
    garbage_oid = old_oid = None
    for _ in range(10):
        garbage_oid = push_blob(cluster, GARBAGE_REF, garbage_oid, garbage_oid, os.urandom(2 * MIB))
    update_refs(cluster, [(GARBAGE_REF, garbage_oid, None)])
    for index in range(UPDATE_COUNT):
        update_refs(cluster, [(name, old_oid, oids[index % 2]) for name in REF_NAMES])
        old_oid = oids[index % 2]
    wait_until_converged(cluster)
    time.sleep(8)
    for node, free_mib in zip(NODES, read_free_mib(cluster)):
        with (cluster.get_node_directory(node) / "data" / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, (free_mib - DISK_MIB // 8) * MIB)
    time.sleep(2)
    result = run_command(cluster, "repo", "gc", REPOSITORY, "--retention", "0s")
    time.sleep(6)
    stopped_nodes, free_mib = sorted(set(NODES) - set(cluster.get_pids())), read_free_mib(cluster)
    message = f"{stopped_nodes=}, {free_mib=}, erasure: {describe_result(result)}"
    if stopped_nodes:
        for node in stopped_nodes:
            run_command(cluster, "dev", "start", node)
        time.sleep(10)
        message += f"; ready 10 s after a restart: {[node for node in NODES if cluster.is_ready(node)]}"
    return result.returncode == 0 and not stopped_nodes, message


def test_erasure(cluster: Cluster) -> Verdict:
    mount_points = []
    try:
        for node in NODES:
            cluster.kill_nodes([node])
            data_directory = cluster.get_node_directory(node) / "data"
            original_directory = data_directory.rename(data_directory.with_name("original"))
            data_directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", data_directory], check=True)
            mount_points.append(data_directory)
            shutil.copytree(original_directory, data_directory, dirs_exist_ok=True)
            shutil.rmtree(original_directory)
            cluster.start_nodes([node])
            assert cluster.wait_until_ready(NODES, 60), f"{node} is not ready 60 s after its start on a tmpfs"
        return check_erasure(cluster)
    finally:
        cluster.stop_cluster()
        for mount_point in mount_points:
            subprocess.run(["umount", "--lazy", mount_point], check=False)


run_test(test_erasure, *CLUSTER_OPTIONS)
