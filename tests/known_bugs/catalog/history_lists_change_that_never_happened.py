"""The history lists only acknowledged writes, and a collection with a shorter retention drops the older
values on all replicas.

Trigger: far-1 is down while main moves from a secret commit S to A and then to B. It returns 15 s later, and an
operator erases all values older than 10 s (`repo gc --retention 10s`).
Control: far-1 stays up.

Expected: the history is empty, and S is unknown on every node.
Actual: the erasure succeeds, but the history lists the change S -> B, which never happened, and every node serves S.
"""

import time

from catalog_support import IS_CONTROL, MAIN, call_expecting, list_changes, update_ref
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_history(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    clean_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    secret_oid = cluster.commit_file("east-1", REPOSITORY, clean_oid, "secret", "password")
    assert cluster.read_main("far-1", REPOSITORY) == (200, secret_oid)
    time.sleep(1)
    stopped_nodes = [] if IS_CONTROL else ["far-1"]
    cluster.kill_nodes(stopped_nodes)
    update_ref(cluster, REPOSITORY, MAIN, secret_oid, clean_oid)
    last_oid = cluster.commit_file("east-1", REPOSITORY, clean_oid, "file", "2")
    time.sleep(15)
    cluster.start_nodes(stopped_nodes)
    assert cluster.wait_until_ready(NODES) and wait_until(lambda: cluster.is_converged(REPOSITORY), 20)
    time.sleep(1)
    call_expecting(cluster, 200, "east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 10, "erase": True})

    labels = {secret_oid: "S", clean_oid: "A", last_oid: "B", None: "absent"}
    changes = {node: list_changes(cluster, node, REPOSITORY) for node in NODES}
    listed = {node: [f"{labels[old]}->{labels[new]}" for old, new in pairs] for node, pairs in changes.items() if pairs}
    path = f"/api/v1/repos/{REPOSITORY}/files/secret?revision={secret_oid}"
    statuses = [cluster.send_request(node, "GET", path)[0] for node in NODES]
    return not listed and 200 not in statuses, f"changes after the erasure={listed}; reads of the secret by node={statuses}"


run_test(test_history)
