"""A `declare-lost` that gets 200 must take effect.

Trigger: west-1 is down. The operator declares it lost through far-1, which is cut off. The other nodes change the map
for an unrelated reason, a new node, before the partition ends.
Expected: the call is refused, or west-1 is declared lost once far-1 has reconnected.
Actual: the call gets 200, but far-1 discards the declaration when it adopts the newer map. west-1 stays `active`.
Control: no node is added.
"""

import time

from membership_support import IS_CONTROL, add_node, get_status
from support import Cluster, Verdict, run_test, wait_until


def test_declaration(cluster: Cluster) -> Verdict:
    cluster.run_dev("partition", "far-1")
    cluster.kill_nodes(["west-1"])
    time.sleep(2)
    status = cluster.call_api("far-1", "POST", "cluster/nodes/west-1/declare-lost")[0]
    if not IS_CONTROL:
        old_version = get_status(cluster, "east-1")["map_version"]
        add_node(cluster, "east")
        is_changed = wait_until(lambda: get_status(cluster, "east-1")["map_version"] > old_version, 30)
        assert is_changed, f"map_version is still {old_version}"
    cluster.run_dev("heal")

    def is_declared_lost() -> bool:
        return any(node["is_declared_lost"] for node in get_status(cluster, "east-1")["nodes"])

    is_declared = wait_until(is_declared_lost, 20)
    return status != 200 or is_declared, f"status of declare-lost={status}, is_declared_lost={is_declared}"


run_test(test_declaration, "--set", "group_count=8", "--set", "worker_threads=2")
