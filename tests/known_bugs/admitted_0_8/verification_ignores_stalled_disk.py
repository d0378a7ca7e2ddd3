"""`repo verify` prints `consistent` for a repository with a replica whose disk is stalled (P111).

It needs `cc`.
Trigger: the syncs of west-2 block, a commit follows, and `cluster status` shows the node as `stalled`.
Expected: a failure, because `consistent` means that all five replicas vote, and west-2 can neither vote nor store the commit.
Actual: `consistent`, with exit status 0, from the refs in its memory.
With --control, west-2 is paused instead.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from cluster_support import IS_CONTROL, REPOSITORY, describe_result, run_admin
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, run_test, wait_until

STALLED_NODE = "west-2"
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


def test_verification(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    stall_file = cluster.get_node_directory(STALLED_NODE) / "stall"
    if IS_CONTROL:
        cluster.run_dev("pause", STALLED_NODE)
    else:
        stall_file.touch()
    try:
        cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
        health = "unreachable" if IS_CONTROL else "stalled"
        is_reported = lambda: any(STALLED_NODE in line and health in line for line in run_admin(cluster, "cluster", "status").stdout.splitlines())
        assert wait_until(is_reported, 30), f"{STALLED_NODE} is not {health} after 30 s"
        result = run_admin(cluster, "repo", "verify", REPOSITORY)
    finally:
        stall_file.unlink(missing_ok=True)
        cluster.run_dev("resume", STALLED_NODE)
    return result.returncode != 0, describe_result(result)


with preload_library(SYNC_STALL_SOURCE):
    run_test(test_verification, *CLUSTER_OPTIONS)
