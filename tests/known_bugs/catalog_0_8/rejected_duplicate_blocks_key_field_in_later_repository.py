"""The duplicate of a rejected commit with both keys makes a later repository reject a new header with the same field.

Trigger: a commit with `Idempotency-Key` and `idempotency_key` gets 404, and is repeated after the creation of the repository.
The program then tries again with a new header and the same field.
Expected: 201, because a field's earlier outcome does not bind a later repository.
Actual: 422 `invalid_request`, because the duplicate has stored a mark for the field in the new repository.
Control: the rejected commit is not repeated.
"""

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, call_expecting, call_with_key
from support import Cluster, Verdict, run_test

COMMIT = {
    "ref": MAIN,
    "old_oid": None,
    "message": "Add a file",
    "author": {"name": "A", "email": "a@example.com"},
    "changes": [{"path": "file", "content": "text"}],
    "idempotency_key": "field",
}


def test_new_header(cluster: Cluster) -> Verdict:
    def send_commit(key: str) -> int:
        return call_with_key(cluster, "west-1", "POST", f"repos/{REPOSITORY}/commits", COMMIT, key)[0]

    call_expecting(cluster, 404, "GET", f"repos/{REPOSITORY}", node="west-1")
    assert (status := send_commit("first")) == 404, f"first attempt: status={status}"
    call_expecting(cluster, 201, "PUT", f"repos/{REPOSITORY}")
    if not IS_CONTROL:
        assert (status := send_commit("first")) == 422, f"duplicate: status={status}"
    status = send_commit("second")
    return status == 201, f"the commit with a new header has status={status}, expected 201"


run_test(test_new_header, *CLUSTER_OPTIONS)
