"""Within `retention`, the history lists each acknowledged write, and one wrong clock does not change the
answers of the other nodes.

Trigger: with `retention=1h`, east-2 and west-1 are down while main goes from A to B, back to A, and to C. They return. Then the clock
of east-1 is two hours ahead until its automatic collection has run. No request triggers that collection, and no disk is
lost. Finally west-2 and far-1 are down. Needs libfaketime.
Control: the clock of east-1 stays right.

Expected: every listing has the four changes, and B can be read, unless the request is refused.
Actual: east-1 drops its entries alone, and still counts as one of three voters. Listings through east-2 omit B and show
only A and C, and with two nodes down B gets 404.
"""

import time

from api_leads_support import IS_CONTROL, MAIN, SMALL_CLUSTER, control_clock, list_changes, update_main
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY, LISTING_COUNT = "acme/app", 20


def test_automatic_collection(cluster: Cluster) -> Verdict:
    with control_clock(cluster, "east-1") as set_offset:
        cluster.create_repository(REPOSITORY)
        oid_a = cluster.commit_file("east-1", REPOSITORY, None, "file", "A")
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 20)
        cluster.kill_nodes(["east-2", "west-1"])
        time.sleep(2)
        oid_b = cluster.commit_file("east-1", REPOSITORY, oid_a, "file", "B")
        update_main(cluster, REPOSITORY, oid_b, oid_a)
        cluster.commit_file("east-1", REPOSITORY, oid_a, "file", "C")
        time.sleep(7)
        cluster.start_nodes(["east-2", "west-1"])
        assert cluster.wait_until_ready(NODES) and wait_until(lambda: cluster.is_converged(REPOSITORY), 30)
        assert len(list_changes(cluster, "east-2", REPOSITORY)) == 4

        set_offset(0 if IS_CONTROL else 7200)
        time.sleep(5)
        set_offset(0)
        change_counts = [len(list_changes(cluster, "east-2", REPOSITORY)) for _ in range(LISTING_COUNT)]
        cluster.kill_nodes(["west-2", "far-1"])
        time.sleep(3)
        history_status, history = cluster.call_api("east-2", "GET", f"repos/{REPOSITORY}/history/{MAIN}")
        read_status = cluster.call_api("east-2", "GET", f"repos/{REPOSITORY}/commits/{oid_b}")[0]
    wrong_count, later_count = LISTING_COUNT - change_counts.count(4), len(history.get("changes", []))
    return wrong_count == 0 and (history_status == 503 or later_count == 4) and read_status in (200, 503), (
        f"with five nodes up, {wrong_count} of {LISTING_COUNT} listings lack changes; with two down, history status="
        f"{history_status} with {later_count} of 4 changes, and the read of B has status={read_status}"
    )


run_test(test_automatic_collection, *SMALL_CLUSTER, "--set", "retention=1h")
