"""A node whose index table is damaged must move its data aside and rebuild itself.

Trigger: default settings. While a node is stopped, one of its index tables is truncated to 0 bytes (case 1), or one byte
of the offset in its trailer is inverted (case 2). The control inverts the first byte of the table in both cases.
Expected: the node starts, rebuilds from its peers and becomes ready.
Actual: every start ends with `Invalid argument (os error 22)`. The failed seek counts as an error of the operating system
instead of as damage, so the node stays down until an operator erases its directory.
"""

import os

from storage_support import IS_CONTROL, invert_byte, list_stored_files
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
# The trailer ends with the offset and the length of the table of contents, as two little-endian 64-bit numbers.
OFFSET_HIGH_BYTE_DISTANCE = 9


def start_and_wait(cluster: Cluster, node: str) -> str:
    """Starts `node` up to three times, as a service manager does. Returns `ready` or the last line of its log."""
    for _ in range(3):
        cluster.start_nodes([node])
        wait_until(lambda: cluster.is_ready(node) or node not in cluster.get_pids(), 60)
        if node in cluster.get_pids():
            break
    return "ready" if cluster.is_ready(node) else f"not ready: {cluster.read_log(node).splitlines()[-1][-120:]}"


def test_damaged_table(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    # An erasure makes each node write a checkpoint, and with it an index table.
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"erase": True})[0] == 200
    assert cluster.wait_until_ready(NODES, 30)
    results = {}
    for case, node in [("empty table", "east-2"), ("damaged trailer", "west-2")]:
        cluster.kill_nodes([node])
        table = list_stored_files(cluster, node, "index/tables/*")[0]
        if IS_CONTROL:
            invert_byte(table, 0)
        elif case == "empty table":
            os.truncate(table, 0)
        else:
            invert_byte(table, table.stat().st_size - OFFSET_HIGH_BYTE_DISTANCE)
        results[case] = start_and_wait(cluster, node)
    return all(result == "ready" for result in results.values()), str(results)


run_test(test_damaged_table)
