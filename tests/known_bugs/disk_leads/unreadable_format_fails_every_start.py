"""A node whose `FORMAT` file is unreadable must rebuild itself, as it does if that file is damaged or missing.

Trigger: each read of `FORMAT` fails with EIO, as at a bad sector, while the rest of the disk works. A symbolic link to the node's
own `/proc/self/mem`, whose first page is not mapped, produces that error.
Expected: the node is ready after a start, and serves the acknowledged commit.
Actual: every start exits with "Input/output error".
With --control, the file has random bytes instead.
"""

import os
import sys

from support import Cluster, Verdict, run_test, wait_until

REPOSITORY, NODE = "acme/app", "west-1"
START_COUNT = 3


def test_start(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file(NODE, REPOSITORY, None, "file", "1")
    cluster.kill_nodes([NODE])
    format_file = cluster.get_node_directory(NODE) / "data" / "FORMAT"
    format_file.unlink()
    if "--control" in sys.argv[2:]:
        format_file.write_bytes(os.urandom(32))
    else:
        format_file.symlink_to("/proc/self/mem")
    for _ in range(START_COUNT):
        cluster.start_nodes([NODE])
        wait_until(lambda: NODE not in cluster.get_pids() or cluster.is_ready(NODE), 60)
        if NODE in cluster.get_pids():
            break
    result, last_line = cluster.read_main(NODE, REPOSITORY), cluster.read_log(NODE).strip().splitlines()[-1]
    return result == (200, oid), f"read={result}, last log line={last_line[-120:]!r}"


run_test(test_start, "--set", "group_count=8", "--set", "worker_threads=2")
