"""The early pruning of one node of release 0.7.0 still expires every cursor after the upgrade (P120).

REFQUORUM_TEST_0_7_BINARY is the path of release 0.7.0.
Trigger: under release 0.7.0, east-2 prunes its events early. A short `event_retention` on that node has the same
effect as a fast monotonic clock. All nodes then start the new release, and east-1 and west-1 reboot with intact disks.
Expected: a cursor that is less than two minutes old gets its event.
Actual: both rebooted nodes inherit the pruned stamp of east-2, and three such stamps give 410.
Control: all nodes start the new release before east-2 gets the short `event_retention`.
"""

import os
import sys
import time

from support import NODES, Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv[2:]
REPOSITORY = "acme/app"
PREVIOUS_BINARY = os.environ["REFQUORUM_TEST_0_7_BINARY"]


def restart_nodes(cluster: Cluster, nodes: list[str], *options: str) -> None:
    for node in nodes:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, *options)
        assert cluster.wait_until_ready(NODES, 60), f"the nodes are not ready 60 s after the start of {node}"


def test_cursor(cluster: Cluster) -> Verdict:
    if IS_CONTROL:
        restart_nodes(cluster, NODES, "--binary", cluster.binary)
    cluster.create_repository(REPOSITORY)
    cursor = cluster.call_api("west-2", "GET", "events")[1]["next_cursor"]
    oid = cluster.commit_file("west-2", REPOSITORY, None, "file", "content")
    config_file = cluster.get_node_directory("east-2") / "node.toml"
    original_config = config_file.read_text()
    config_file.write_text(f'event_retention = "1s"\n{original_config}')
    restart_nodes(cluster, ["east-2"])
    time.sleep(15)
    config_file.write_text(original_config)
    restart_nodes(cluster, NODES, "--binary", cluster.binary)
    restart_nodes(cluster, ["east-1", "west-1"], "--reboot")
    status, page = cluster.call_api("west-2", "GET", f"events?cursor={cursor}")
    assert status in (200, 410), f"GET /events: status={status}, body={page}"
    has_event = any(event["oid"] == oid for event in page.get("events", []))
    return has_event, f"status={status}, has_event={has_event}"


run_test(test_cursor, "--set", "worker_threads=2", "--set", "group_count=4", "--binary", PREVIOUS_BINARY)
