"""A keyed commit that got 409 takes effect in a later repository of the name.

Trigger: the first attempt waits in a paused node until the client's timeout. Its repetition on another node gets 409, because
the branch exists. The repository is then deleted and created again, and the node resumes.
Expected: a rejected write never happens (P27), so the later repository stays empty.
Actual: the first attempt commits there, because the mark of the rejection belongs to the deleted repository.
Control: the branch is deleted instead of the repository.
"""

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, call_expecting, call_with_key, list_refs, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

BRANCH = "refs/heads/release"


def test_rejection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "base")
    update_refs(cluster, [(BRANCH, None, oid)])
    body = {"ref": BRANCH, "old_oid": None, "message": "1", "author": {"name": "A", "email": "a@example.com"}, "changes": []}
    request = ("POST", f"repos/{REPOSITORY}/commits", body, "key")
    cluster.run_dev("pause", "west-1")
    assert call_with_key(cluster, "west-1", *request, timeout_seconds=3)[0] == 0, "the paused node has answered"
    status, response = call_with_key(cluster, "east-1", *request)
    assert status == 409, f"the repetition has {status=}, {response=}"
    if IS_CONTROL:
        update_refs(cluster, [(BRANCH, oid, None)])
    else:
        call_expecting(cluster, 204, "DELETE", f"repos/{REPOSITORY}")
        cluster.create_repository(REPOSITORY)
    cluster.run_dev("resume", "west-1")
    assert cluster.wait_until_ready(NODES), "a node is not ready"
    has_committed = wait_until(lambda: BRANCH in list_refs(cluster), 5)
    return not has_committed, f"the repetition has {status=}; after the first attempt has resumed, {has_committed=}"


run_test(test_rejection, *CLUSTER_OPTIONS)
