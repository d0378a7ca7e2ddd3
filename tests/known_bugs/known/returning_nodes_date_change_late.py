"""Two nodes that have missed a correction of the clocks make a restarted node date a change in the future.

Trigger: three clocks are 3 hours ahead, and are corrected while two nodes are cut off. west-1 restarts meanwhile.
A commit through it follows their return.
Expected: the history has the time of that commit.
Actual: its time is 3 hours later. Each returning node sends its old cluster time until it has measured again.
With --control the clocks are corrected before the partition.
"""

import time

from clock_support import OFFSET_SECONDS, OffsetSetter, restart_with_clock_offset
from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS
from support import NODES, Cluster, Verdict, run_test, wait_until

SHIFTED_NODES = ["east-1", "east-2", "far-1"]
MAX_ROUND_COUNT = 3


def measure_date_error(cluster: Cluster, write_offset: OffsetSetter, token: str, old_oid: str) -> tuple[float, str]:
    """Returns the seconds by which the latest time in the history is in the future, and the new oid of main."""

    def set_offset(seconds: int, nodes: list[str]) -> None:
        write_offset(seconds)
        expected_status = 401 if seconds else 200

        def has_adopted_offset(node: str) -> bool:
            return cluster.call_api(node, "GET", f"repos/{REPOSITORY}", token=token)[0] == expected_status

        assert wait_until(lambda: all(map(has_adopted_offset, nodes)), 90), f"{nodes} have not adopted seconds={seconds}"

    set_offset(OFFSET_SECONDS, NODES)
    if IS_CONTROL:
        set_offset(0, NODES)
    cluster.run_dev("partition", "east-1,east-2")
    set_offset(0, NODES[2:])
    cluster.kill_nodes(["west-1"])
    cluster.start_nodes(["west-1"])
    set_offset(0, ["west-1"])
    old_oid = cluster.commit_file("west-1", REPOSITORY, old_oid, "file", old_oid)
    cluster.run_dev("heal")
    for _ in range(8):
        time.sleep(0.5)
        old_oid = cluster.commit_file("west-1", REPOSITORY, old_oid, "file", old_oid)
    changes = []

    def read_history() -> bool:
        changes.extend(cluster.call_api("west-1", "GET", f"repos/{REPOSITORY}/history/refs/heads/main")[1].get("changes", []))
        return bool(changes)

    assert wait_until(read_history, 60), "west-1 lists no history"
    return max(change["unix_milliseconds"] for change in changes) / 1000 - time.time(), old_oid


def test_returning_nodes(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid, token = cluster.commit_file("west-1", REPOSITORY, None, "file", "first"), cluster.issue_token(REPOSITORY, [])
    with restart_with_clock_offset(cluster, SHIFTED_NODES, 0) as write_offset:
        assert cluster.wait_until_ready(NODES, 90), "the nodes are not ready"
        for _ in range(MAX_ROUND_COUNT):
            error_seconds, oid = measure_date_error(cluster, write_offset, token, oid)
            if error_seconds > OFFSET_SECONDS / 2:
                return False, f"west-1 has dated a change {error_seconds:.0f} s in the future"
    return True, f"no change of {MAX_ROUND_COUNT} rounds is dated in the future"


run_test(test_returning_nodes, *THREAD_OPTIONS)
