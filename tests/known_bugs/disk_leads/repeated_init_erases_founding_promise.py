"""Repeating `init` after a crash during the founding must not block the cluster.

Trigger: three founders are killed after they have promised the first map, and before they receive it. A slow log write
of west-2 widens that interval. The deployment is repeated: `init`, then the start. The test needs `cc`.
Expected: the cluster becomes ready.
Actual: `init` erases the promises, so the three nodes count as lost disks. The new cluster refuses all requests until
an operator runs `cluster recover --accept-data-loss`.
Control: the three nodes start without another `init`.
"""

import tempfile
import time
from pathlib import Path

from disk_leads_support import BLOCK_CALL, IS_CONTROL, WRITE, DeployedCluster, FaultInjector, run_deployed_test
from support import NODES, Verdict, wait_until

KILLED_NODES = ["east-2", "west-1", "far-1"]


def test_repeated_init(cluster: DeployedCluster) -> Verdict:
    cluster.install_cluster(NODES)
    for node in NODES:
        cluster.initialize_node(node)
    cluster.start_nodes(NODES)
    time.sleep(3)
    rule = injector.add_rule(WRITE, cluster.get_node_directory("west-2").resolve() / "data" / "log" / "*", BLOCK_CALL)
    assert wait_until(lambda: injector.count_matches(rule), 20), "west-2 wrote no promise"
    time.sleep(0.5)
    cluster.kill_nodes(KILLED_NODES)
    injector.remove_rule(rule)
    time.sleep(3)
    for node in [] if IS_CONTROL else KILLED_NODES:
        cluster.initialize_node(node)
    cluster.start_nodes(KILLED_NODES)
    is_ready = cluster.wait_until_ready(NODES, 90)
    creation = cluster.call_api("east-1", "PUT", "repos/acme/app")
    groups = cluster.call_api("east-1", "POST", "cluster/recover", {})[1].get("groups")
    return is_ready, f"is_ready={is_ready}, creation={creation}, groups that need a recovery={groups and groups[:1]}"


with tempfile.TemporaryDirectory(prefix="injector-") as injector_directory:
    injector = FaultInjector(Path(injector_directory))
    run_deployed_test(test_repeated_init)
