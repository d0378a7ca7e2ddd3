"""One node whose disk stalls must not keep a rebooted node from merging while three healthy voters exist.

Trigger: `fsync` and `fdatasync` of west-1 block, as on a hung volume. east-2 reboots. east-1, west-2 and far-1 are
healthy voters. The script compiles a small LD_PRELOAD library with `cc` to block the calls.
Expected: east-2 merges from the three healthy voters, and is ready within 90 s.
Actual: east-2 selects the three nearest voters in each attempt. west-1 is one of them, because it still sends
heartbeats, but it cannot adopt the new map. east-2 never tries far-1, and does not vote until the stall ends.
Control: west-1 is killed instead of stalled.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from membership_support import IS_CONTROL
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
LIBRARY_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_stall(long syscall_number, int descriptor) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("STALL_DIRECTORY"), getpid());
    while (access(path, F_OK) == 0) usleep(50000);
    return syscall(syscall_number, descriptor);
}
int fsync(int descriptor) { return sync_after_stall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_after_stall(SYS_fdatasync, descriptor); }
"""


def test_stalled_source(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    stall_file = Path(os.environ["STALL_DIRECTORY"]) / str(cluster.get_pids()["west-1"])
    if IS_CONTROL:
        cluster.kill_nodes(["west-1"])
    else:
        stall_file.touch()
    cluster.kill_nodes(["east-2"])
    cluster.run_dev("start", "east-2", "--reboot")
    start_time = time.monotonic()
    is_ready = cluster.wait_until_ready(["east-2"], 90)
    elapsed_seconds = time.monotonic() - start_time
    write_status = cluster.try_commit("east-1", REPOSITORY, first_oid, "file", "2")[0]
    last_log_line = cluster.read_log("east-2").splitlines()[-1]
    stall_file.unlink(missing_ok=True)
    is_ready_after_stall = cluster.wait_until_ready(["east-2"], 20)
    return is_ready, (
        f"east-2 is_ready={is_ready} after {elapsed_seconds:.0f} s, status of a write through east-1={write_status}, "
        f"is_ready after the stall={is_ready_after_stall}, last log line of east-2: {last_log_line}"
    )


with tempfile.TemporaryDirectory() as stall_directory:
    library_path = f"{stall_directory}/stall.so"
    compiler_command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    if subprocess.run(compiler_command, input=LIBRARY_SOURCE, text=True).returncode:
        print("ERROR: cannot compile the LD_PRELOAD library")
        raise SystemExit(1)
    os.environ.update(LD_PRELOAD=library_path, STALL_DIRECTORY=stall_directory)
    run_test(test_stalled_source, "--set", "group_count=8", "--set", "worker_threads=2")
