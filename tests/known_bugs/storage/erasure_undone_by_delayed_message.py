"""A peer message that is delayed past an erasure must not store the erased objects again.

Trigger: default settings. The link between two nodes stalls for less than a second. Meanwhile a secret is committed through
one of them, reset, and erased through a third node that reaches all five. The control ends the stall before the erasure.
Expected: the erasure fails, or afterwards no node has the secret and the file read answers 404.
Actual: the erasure succeeds. The delayed Accept then arrives, and its receiver stores the attached pack although the
transaction is long obsolete. Every node serves the secret again by oid.
"""

import os
import time

from storage_support import IS_CONTROL, WorkTree, find_marker_on_all_nodes
from support import NODES, Cluster, Verdict, run_test, wait_until

ATTEMPT_COUNT = 4


def test_erasure(cluster: Cluster) -> Verdict:
    failures, statuses = [], []
    for attempt_index in range(ATTEMPT_COUNT):
        repository, secret = f"acme/app-{attempt_index}", os.urandom(200)
        cluster.create_repository(repository)
        work_tree = WorkTree(cluster, repository)
        clean_oid = work_tree.commit_files({"README": b"text\n"})
        work_tree.push_refs("main")
        leaked_oid = work_tree.commit_files({"secret.key": secret})
        assert wait_until(lambda: cluster.is_converged(repository), 10), "the replicas differ after 10 s"

        cluster.run_dev("partition", "east-1", "--except", "east-2,west-1,west-2")
        start_time = time.monotonic()
        work_tree.push_refs("main", node="east-1")
        work_tree.push_refs(f"+{clean_oid}:refs/heads/main", node="west-1")
        if IS_CONTROL:
            cluster.run_dev("heal")
            time.sleep(1)
        status = cluster.call_api("west-1", "POST", f"repos/{repository}/gc", {"retention_seconds": 0, "erase": True})[0]
        stall_seconds = time.monotonic() - start_time
        cluster.run_dev("heal")
        statuses.append(status)
        time.sleep(3)
        files = find_marker_on_all_nodes(cluster, secret[50:82])
        path = f"/api/v1/repos/{repository}/files/secret.key?revision={leaked_oid}"
        serving_nodes = [node for node in NODES if cluster.send_request(node, "GET", path) == (200, secret)]
        if status == 200 and (files or serving_nodes):
            failures.append(f"stall={stall_seconds:.1f} s, files={files}, nodes that serve the secret={serving_nodes}")
    message = f"{len(failures)} of {statuses.count(200)} successful erasures left the secret (statuses={statuses})"
    return not failures, message + (f"; first: {failures[0]}" if failures else "")


run_test(test_erasure)
