"""During an upgrade with one node down, an expired cursor gets 503 instead of 410 (P120).

REFQUORUM_TEST_0_7_BINARY is the path of release 0.7.0.
Trigger: only east runs the new release, and far-1 is down. A consumer resumes a cursor that is older than
`event_retention` and its margins.
Expected: the cursor gets 410, or the feed reaches `is_end`.
Actual: west has pruned the events, and east has not, because only two nodes report an expired stamp. The cursor has
neither three pruned logs nor three readable ones, so it gets 503 while far-1 is down.
Control: west-1 runs the new release too.
"""

import os
import sys
import time

from support import NODES, Cluster, Verdict, run_test, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
REPOSITORY = "acme/app"
PREVIOUS_BINARY = os.environ["REFQUORUM_TEST_0_7_BINARY"]


def test_expired_cursor(cluster: Cluster) -> Verdict:
    for node in NODES[: 3 if IS_CONTROL else 2]:
        cluster.kill_nodes([node])
        cluster.run_dev("start", node, "--binary", cluster.binary)
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    cluster.create_repository(REPOSITORY)
    cursor, statuses = cluster.call_api("east-1", "GET", "events")[1]["next_cursor"], []
    cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    cluster.kill_nodes(["far-1"])
    time.sleep(22)

    def is_answered() -> bool:
        nonlocal cursor
        status, page = cluster.call_api("east-1", "GET", f"events?cursor={cursor}")
        cursor = page.get("next_cursor", cursor)
        statuses.append(status)
        return status == 410 or bool(page.get("is_end"))

    return wait_until(is_answered, 15), f"last_status={statuses[-1]} after {len(statuses)} requests"


run_test(test_expired_cursor, "--set", "group_count=4", "--set", "event_retention=2s", "--binary", PREVIOUS_BINARY)
