"""The duplicate of a committed keyed write commits again in a later repository of the name, if the first one is purged.

Trigger: a commit with an `Idempotency-Key` and an admin token gets 201. The repository is purged and created again, and the
client repeats the request. Expected: at most one of the requests takes effect (P135).
Actual: it gets 201, because the purge has deleted the receipt. This is the remainder of B454. Control: a deletion without a purge.
"""

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, call_expecting, call_with_key
from support import Cluster, Verdict, run_test


def test_duplicate(cluster: Cluster) -> Verdict:
    body = {"ref": MAIN, "old_oid": None, "message": "1", "author": {"name": "A", "email": "a@example.com"}, "changes": []}
    request = ("POST", f"repos/{REPOSITORY}/commits", body, "key")
    cluster.create_repository(REPOSITORY)
    assert call_with_key(cluster, "east-1", *request)[0] == 201, "the first attempt has not committed"
    call_expecting(cluster, 204, "DELETE", f"repos/{REPOSITORY}" + ("" if IS_CONTROL else "?purge=true"))
    cluster.create_repository(REPOSITORY)
    status = call_with_key(cluster, "east-1", *request)[0]
    return status != 201, f"{status=} for the duplicate"


run_test(test_duplicate, *CLUSTER_OPTIONS)
