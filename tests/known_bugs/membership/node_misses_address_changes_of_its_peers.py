"""A node must rejoin if the other members have changed their addresses while it was down.

Trigger: far-1 is powered off. The other four nodes get new addresses, one at a time. far-1 then boots with its disk,
its unchanged address, and the current addresses of all nodes in `peers`.
Expected: far-1 is ready within 90 s, and serves the latest commit.
Actual: far-1 accepts the heartbeats of the others, but sends its requests for the new map to the addresses of its old
map, which override its configuration. No node offers it the map, because it is responsive. It stays unready and
does not vote until some other event changes the map.
Control: west-2 keeps its address.
"""

from membership_support import IS_CONTROL, DeployedCluster, get_status, run_deployed_test
from support import NODES, Verdict, wait_until

REPOSITORY = "acme/app"
NEAR_NODES = NODES[:4]


def test_missed_addresses(cluster: DeployedCluster) -> Verdict:
    cluster.found_cluster(NODES)
    cluster.create_repository(REPOSITORY)
    cluster.power_off(["far-1"])
    for moved_node in NEAR_NODES[:3] if IS_CONTROL else NEAR_NODES:
        cluster.kill_nodes([moved_node])
        cluster.assign_address(moved_node)
        for node in NODES:
            cluster.write_configuration(node, NODES)
        cluster.start_nodes([moved_node])

        def is_registered() -> bool:
            status = get_status(cluster, moved_node) or {"nodes": []}
            return any(node["peer_address"].startswith(f"{cluster.hosts[moved_node]}:") for node in status["nodes"])

        assert wait_until(is_registered, 30), f"the map lacks the new address of {moved_node}"
    # A moved node uses its configured addresses until its next restart.
    for node in NEAR_NODES:
        cluster.kill_nodes([node])
        cluster.start_nodes([node])
        assert cluster.wait_until_ready(NEAR_NODES, 30), f"not ready after the restart of {node}"
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    cluster.start_nodes(["far-1"])
    is_ready = cluster.wait_until_ready(["far-1"], 90)
    read_result = cluster.read_main("far-1", REPOSITORY)
    versions = {node["name"]: node.get("map_version") for node in get_status(cluster, "east-1")["nodes"]}
    message = f"far-1 is_ready={is_ready}, read through far-1={read_result}, map versions={versions}"
    return is_ready and read_result == (200, acknowledged_oid), message


run_deployed_test(test_missed_addresses)
