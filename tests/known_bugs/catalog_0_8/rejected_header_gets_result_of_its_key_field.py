"""The duplicate of a rejected commit with both keys gets 200 once another request with its field has committed.

Trigger: a commit with `Idempotency-Key` and `idempotency_key` gets 404. After the creation of the repository, an equal commit
with a new header gets 201. Then the first one is repeated.
Expected: a rejection, which is final for the first header.
Actual: 200 with the result of the second request. The duplicate has no effect.
Control: neither commit has the field.
"""

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, call_expecting, call_with_key
from support import Cluster, Verdict, run_test

COMMIT = {
    "ref": MAIN,
    "old_oid": None,
    "message": "Add a file",
    "author": {"name": "A", "email": "a@example.com"},
    "changes": [{"path": "file", "content": "text"}],
    **({} if IS_CONTROL else {"idempotency_key": "field"}),
}


def test_rejected_header(cluster: Cluster) -> Verdict:
    def send_commit(key: str) -> int:
        return call_with_key(cluster, "west-1", "POST", f"repos/{REPOSITORY}/commits", COMMIT, key)[0]

    call_expecting(cluster, 404, "GET", f"repos/{REPOSITORY}", node="west-1")
    assert (status := send_commit("first")) == 404, f"first attempt: status={status}"
    call_expecting(cluster, 201, "PUT", f"repos/{REPOSITORY}")
    assert (status := send_commit("second")) == 201, f"new header: status={status}"
    status = send_commit("first")
    return status in (404, 422), f"the duplicate of the rejected commit has status={status}, expected 404 or 422"


run_test(test_rejected_header, *CLUSTER_OPTIONS)
