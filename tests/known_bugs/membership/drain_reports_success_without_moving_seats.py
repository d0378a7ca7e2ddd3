"""`cluster drain` and `cluster wait` must not succeed while the drained node still holds its seats.

Trigger: far-1 is down, and the operator calls `replace` for it although its site has no spare. It returns with its
disk, votes again, and keeps the state `dead`. The operator then drains east-1, whose site has a spare.
Expected: the seats of east-1 move, or else the command fails or keeps waiting.
Actual: `cluster drain` and `cluster wait` print "settled" and exit with 0 at once. No seat of east-1 ever moves.
Control: far-1 is restarted without `replace`.
"""

import time

from membership_support import IS_CONTROL, get_status, run_command, wait_until_settled
from support import Cluster, Verdict, run_test

NODE_COUNT = 6


def count_seats(cluster: Cluster, name: str) -> int:
    return next(int(node["seat_count"]) for node in get_status(cluster, "west-1")["nodes"] if node["name"] == name)


def test_drain(cluster: Cluster) -> Verdict:
    cluster.kill_nodes(["far-1"])
    if not IS_CONTROL:
        run_command(cluster, "west-1", "cluster", "replace", "far-1", "--no-wait")
    cluster.start_nodes(["far-1"])
    assert cluster.wait_until_ready(list(cluster.addresses)), "far-1 is not ready"
    if IS_CONTROL:
        wait_until_settled(cluster, "west-1", NODE_COUNT)
    initial_count = count_seats(cluster, "east-1")
    drain_code = run_command(cluster, "west-1", "cluster", "drain", "east-1", "--timeout", "30s").returncode
    wait_code = run_command(cluster, "west-1", "cluster", "wait", "--timeout", "5s").returncode
    time.sleep(10)
    final_count = count_seats(cluster, "east-1")
    message = (
        f"exit code of drain={drain_code}, of wait={wait_code}; "
        f"seats of east-1 before={initial_count}, 10 s afterwards={final_count}"
    )
    return final_count == 0 or drain_code != 0, message


run_test(test_drain, "--sites", "east=3,west=2,far=1", "--set", "group_count=8", "--set", "worker_threads=2")
