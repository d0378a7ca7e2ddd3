"""`gc` with retention 0 removes unreachable objects, and an erasure removes a leaked secret.

Trigger: with max_refs_size=8MiB, a repository gets branches until creations are rejected. The operator then calls
`POST /gc` with retention 0 and `erase`, and disconnects after 30 s.
Expected: the collection finishes, or fails with an error.
Actual: the register `history-horizon` does not fit into the limit. The collection takes that rejection for a lost race,
and repeats the write without a pause or an end. It never answers, and the loop outlives the connection.
Control: the repository has 84,000 branches, which is 5% below the limit.
"""

import time

from stress_support import IS_CONTROL, read_cpu_seconds
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
CONTROL_BRANCH_COUNT = 84_000


def create_branches(cluster: Cluster, indexes: range, oid: str) -> int:
    updates = [{"name": f"refs/heads/agents/{index:06}/work", "old_oid": None, "new_oid": oid} for index in indexes]
    while (status := cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": updates})[0]) == 503:
        time.sleep(0.2)
    return status


def measure_busy_cores(cluster: Cluster) -> float:
    start_seconds = sum(map(read_cpu_seconds, cluster.get_pids().values()))
    time.sleep(5)
    return (sum(map(read_cpu_seconds, cluster.get_pids().values())) - start_seconds) / 5


def test_collection_at_limit(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid, branch_count = cluster.commit_file("east-1", REPOSITORY, None, "file", "1"), 0
    for batch_length in [4000, 256, 16, 1]:
        while not (IS_CONTROL and branch_count >= CONTROL_BRANCH_COUNT):
            if create_branches(cluster, range(branch_count, branch_count + batch_length), oid) != 200:
                break
            branch_count += batch_length
    time.sleep(5)
    initial_core_count = measure_busy_cores(cluster)
    body = b'{"retention_seconds": 0, "erase": true}'
    status, content = cluster.send_request("east-1", "POST", f"/api/v1/repos/{REPOSITORY}/gc", body, timeout_seconds=30)
    time.sleep(5)
    message = (
        f"branches={branch_count}, gc status={status} (0 is no answer), response={content[:100]!r}, busy cores of the "
        f"idle cluster={initial_core_count:.2f} before and {measure_busy_cores(cluster):.2f} after the client has gone"
    )
    return status == 200, message


run_test(test_collection_at_limit, "--set", "limits.max_refs_size=8MiB")
