#!/usr/bin/env python3
"""P41, P149: a drain moves its seats to the nodes of the site that have space. Needs the permission to mount a tmpfs.

Trigger: in a 4+2+1 cluster, east-4 is declared lost and replaced, and its groups grow. It returns with its old data,
and without space for that growth. The operator then drains east-1.
Control: east-4 returns with an empty data directory, and the same free space.

Expected: all seats of east-1 move to east-2 and east-3.
Actual: those of the groups that east-4 retains stay for `replacement_timeout`, and nothing names the cause.
"""

import os
import shutil
import subprocess
import time

from cells_support import (
    IS_CONTROL,
    THREAD_OPTIONS,
    generate_repository_name,
    get_node_statuses,
    push_random_blob,
    require_response,
)
from support import Cluster, Verdict, run_test, wait_until

GROUP_COUNT, RETURNING_NODE, DRAINED_NODE, CALLED_NODE = 12, "east-4", "east-1", "west-1"
FILE_SYSTEM_SIZE, FREE_BYTES, TIMEOUT_SECONDS = 256 << 20, 31 << 20, 45


def test_drain(cluster: Cluster) -> Verdict:
    def get_status(node: str) -> dict:
        return dict(get_node_statuses(cluster, CALLED_NODE)[node])

    def change_node(node: str, command: str) -> None:
        require_response(cluster, CALLED_NODE, "POST", f"cluster/nodes/{node}/{command}")

    oids = {}
    for repository in (generate_repository_name(group, GROUP_COUNT) for group in range(GROUP_COUNT)):
        cluster.create_repository(repository)
        oids[repository] = push_random_blob(cluster, CALLED_NODE, repository, None, 1000)
    cluster.kill_nodes([RETURNING_NODE])
    time.sleep(3)
    change_node(RETURNING_NODE, "declare-lost")
    change_node(RETURNING_NODE, "replace")
    assert wait_until(lambda: not get_status(RETURNING_NODE)["seat_count"], 30), "the repair has not ended"
    for repository, oid in oids.items():
        push_random_blob(cluster, CALLED_NODE, repository, oid, 2 << 20)

    data_directory, saved_directory = cluster.get_node_directory(RETURNING_NODE) / "data", cluster.root_directory / "saved"
    data_directory.rename(saved_directory)
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_SIZE}", "tmpfs", str(data_directory)], check=True)
    try:
        if not IS_CONTROL:
            shutil.copytree(saved_directory, data_directory, dirs_exist_ok=True)
        statistics = os.statvfs(data_directory)
        with open(data_directory / "lost+found", "wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - FREE_BYTES)
        cluster.run_dev("start", RETURNING_NODE, "--reboot")
        assert wait_until(lambda: get_status(RETURNING_NODE)["state"] == "active", 30), "the node has not returned"
        time.sleep(3)
        assert not get_status(RETURNING_NODE)["seat_count"], "the returning node has space for a seat"
        seat_count = get_status(DRAINED_NODE)["seat_count"]
        change_node(DRAINED_NODE, "drain")
        is_drained = wait_until(lambda: not get_status(DRAINED_NODE)["seat_count"], TIMEOUT_SECONDS)
        return is_drained, (
            f"{DRAINED_NODE} keeps {get_status(DRAINED_NODE)['seat_count']} of {seat_count} seats after a wait of up to"
            f" {TIMEOUT_SECONDS} s; {RETURNING_NODE} has retained_group_count={get_status(RETURNING_NODE).get('retained_group_count')}"
        )
    finally:
        cluster.kill_nodes([RETURNING_NODE])
        subprocess.run(["umount", "--lazy", str(data_directory)], check=True)


run_test(test_drain, "--sites", "east=4,west=2,far=1", "--set", f"group_count={GROUP_COUNT}", *THREAD_OPTIONS)
