"""The duplicate of a keyed commit from before the upgrade to 0.4.0 does not get its result, if its receipt was evicted.

Trigger: release 0.1.0 creates a branch with a keyed commit, adds 32 further keyed commits, and deletes the branch. After the
upgrade, the client repeats the first request.
Expected: 200 with the oid of the first commit.
Actual: 504, without an effect.
With --control there are 31 further commits, so the receipt is not evicted.
"""

from cluster_support import (
    IS_CONTROL,
    REPOSITORY,
    THREAD_OPTIONS,
    build_commit_request,
    call_until_answered,
    create_commit,
    start_old_release,
    update_refs,
    upgrade_cluster,
)
from support import Cluster, Verdict, run_test

BRANCH = "refs/heads/work"


def test_duplicate(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    first_oid = oid = create_commit(cluster, "east-1", BRANCH, None, "first", idempotency_key="first")
    for index in range(31 if IS_CONTROL else 32):
        oid = create_commit(cluster, "east-1", BRANCH, oid, str(index), idempotency_key=str(index))
    update_refs(cluster, "east-1", [(BRANCH, oid, None)])
    upgrade_cluster(cluster)
    request = build_commit_request(BRANCH, None, "first", idempotency_key="first")
    status, body = call_until_answered(cluster, "east-1", "POST", f"repos/{REPOSITORY}/commits", request)
    return (status, body.get("oid")) == (200, first_oid), f"status={status} for a duplicate"


run_test(test_duplicate, *THREAD_OPTIONS)
