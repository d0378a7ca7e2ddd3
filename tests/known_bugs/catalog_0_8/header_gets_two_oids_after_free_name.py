"""B1284: two attempts of a commit with both keys get 200 with different oids.

Trigger: a commit with `Idempotency-Key` and `idempotency_key` succeeds, and its repository is deleted. An equal commit with a
second header gets 200 while the name is free. The next repository executes a third header. Then the second one is repeated.
Expected: the oid of its first attempt, or the rejection of B1202.
Actual: 200 with the oid of the third request. The duplicate has no effect.
Control: the first attempt of the second header precedes the deletion.
"""

import time
from typing import Any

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


def test_duplicate(cluster: Cluster) -> Verdict:
    def send_commit(key: str) -> tuple[int, Any]:
        status, body = call_with_key(cluster, "west-1", "POST", f"repos/{REPOSITORY}/commits", COMMIT, key)
        return status, body.get("oid")

    call_expecting(cluster, 201, "PUT", f"repos/{REPOSITORY}")
    assert (result := send_commit("first"))[0] == 201, f"first header: result={result}"
    if IS_CONTROL:
        send_commit("second")
    call_expecting(cluster, 204, "DELETE", f"repos/{REPOSITORY}")
    expected = send_commit("second")
    call_expecting(cluster, 201, "PUT", f"repos/{REPOSITORY}")
    # The commit time has a resolution of one second.
    time.sleep(1.5)
    assert (result := send_commit("third"))[0] == 201, f"third header: result={result}"
    result = send_commit("second")
    return result == expected or result[0] == 422, f"the duplicate has result={result}, expected {expected}"


run_test(test_duplicate, *CLUSTER_OPTIONS)
