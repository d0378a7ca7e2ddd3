"""During an upgrade with one node down, no page of the cluster's feed has `is_end`.

REFQUORUM_TEST_0_7_BINARY is the path of release 0.7.0.
Trigger: only east runs the new release, and far-1 is down.
Expected: the consumer gets the commit's event, and then `is_end`.
Actual: it gets the event, but the voters of release 0.7.0 settle no votes, so nothing proves the end.
Control: west-1 runs the new release too.
"""

import os
import sys

from support import NODES, Cluster, Verdict, run_test, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
REPOSITORY = "acme/app"
PREVIOUS_BINARY = os.environ["REFQUORUM_TEST_0_7_BINARY"]


def test_end_of_feed(cluster: Cluster) -> Verdict:
    for node in NODES[: 3 if IS_CONTROL else 2]:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, "--binary", cluster.binary)
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    cluster.create_repository(REPOSITORY)
    cursor, oids = cluster.call_api("east-1", "GET", "events")[1]["next_cursor"], []
    cluster.kill_nodes(["far-1"])
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")

    def read_page() -> bool:
        nonlocal cursor
        status, page = cluster.call_api("east-1", "GET", f"events?cursor={cursor}")
        assert status == 200, f"GET /events: status={status}, body={page}"
        cursor = page["next_cursor"]
        oids.extend(event["oid"] for event in page["events"])
        return bool(page["is_end"])

    has_end = wait_until(read_page, 15)
    assert oid in oids, f"{oids=} lacks the commit {oid}"
    return has_end, f"{has_end=} within 15 s"


run_test(test_end_of_feed, "--set", "worker_threads=2", "--set", "group_count=4", "--binary", PREVIOUS_BINARY)
