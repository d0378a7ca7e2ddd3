"""A duplicate of a keyed commit commits again after 32 further keyed commits to its ref.

Trigger: with retention 0, a keyed request creates a branch, 32 keyed commits follow, the branch is deleted, and the request is repeated.
Expected: 200 with the first oid, and the branch stays deleted.
Actual: 201 with another oid, seconds after the first, and the deleted branch exists again.
With --control 31 keyed commits follow.
"""

import time

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_commit_request, create_commit, list_refs, update_refs
from support import Cluster, Verdict, run_test

BRANCH = "refs/heads/agents/1/work"


def test_late_duplicate(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    start_time = time.monotonic()
    first_oid = oid = create_commit(cluster, "east-1", BRANCH, None, "first", idempotency_key="task-0")
    for index in range(1, 32 if IS_CONTROL else 33):
        oid = create_commit(cluster, "east-1", BRANCH, oid, str(index), idempotency_key=f"task-{index}")
    update_refs(cluster, "east-1", [(BRANCH, oid, None)])
    time.sleep(1)
    request = build_commit_request(BRANCH, None, "first", idempotency_key="task-0")
    status, body = cluster.call_api("west-1", "POST", f"repos/{REPOSITORY}/commits", request)
    has_branch = BRANCH in list_refs(cluster)
    return status != 201 and not has_branch, (
        f"duplicate after {time.monotonic() - start_time:.1f} s: status={status}, "
        f"same oid={body.get('oid') == first_oid}, the deleted branch exists={has_branch}"
    )


run_test(test_late_duplicate, *THREAD_OPTIONS, "--set", "retention=0s")
