"""A collection with a retention of one hour keeps the values that a ref lost seconds ago, and one wrong
clock does not change the answers of the other nodes.

Trigger: main is reset, and then far-1, whose clock is two hours ahead for this one request, gets what
`repo gc --retention 1h` sends. Needs libfaketime.
Control: the clock of far-1 stays right.

Expected: the history has its three changes, and the overwritten commit can be read. Later changes have their real time.
Actual: far-1 commits a horizon that is one hour in the future. All five replicas drop the history and erase the commit.
Later changes are dated at the horizon, so a later erasure with a short retention succeeds without removing them.
"""

import time

from api_leads_support import IS_CONTROL, SMALL_CLUSTER, call_expecting, control_clock, list_changes, update_main
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_collection(cluster: Cluster) -> Verdict:
    def read_statuses(oid: str) -> list[int]:
        return [cluster.call_api(node, "GET", f"repos/{REPOSITORY}/commits/{oid}")[0] for node in NODES]

    with control_clock(cluster, "far-1") as set_offset:
        cluster.create_repository(REPOSITORY)
        first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        overwritten_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")
        update_main(cluster, REPOSITORY, overwritten_oid, first_oid)
        assert [len(list_changes(cluster, node, REPOSITORY)) for node in NODES] == [3] * len(NODES)

        set_offset(0 if IS_CONTROL else 7200)
        status = cluster.call_api("far-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 3600, "erase": True})[0]
        set_offset(0)
        change_counts = [len(list_changes(cluster, node, REPOSITORY)) for node in NODES]
        commit_statuses = read_statuses(overwritten_oid)

        secret_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "secret", "3")
        update_main(cluster, REPOSITORY, secret_oid, first_oid)
        time_error = list_changes(cluster, "east-1", REPOSITORY)[0]["unix_milliseconds"] / 1000 - time.time()
        time.sleep(4)
        call_expecting(cluster, 200, "east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 1, "erase": True})
        secret_statuses = read_statuses(secret_oid)
    is_passed = set(change_counts) == {3} and set(commit_statuses) == {200} and set(secret_statuses) == {404}
    return is_passed and abs(time_error) < 60, (
        f"gc status={status}; history lengths by node={change_counts}, expected 3; reads of the overwritten commit="
        f"{commit_statuses}, expected 200; the time of a later change is off by {time_error:.0f} s; reads of its commit "
        f"after an erasure with retention_seconds=1, 4 s later={secret_statuses}, expected 404"
    )


run_test(test_collection, *SMALL_CLUSTER)
