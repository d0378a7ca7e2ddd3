"""A ref must stay readable while four of its five replicas run. The script needs `cc` and the permission to mount.

Trigger: east-2 and west-2 have no space for a pack of 12 MiB. far-1 stores its copy of that pack, and is killed just
before it logs its vote, by a library that is preloaded into the processes of this script's cluster.
Expected: the push is acknowledged or refused, and reads of its ref are answered.
Actual: the push has two votes. Reads of its ref and listings of the repository get 503 until far-1 returns.
Control: far-1 is killed before the push, which is then refused.
"""

import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

from disk_support import IS_CONTROL, MIB, build_commit_pack, mount_small_disks, read_free_mib
from support import Cluster, Verdict, encode_push, run_test, wait_until

REPOSITORY = "acme/app"
REF_NAME = "refs/heads/undecided"
FULL_NODES = ["east-2", "west-2"]
INJECTOR_SOURCE = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    if (memmem(buffer, length, REF_NAME, strlen(REF_NAME))) {
        char link[32], path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/far-1/data/log/") && unlink(TRIGGER_FILE) == 0) {
            raise(SIGKILL);
        }
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
"""


def test_failure_between_copy_and_vote(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, dict.fromkeys(FULL_NODES, 256)):
        wait_until(lambda: cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}")[0] in (200, 201, 409), 30)
        main_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30), "the replicas differ after 30 s"
        for node in FULL_NODES:
            (cluster.get_node_directory(node) / "data/filler").write_bytes(bytes(int((read_free_mib(cluster, node) - 30) * MIB)))
        if IS_CONTROL:
            cluster.kill_nodes(["far-1"])
        else:
            trigger_file.touch()
        time.sleep(2)

        oid, _, pack = build_commit_pack([random.Random(1).randbytes(12 * MIB)], main_oid)
        request = encode_push(REF_NAME, None, oid, pack)

        def try_push() -> bool:
            cluster.push_pack("east-1", REPOSITORY, cluster.admin_token, request)
            return not trigger_file.exists()

        assert wait_until(try_push, 60), "far-1 has not begun its vote after 60 s"
        read_status = lambda path: cluster.call_api("west-1", "GET", f"repos/{REPOSITORY}/{path}")[0]
        is_readable = wait_until(lambda: read_status(REF_NAME) in (200, 404), 20)
        statuses = {path: read_status(path) for path in [REF_NAME, "refs", "refs/heads/main"]}
        cluster.start_nodes(["far-1"])
        wait_until(lambda: read_status(REF_NAME) in (200, 404), 30)
        return is_readable, f"statuses without far-1={statuses}, status of {REF_NAME} after its return={read_status(REF_NAME)}"


with tempfile.TemporaryDirectory() as injector_directory:
    library_file, trigger_file = Path(injector_directory, "injector.so"), Path(injector_directory, "trigger")
    definitions = [f'-DREF_NAME="{REF_NAME}"', f'-DTRIGGER_FILE="{trigger_file}"']
    subprocess.run(["cc", "-shared", "-fPIC", *definitions, "-o", library_file, "-xc", "-"], input=INJECTOR_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library_file)
    run_test(test_failure_between_copy_and_vote, "--set", "group_count=8", "--set", "worker_threads=2")
