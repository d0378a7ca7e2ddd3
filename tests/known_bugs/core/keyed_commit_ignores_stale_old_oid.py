"""A new commit request whose old_oid does not match must be rejected, also if it reuses an idempotency key.

Trigger: no fault. A keyed request creates a branch with one commit on parent_oid. The branch is then deleted. A second
request has the same key and changes, but expects the branch at parent_oid. With --control, it has another key.
Expected: 409 stale_ref, because the branch does not exist.
Actual: 200 with the first commit. The branch still does not exist, so the client takes unsaved work for saved.
"""

from core_support import IS_CONTROL, THREAD_OPTIONS, update_refs
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
REF_NAME = "refs/heads/agents/42/work"


def test_other_old_oid(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    parent_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    request = {
        "ref": REF_NAME,
        "old_oid": None,
        "parent_oid": parent_oid,
        "message": "Fix the parser",
        "author": {"name": "A", "email": "a@example.com"},
        "changes": [{"path": "file", "content": "1"}],
        "idempotency_key": "task-1",
    }
    status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request)
    assert status == 201, f"first commit: status={status}, body={body}"
    update_refs(cluster, "east-1", REPOSITORY, [(REF_NAME, body["oid"], None)])
    request |= {"old_oid": parent_oid, "idempotency_key": "task-2" if IS_CONTROL else "task-1"}
    status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request)
    ref_status = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/{REF_NAME}")[0]
    return status == 409, f"request with a stale old_oid: status={status}, body={body}; status of the ref={ref_status}"


run_test(test_other_old_oid, *THREAD_OPTIONS)
