"""A request reaches only the repository that has the name, a 4xx request has no effect, and an
undeletion restores the history.

Trigger: through east-1, a repository is deleted (case 1), or renamed and replaced by a new one (case 2). Right after
the acknowledgement, far-1 gets `POST /REPO/gc {"retention_seconds": 0}` for the old name. No fault is injected. A
partition of far-1 widens the time window to its whole duration.
Control: the collection is requested one second later.

Expected: the deleted or renamed repository keeps its ref history and its overwritten commit.
Actual: its history is dropped on all five replicas, even if the answer is 404, and the commit is then collected.
"""

import time

from catalog_support import IS_CONTROL, MAIN, KeepAliveClient, call_expecting, list_changes, update_ref
from support import NODES, Cluster, Verdict, run_test, wait_until

ATTEMPT_COUNT = 5


def run_attempt(cluster: Cluster, name: str, is_deletion: bool) -> str | None:
    cluster.create_repository(name)
    first_oid = cluster.commit_file("east-1", name, None, "file", "1")
    overwritten_oid = cluster.commit_file("east-1", name, first_oid, "file", "2")
    update_ref(cluster, name, MAIN, overwritten_oid, first_oid)
    assert len(list_changes(cluster, "east-1", name)) == 3
    near_client, far_client = KeepAliveClient(cluster, "east-1"), KeepAliveClient(cluster, "far-1")
    assert near_client.call_api("GET", f"repos/{name}")[0] == far_client.call_api("GET", f"repos/{name}")[0] == 200

    final_name = name if is_deletion else f"{name}-archive"
    if is_deletion:
        assert near_client.call_api("DELETE", f"repos/{name}")[0] == 204
    else:
        assert near_client.call_api("POST", f"repos/{name}/rename", {"name": final_name})[0] == 200
        assert near_client.call_api("PUT", f"repos/{name}")[0] == 201
    time.sleep(1 if IS_CONTROL else 0)
    status = far_client.call_api("POST", f"repos/{name}/gc", {"retention_seconds": 0})[0]
    if is_deletion:
        call_expecting(cluster, 200, "east-1", "POST", f"repos/{name}/undelete")
    assert wait_until(lambda: cluster.is_converged(final_name), 30)

    change_counts = [len(list_changes(cluster, node, final_name)) for node in NODES]
    if change_counts == [3] * len(NODES):
        return None
    # A read before the background collections of all replicas would copy the commit back.
    time.sleep(20)
    read_status = cluster.call_api("east-1", "GET", f"repos/{final_name}/commits/{overwritten_oid}")[0]
    return (
        f"gc of {name}: status={status}; history lengths of {final_name} by node={change_counts}, expected 3; "
        f"read of its overwritten commit: status={read_status}"
    )


def test_collection(cluster: Cluster) -> Verdict:
    failures = []
    for label, is_deletion in [("deleted", True), ("renamed", False)]:
        attempts = (run_attempt(cluster, f"acme/{label}-{index}", is_deletion) for index in range(ATTEMPT_COUNT))
        if failure := next(filter(None, attempts), None):
            failures.append(failure)
    return not failures, " | ".join(failures) or f"the history was kept in {2 * ATTEMPT_COUNT} attempts"


run_test(test_collection)
