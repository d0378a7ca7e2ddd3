"""Shared code of the reproductions for events and node health. This module is not a test."""

from __future__ import annotations

import itertools
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support import Cluster, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
SYNC_STALL_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Blocks the sync of a file in NODE_DIRECTORY/data while NODE_DIRECTORY/stall exists. */
static int sync_file(long syscall_number, int descriptor) {
    char link_path[64], path[4096];
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link_path, path, sizeof path - 16);
    path[length > 0 ? length : 0] = 0;
    char *suffix = strstr(path, "/data/");
    if (suffix) {
        strcpy(suffix, "/stall");
        while (access(path, F_OK) == 0) usleep(20000);
    }
    return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
"""


def preload_library(source: str) -> tempfile.TemporaryDirectory[str]:
    """Compiles `source` for all later child processes. The library exists as long as the result is referenced."""
    output_directory = tempfile.TemporaryDirectory(prefix="preload-")
    library_path = Path(output_directory.name) / "preload.so"
    command = ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library_path)]
    subprocess.run(command, input=source.encode(), check=True)
    os.environ["LD_PRELOAD"] = str(library_path)
    return output_directory


def get_status(cluster: Cluster, node: str) -> Any:
    status, body = cluster.call_api(node, "GET", "cluster")
    assert status == 200, f"GET /cluster through {node}: status={status}, body={body}"
    return body


def get_node_status(cluster: Cluster, called_node: str, node: str) -> Any:
    return next(member for member in get_status(cluster, called_node)["nodes"] if member["name"] == node)


def wait_until_settled(cluster: Cluster, node: str, timeout_seconds: float = 60) -> bool:
    return wait_until(lambda: get_status(cluster, node)["is_settled"], timeout_seconds)


def list_routes(cluster: Cluster, node: str) -> list[list[str]]:
    return list(cluster.call_api(node, "GET", "cluster/routes")[1]["groups"])


def generate_repository_name(group: int, group_count: int, prefix: str = "acme/app") -> str:
    """Returns a name that the routing table assigns to `group`."""
    import xxhash

    names = (f"{prefix}-{index}" for index in itertools.count())
    return next(name for name in names if xxhash.xxh3_64_intdigest(name.encode()) % group_count == group)


def shut_down_machines(cluster: Cluster, nodes: list[str]) -> None:
    """Stops `nodes` concurrently, each with a shutdown ticket."""
    with ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(lambda node: cluster.run_dev("shutdown", node), nodes))
    for node in nodes:
        assert "wrote a shutdown ticket" in cluster.read_log(node), f"node={node} has written no ticket"


def add_node(cluster: Cluster, site: str) -> str:
    command = [cluster.binary, "dev", "add-node", site, "--dir", str(cluster.directory)]
    name = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    cluster.addresses = {node["name"]: node["url"].split("//")[1] for node in cluster.read_description()["nodes"]}
    return name


def run_command(cluster: Cluster, nodes: list[str], *arguments: str) -> subprocess.CompletedProcess[str]:
    """Runs an administration command of the binary with the URLs of `nodes`."""
    environment = {**os.environ, "REFQUORUM_TOKEN": cluster.admin_token}
    urls = ",".join(f"http://{cluster.addresses[node]}" for node in nodes)
    command = [cluster.binary, *arguments, "--url", urls]
    return subprocess.run(command, capture_output=True, text=True, env=environment, timeout=120)
