"""B1283: a commit with both keys from cluster version 7 executes again in a later repository at cluster version 8.

Trigger: at cluster version 7, a commit with `Idempotency-Key` and `idempotency_key` gets 201. After `cluster upgrade`, another keyed
commit records the repository as the owner of its name. The repository is deleted and created again, and the first commit is repeated.
Expected: 200 with the first oid, and no effect.
Actual: 201.
Control: the commit has only the header.
"""

from catalog_support import (
    CLUSTER_OPTIONS,
    IS_CONTROL,
    MAIN,
    REPOSITORY,
    call_expecting,
    call_with_key,
    get_released_binary,
    list_refs,
    run_command,
)
from support import NODES, Cluster, Verdict, run_test

COMMIT = {
    "old_oid": None,
    "message": "Add a file",
    "author": {"name": "A", "email": "a@example.com"},
    "changes": [{"path": "file", "content": "text"}],
    **({} if IS_CONTROL else {"idempotency_key": "field"}),
}


def test_duplicate(cluster: Cluster) -> Verdict:
    def send_commit(ref_name: str, key: str) -> int:
        return call_with_key(cluster, "west-1", "POST", f"repos/{REPOSITORY}/commits", {**COMMIT, "ref": ref_name}, key)[0]

    call_expecting(cluster, 201, "PUT", f"repos/{REPOSITORY}")
    for node in NODES:
        cluster.run_dev("kill", node)
        cluster.run_dev("start", node, "--binary", cluster.binary)
        assert cluster.wait_until_ready(NODES, 60), f"the nodes are not ready 60 s after the start of {node}"
    assert (status := send_commit(MAIN, "first")) == 201, f"first attempt: status={status}"
    run_command(cluster, "cluster", "upgrade")
    assert (status := send_commit("refs/heads/other", "other")) == 201, f"other commit: status={status}"
    call_expecting(cluster, 204, "DELETE", f"repos/{REPOSITORY}")
    call_expecting(cluster, 201, "PUT", f"repos/{REPOSITORY}")
    status, refs = send_commit(MAIN, "first"), list(list_refs(cluster))
    return status == 200 and not refs, f"the duplicate has status={status} and refs={refs}, expected 200 and no refs"


run_test(test_duplicate, *CLUSTER_OPTIONS, "--binary", get_released_binary())
