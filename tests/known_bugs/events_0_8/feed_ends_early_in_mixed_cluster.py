"""During an upgrade, a page of the cluster's feed has `is_end` although it omits an acknowledged commit.

REFQUORUM_TEST_0_7_BINARY is the path of release 0.7.0.
Trigger: only east runs the new release, and far-1 reaches only west. A commit through far-1 gets 201, and the client then
reads `GET /events` through east-1.
Expected: no page has `is_end` before the commit's event. With far-1 unreachable, the mixed cluster may omit `is_end`.
Actual: the voters of release 0.7.0 count as settled, so an empty page has `is_end: true`. A later request returns the event.
Control: all nodes run the new release.
"""

import os
import sys
import time

from support import NODES, Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv
REPOSITORY = "acme/app"
COMMIT_COUNT = 10
PREVIOUS_BINARY = os.environ["REFQUORUM_TEST_0_7_BINARY"]


def read_pages(cluster: Cluster, cursor: str, expected_oid: str | None = None) -> tuple[list[str], str]:
    """Returns the oids of the events from `cursor` up to `is_end` or to `expected_oid`, and the next cursor."""
    oids = []
    for _ in range(100):
        status, page = cluster.call_api("east-1", "GET", f"events?cursor={cursor}")
        assert status == 200, f"GET /events: status={status}, body={page}"
        oids += [event["oid"] for event in page["events"]]
        cursor = page["next_cursor"]
        if page["is_end"] or (expected_oid is not None and expected_oid in oids):
            return oids, cursor
    raise AssertionError("the feed has no is_end after 100 pages")


def test_end_of_feed(cluster: Cluster) -> Verdict:
    for node in NODES if IS_CONTROL else NODES[:2]:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, "--binary", cluster.binary)
        assert cluster.wait_until_ready(NODES), "the nodes are not ready"
    cluster.create_repository(REPOSITORY)
    cursor = read_pages(cluster, cluster.call_api("east-1", "GET", "events")[1]["next_cursor"])[1]
    cluster.run_dev("partition", "far-1", "--except", "west-1,west-2")
    time.sleep(8)
    oid, omitted_count = None, 0
    for index in range(COMMIT_COUNT):
        oid = cluster.commit_file("far-1", REPOSITORY, oid, "file", str(index))
        oids, cursor = read_pages(cluster, cursor, None if IS_CONTROL else oid)
        omitted_count += oid not in oids
        time.sleep(0.2)
    return omitted_count == 0, f"{omitted_count} of {COMMIT_COUNT} acknowledged commits had no event before is_end"


run_test(test_end_of_feed, "--set", "worker_threads=2", "--set", "group_count=4", "--binary", PREVIOUS_BINARY)
