"""During an upgrade beside a dead node, a current cursor of the cluster's feed stops working after a reboot (P120).

REFQUORUM_TEST_0_7_BINARY is the path of release 0.7.0.
Trigger: only east runs the new release, and far-1 is down for longer than `event_retention` and its margins. A consumer
follows the feed through east-1. Three nodes reboot one after the other, each until it is ready.
Expected: the consumer, which is never a second behind, gets every event.
Actual: release 0.7.0 reports no settlement, so the position of far-1 stays. The rebooted nodes are read from there, have
pruned those events, and the cursor gets 410.
Control: west runs the new release too.
"""

import os
import sys
import time

from support import NODES, Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv[2:]
REPOSITORY, LIVE_NODES = "acme/app", NODES[:4]
PREVIOUS_BINARY = os.environ["REFQUORUM_TEST_0_7_BINARY"]


def test_cursor(cluster: Cluster) -> Verdict:
    for node in LIVE_NODES if IS_CONTROL else LIVE_NODES[:2]:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, "--binary", cluster.binary)
        assert cluster.wait_until_ready(NODES), "the nodes are not ready"
    cluster.create_repository(REPOSITORY)
    cursor, oid = cluster.call_api("east-1", "GET", "events")[1]["next_cursor"], None
    cluster.kill_nodes(["far-1"])

    def follow_feed(seconds: float) -> list[int]:
        nonlocal cursor, oid
        deadline, statuses = time.monotonic() + seconds, []
        while time.monotonic() < deadline:
            oid = cluster.commit_file("east-1", REPOSITORY, oid, "file", str(time.monotonic()))
            status, page = cluster.call_api("east-1", "GET", f"events?cursor={cursor}&wait_seconds=1")
            cursor = page.get("next_cursor", cursor)
            statuses.append(status)
            time.sleep(0.3)
        return statuses

    assert set(follow_feed(35)) == {200}, "the feed fails before the reboots"
    for node in ["west-1", "west-2", "east-2"]:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, "--reboot")
        assert cluster.wait_until_ready(LIVE_NODES), "the nodes are not ready"
    statuses = follow_feed(8)
    return statuses[-1] == 200, f"{statuses.count(200)} of {len(statuses)} requests succeeded; last_status={statuses[-1]}"


run_test(test_cursor, "--set", "group_count=8", "--set", "event_retention=5s", "--binary", PREVIOUS_BINARY)
