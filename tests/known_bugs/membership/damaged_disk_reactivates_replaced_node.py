"""A replaced node that returns with its old disk must stay `dead` until `activate`.

Trigger: west-1 fails, and the operator replaces it. It later starts with its old disk, whose log is damaged.
Expected: it stays `dead` and receives no seat.
Actual: it moves the damaged files aside, registers as a new disk, becomes `active`, and receives seats on the disk
that the operator has replaced.
Control: the log is not damaged.
"""

import os
import time

from membership_support import IS_CONTROL, get_status, run_command
from support import Cluster, Verdict, run_test


def test_replaced_node(cluster: Cluster) -> Verdict:
    cluster.kill_nodes(["west-1"])
    result = run_command(cluster, "east-1", "cluster", "replace", "west-1", "--timeout", "60s")
    assert result.returncode == 0, f"replace: {result.stderr}"
    if not IS_CONTROL:
        for path in (cluster.get_node_directory("west-1") / "data" / "log").iterdir():
            with open(path, "r+b") as segment:
                segment.write(os.urandom(20000))
    cluster.start_nodes(["west-1"])
    time.sleep(10)
    node = next(node for node in get_status(cluster, "east-1")["nodes"] if node["name"] == "west-1")
    assert node["is_reachable"], "west-1 is unreachable"
    return node["state"] == "dead", f"state of west-1={node['state']}, seat_count={node['seat_count']}"


run_test(test_replaced_node, "--sites", "east=2,west=3,far=1", "--set", "group_count=8", "--set", "worker_threads=2")
