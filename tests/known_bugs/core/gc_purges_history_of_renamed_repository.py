"""A collection of one name must not purge the history of a repository that no longer has that name.

Trigger: no fault. acme/app, whose main was overwritten by force, is renamed to acme/archive through east-1. After the
acknowledgement, POST /repos/acme/app/gc with {"retention_seconds": 0} goes to far-1, which has not yet received the
rename. With --control, that request is sent 2 s later.
Expected: 404, and acme/archive keeps its history and the overwritten commit.
Actual: 404, but the history of acme/archive is purged on all replicas, and their next collections delete the commit.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, Connection, create_root_commit, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

# The request must reach far-1 within half of the far round trip, which a busy machine may miss.
ATTEMPT_COUNT = 5


def run_attempt(cluster: Cluster, old_name: str, new_name: str) -> Verdict:
    cluster.create_repository(old_name)
    lost_oid = create_root_commit(cluster, "east-1", old_name, "refs/heads/main", "valuable")
    other_oid = create_root_commit(cluster, "east-1", old_name, "refs/heads/other", "other")
    update_refs(cluster, "east-1", old_name, [("refs/heads/main", lost_oid, other_oid)])
    assert wait_until(lambda: cluster.is_converged(old_name), 10)
    near_connection, far_connection = Connection(cluster, "east-1"), Connection(cluster, "far-1")
    assert far_connection.call_api("GET", f"repos/{old_name}")[0] == 200

    assert near_connection.call_api("POST", f"repos/{old_name}/rename", {"name": new_name})[0] == 200
    time.sleep(2 if IS_CONTROL else 0)
    gc_status = far_connection.call_api("POST", f"repos/{old_name}/gc", {"retention_seconds": 0})[0]
    assert gc_status == 404, f"gc of the old name: status={gc_status}"

    assert wait_until(lambda: cluster.is_converged(new_name), 10)
    for node in NODES:
        # This collection has the configured retention of 14 days, like a background one.
        assert cluster.call_api(node, "POST", f"repos/{new_name}/gc")[0] == 200
    changes = cluster.call_api("east-1", "GET", f"repos/{new_name}/history/refs/heads/main")[1]["changes"]
    commit_status = cluster.call_api("east-1", "GET", f"repos/{new_name}/commits/{lost_oid}")[0]
    message = (
        f"gc of {old_name}: status={gc_status}; {new_name} lists {len(changes)} of 2 changes, and a read of its "
        f"overwritten commit has status={commit_status}"
    )
    return len(changes) == 2 and commit_status == 200, message


def test_collection_after_rename(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    for index in range(ATTEMPT_COUNT):
        is_correct, message = run_attempt(cluster, f"acme/app-{index}", f"acme/archive-{index}")
        if not is_correct:
            break
    return is_correct, message


run_test(test_collection_after_rename, *THREAD_OPTIONS)
