"""A collection with a shorter retention drops the older entries on all replicas.

Trigger: main is reset. One second later far-1, whose clock is 30 s behind for this one request, gets
`POST /REPO/gc {"retention_seconds": 0}`. Needs libfaketime.
Control: the clock of far-1 stays right.

Expected: after the status 200, no node lists an earlier change.
Actual: the horizon precedes the changes, so all five nodes keep listing them.
"""

import time

from api_leads_support import IS_CONTROL, SMALL_CLUSTER, control_clock, list_changes, update_main
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_collection(cluster: Cluster) -> Verdict:
    with control_clock(cluster, "far-1") as set_offset:
        cluster.create_repository(REPOSITORY)
        first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        update_main(cluster, REPOSITORY, cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2"), first_oid)
        time.sleep(1)
        set_offset(0 if IS_CONTROL else -30)
        status = cluster.call_api("far-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})[0]
        set_offset(0)
        time.sleep(1)
        change_counts = [len(list_changes(cluster, node, REPOSITORY)) for node in NODES]
    return status != 200 or set(change_counts) == {0}, f"gc status={status}; history lengths by node={change_counts}, expected 0"


run_test(test_collection, *SMALL_CLUSTER)
