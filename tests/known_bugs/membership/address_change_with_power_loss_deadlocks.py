"""A cluster must restart after a power loss if one machine returns with a new address.

Trigger: all five machines reboot. One has a new IP address, which is in `peers` of all five configurations.
The sequence runs twice, with two different nodes, because it works if the moved node coordinates the restart.
Expected: all nodes are ready within 90 s, and serve the acknowledged commit.
Actual: all five nodes are reachable, but refuse every request indefinitely. `awaited_nodes` is empty, `declare-lost`
is rejected because the node is reachable, and `cluster recover` reports nothing to recover.
Control: the same address change and the same power loss, one after the other.
"""

from membership_support import IS_CONTROL, DeployedCluster, get_status, run_deployed_test, wait_until_settled
from support import NODES, Verdict

REPOSITORY = "acme/app"


def change_address(cluster: DeployedCluster, moved_node: str) -> None:
    cluster.assign_address(moved_node)
    for node in NODES:
        cluster.write_configuration(node, NODES)


def test_address_change(cluster: DeployedCluster) -> Verdict:
    cluster.found_cluster(NODES)
    cluster.create_repository(REPOSITORY)
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    for moved_node in ["west-2", "east-2"]:
        if IS_CONTROL:
            cluster.kill_nodes([moved_node])
            change_address(cluster, moved_node)
            cluster.start_nodes([moved_node])
            wait_until_settled(cluster, "east-1", len(NODES))
        cluster.power_off(NODES)
        if not IS_CONTROL:
            change_address(cluster, moved_node)
        cluster.start_nodes(NODES)
        if not cluster.wait_until_ready(NODES, 90):
            read_results = {node: cluster.read_main(node, REPOSITORY)[0] for node in NODES}
            awaited_nodes = get_status(cluster, "east-1")["awaited_nodes"]
            declaration = cluster.call_api("east-1", "POST", f"cluster/nodes/{moved_node}/declare-lost")
            recovery = cluster.call_api("east-1", "POST", "cluster/recover", {})
            return False, (
                f"90 s after the power loss with a new address of {moved_node}: read statuses={read_results}, "
                f"awaited_nodes={awaited_nodes}, declare-lost={declaration}, recover={recovery}"
            )
        result = cluster.read_main(moved_node, REPOSITORY)
        if result != (200, acknowledged_oid):
            return False, f"read through {moved_node}={result}, expected oid={acknowledged_oid}"
    return True, "the cluster restarted after both power losses"


run_deployed_test(test_address_change)
