"""Writes stay fast when one copy fails. Pushes succeed through the other nodes.

Trigger: in a cluster of six nodes, the file system of east-1 stops completing writes (`fsfreeze`). Clients push 200 KB
through the healthy node east-3, to repositories that it proxies. The test needs the permission to mount a loop device.
Expected: east-3 uses another replica, and every push is acknowledged within 20 s, with retries after a refusal.
Actual: east-1 still answers heartbeats and probes, so east-3 keeps choosing it for the same repositories. Those pushes
hang for as long as the disk does. Once the backlog of east-1 is full, smaller pushes are refused as `overloaded`.
Control: the process east-1 is paused instead.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from stress_support import IS_CONTROL, build_file_push
from support import Cluster, Verdict, run_test

STALLED_NODE, CLIENT_NODE = "east-1", "east-3"
TIMEOUT_SECONDS = 20


def push_with_retries(cluster: Cluster, repository: str) -> bool:
    request, deadline = build_file_push("refs/heads/main", "file", os.urandom(200_000))[1], time.monotonic() + TIMEOUT_SECONDS
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        path = f"/{repository}.git/git-receive-pack"
        if b"ok refs" in cluster.send_request(CLIENT_NODE, "POST", path, request, timeout_seconds=remaining_seconds)[1]:
            return True
        time.sleep(1)
    return False


def test_stalled_disk(cluster: Cluster) -> Verdict:
    data_directory, image_file = cluster.get_node_directory(STALLED_NODE) / "data", cluster.root_directory / "disk.img"
    cluster.kill_nodes([STALLED_NODE])
    original_directory = data_directory.rename(data_directory.with_name("original"))
    data_directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image_file, "900M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_file, data_directory], check=True)
    try:
        (data_directory / "lost+found").rmdir()
        shutil.copytree(original_directory, data_directory, dirs_exist_ok=True)
        cluster.start_nodes([STALLED_NODE])
        assert cluster.wait_until_ready(list(cluster.addresses), 60), "the nodes are not ready after 60 s"
        repositories = []
        for index in range(60):
            cluster.create_repository(f"acme/app-{index}")
            if CLIENT_NODE not in cluster.call_api(CLIENT_NODE, "GET", f"repos/acme/app-{index}")[1]["replicas"]:
                repositories.append(f"acme/app-{index}")
        if IS_CONTROL:
            cluster.run_dev("pause", STALLED_NODE)
        else:
            subprocess.run(["fsfreeze", "--freeze", data_directory], check=True)
        time.sleep(5)
        with ThreadPoolExecutor(len(repositories)) as executor:
            results = list(executor.map(lambda repository: push_with_retries(cluster, repository), repositories))
        serving_status = cluster.send_request(STALLED_NODE, "GET", "/servingz", timeout_seconds=2)[0]
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", data_directory], check=False, stderr=subprocess.DEVNULL)
        cluster.run_dev("resume", STALLED_NODE)
        cluster.stop_cluster()
        subprocess.run(["umount", "--lazy", data_directory], check=False)
    message = (
        f"{results.count(False)} of {len(results)} pushes through {CLIENT_NODE} are not acknowledged after "
        f"{TIMEOUT_SECONDS} s; status of /servingz on {STALLED_NODE}={serving_status}"
    )
    return all(results), message


run_test(test_stalled_disk, "--sites", "east=3,west=2,far=1")
