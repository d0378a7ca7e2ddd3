"""Only refs beyond `max_refs_size` are rejected. The error says "delete some before creating more".

Trigger: with max_refs_size=8MiB, a repository gets branches until creations are rejected. Every 20th branch, which is
about 4,400 branches, is then deleted.
Expected: a branch can be created again, at the latest after the background purge of the deleted refs.
Actual: deleted refs count until their purge, and a purge starts only once they exceed 1/16 of the live refs. Nothing
else starts one, so creations stay rejected. With the default limit, 118,000 deletions are needed.
Control: every 10th branch is deleted.
"""

import time

from stress_support import IS_CONTROL
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
DELETION_STEP = 10 if IS_CONTROL else 20


def update_branches(cluster: Cluster, indexes: range, old_oid: str | None, new_oid: str | None) -> tuple[int, dict]:
    updates = [{"name": f"refs/heads/agents/{index:06}/work", "old_oid": old_oid, "new_oid": new_oid} for index in indexes]
    while (result := cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": updates}))[0] == 503:
        time.sleep(0.2)
    return result


def test_deletion_at_limit(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid, branch_count = cluster.commit_file("east-1", REPOSITORY, None, "file", "1"), 0
    for batch_length in [4096, 256, 16, 1]:
        while update_branches(cluster, range(branch_count, branch_count + batch_length), None, oid)[0] == 200:
            branch_count += batch_length
    deleted_indexes = range(0, branch_count, DELETION_STEP)
    assert update_branches(cluster, deleted_indexes, oid, None)[0] == 200, "cannot delete the branches"
    start_time = time.monotonic()
    while True:
        status, body = update_branches(cluster, range(branch_count, branch_count + 1), None, oid)
        if status == 200 or time.monotonic() - start_time > 60:
            break
        time.sleep(1)
    message = (
        f"{time.monotonic() - start_time:.0f} s after deleting {len(deleted_indexes)} of {branch_count} branches, "
        f"a creation has status={status}, body={body}"
    )
    return status == 200, message


run_test(test_deletion_at_limit, "--set", "limits.max_refs_size=8MiB")
