"""A second `declare-lost` in a group must need `--accept-data-loss`.

Trigger: after a power loss, two machines stay down. Two `declare-lost` calls without `accept_data_loss`, one for each
machine, reach different nodes at the same time. The script tries that for up to five power losses.
Expected: at most one declaration takes effect.
Actual: each node checks only its own list of declarations, and the lists are then united without a check. Both calls
get 200, and the group continues with two declared members.
Control: the calls are sequential.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, get_status, wait_until_settled
from support import NODES, Cluster, Verdict, run_test

DECLARATIONS = [("east-1", "west-1"), ("far-1", "west-2")]


def test_declarations(cluster: Cluster) -> Verdict:
    def declare_node_lost(declaration: tuple[str, str]) -> int:
        return cluster.call_api(declaration[0], "POST", f"cluster/nodes/{declaration[1]}/declare-lost")[0]

    for _ in range(5):
        cluster.kill_nodes(NODES)
        for node in ["east-1", "east-2", "far-1"]:
            cluster.run_dev("start", node, "--reboot")
        time.sleep(3)
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            statuses = list(executor.map(declare_node_lost, DECLARATIONS))
        time.sleep(3)
        lost_nodes = [node["name"] for node in get_status(cluster, "east-1")["nodes"] if node["is_declared_lost"]]
        if len(lost_nodes) > 1:
            return False, f"statuses={statuses}, declared nodes in the map={lost_nodes}"
        for node in ["west-1", "west-2"]:
            cluster.run_dev("start", node, "--reboot")
        wait_until_settled(cluster, "east-1", len(NODES))
    return True, f"last statuses={statuses}"


run_test(test_declarations, "--set", "group_count=8", "--set", "worker_threads=2")
