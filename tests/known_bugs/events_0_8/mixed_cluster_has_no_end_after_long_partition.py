"""During an upgrade, a current cursor gets no `is_end` after a long partition, although all nodes are reachable again.

REFQUORUM_TEST_0_7_BINARY is the path of release 0.7.0.
Trigger: only east runs the new release. far-1 reaches only west for longer than `event_retention` and its margins, while a
consumer keeps reading through east-1. The partition then ends.
Expected: the consumer gets the event of every commit, and then `is_end`.
Actual: it gets the events, but far-1 has pruned its log beyond the cursor's position, and `is_end` needs all five logs.
Control: the partition ends after 1 s.
"""

import os
import sys
import time

from support import NODES, Cluster, Verdict, run_test, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
REPOSITORY = "acme/app"
PREVIOUS_BINARY = os.environ["REFQUORUM_TEST_0_7_BINARY"]
PARTITION_SECONDS = 1 if IS_CONTROL else 22


def test_end_of_feed(cluster: Cluster) -> Verdict:
    for node in NODES[:2]:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, "--binary", cluster.binary)
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    cluster.create_repository(REPOSITORY)
    cursor, event_oids = cluster.call_api("east-1", "GET", "events")[1]["next_cursor"], set()

    def read_page() -> bool:
        nonlocal cursor
        status, page = cluster.call_api("east-1", "GET", f"events?cursor={cursor}")
        assert status == 200, f"GET /events: status={status}, body={page}"
        cursor = page["next_cursor"]
        event_oids.update(event["oid"] for event in page["events"])
        return bool(page["is_end"])

    cluster.run_dev("partition", "far-1", "--except", "west-1,west-2")
    oid, commit_oids, deadline = None, set(), time.monotonic() + PARTITION_SECONDS
    while time.monotonic() < deadline:
        oid = cluster.commit_file("west-1", REPOSITORY, oid, "file", str(len(commit_oids)))
        commit_oids.add(oid)
        read_page()
        time.sleep(0.5)
    cluster.run_dev("heal")
    has_end = wait_until(read_page, 20)
    assert commit_oids <= event_oids, f"no event for {commit_oids - event_oids}"
    return has_end, f"{has_end=} within 20 s of the end of the partition"


run_test(test_end_of_feed, "--set", "group_count=4", "--set", "event_retention=2s", "--binary", PREVIOUS_BINARY)
