"""Pushes cannot fill a disk. A replica without space falls behind, proxies its reads and keeps running.

Trigger: one node has a file system of 256 MiB, and the others have space. Pushes take that node into its reserve.
Pushes through another node then create branches at an existing commit, 200 at a time. The test needs the permission
to mount a tmpfs.
Expected: the node stops storing updates at 7/8 of its reserve, as docs/disk-space.md states, and keeps running.
Actual: only the coordinator checks space for ref updates, and only for a majority. The full replica votes for and
stores every update until ENOSPC, exits with status 1, and exits again at each start.
Control: the same pushes of branches, without the earlier pushes that take the node into its reserve.
"""

import os
import time

from stress_support import IS_CONTROL, MIB, build_file_push, find_error_line, is_running, mount_small_disks, read_free_mib
from support import NULL_OID, Cluster, PackEncoder, Verdict, encode_packet, run_test

SMALL_NODE = "west-2"
PUSH_COUNT = 1500
BRANCHES_PER_PUSH = 200


def build_branch_push(push_index: int, oid: str) -> bytes:
    commands = [f"{NULL_OID} {oid} refs/heads/agents/{push_index}/task-{index}" for index in range(BRANCHES_PER_PUSH)]
    commands[0] += "\0report-status"
    return b"".join(map(encode_packet, commands)) + b"0000" + PackEncoder().finish_pack()


def test_full_replica(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, {SMALL_NODE: 256}):
        for repository in ["acme/app", "acme/large"]:
            cluster.create_repository(repository)
        oid, pid = cluster.commit_file("east-1", "acme/app", None, "file", "1"), cluster.get_pids()[SMALL_NODE]
        for index in range(0 if IS_CONTROL else 130):
            request = build_file_push(f"refs/heads/b{index}", "file", os.urandom(2 * MIB))[1]
            assert "ok refs" in cluster.push_pack("east-1", "acme/large", "", request), f"push {index} failed"
        initial_free_mib, push_count = read_free_mib(cluster, SMALL_NODE), 0
        while push_count < PUSH_COUNT and is_running(pid):
            cluster.push_pack("east-1", "acme/app", "", build_branch_push(push_count, oid))
            push_count += 1
        time.sleep(2)
        message = f"free space={initial_free_mib:.0f} MiB before and {read_free_mib(cluster, SMALL_NODE):.0f} MiB after {push_count} pushes"
        if is_running(pid):
            return True, message
        error, restart_results = find_error_line(cluster, SMALL_NODE), []
        while len(restart_results) < 3 and SMALL_NODE not in cluster.get_pids():
            cluster.start_nodes([SMALL_NODE])
            time.sleep(6)
            restart_results.append(SMALL_NODE in cluster.get_pids())
        return False, f"{message}; {SMALL_NODE} exited with {error!r}; running 6 s after each restart={restart_results}"


run_test(test_full_replica)
