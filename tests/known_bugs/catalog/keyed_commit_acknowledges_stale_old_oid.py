"""An update whose old value does not match is rejected, and a reused key with other fields is a new request.

Trigger: an agent commits with an idempotency key and `parent_oid`. The branch is reset, and the agent applies its
change again with the same key and the new `old_oid`. Another writer has moved the branch meanwhile.
Control: the second request has another key.

Expected: 409 `stale_ref`, because the request is no duplicate and `old_oid` does not match.
Actual: 200 with the first commit, which the branch does not contain. The agent takes its write for acknowledged.
"""

from catalog_support import IS_CONTROL, MAIN, build_commit_request, call_expecting, update_ref
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_reused_key(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    path = f"repos/{REPOSITORY}/commits"
    root_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    base_oid = cluster.commit_file("east-1", REPOSITORY, root_oid, "file", "2")
    request = build_commit_request(MAIN, base_oid, "fix", "content", parent_oid=base_oid, idempotency_key="task-1")
    first_oid = call_expecting(cluster, 201, "east-1", "POST", path, request)["oid"]
    update_ref(cluster, REPOSITORY, MAIN, first_oid, root_oid)
    other_oid = cluster.commit_file("east-1", REPOSITORY, root_oid, "other", "content")

    request.update(old_oid=root_oid, idempotency_key="task-2" if IS_CONTROL else "task-1")
    status, body = cluster.call_api("east-1", "POST", path, request)
    assert cluster.read_main("east-1", REPOSITORY) == (200, other_oid)
    return status == 409, f"commit with old_oid={root_oid[:8]} while main={other_oid[:8]}: status={status}, body={body}"


run_test(test_reused_key)
