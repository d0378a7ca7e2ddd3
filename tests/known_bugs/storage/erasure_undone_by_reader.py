"""A successful erasure must leave no copy of a removed object, also if a client is still asking for it by oid.

Trigger: default settings, no fault. A secret is pushed and then removed by a forced push. While the erasure runs, one
client polls `GET .../commits/OID` for the discarded commit through random nodes. The control has no such client.
Expected: the erasure fails, or afterwards no node has the secret and the file read answers 404.
Actual: the erasure succeeds, but a replica that has removed the commit copies it again from one that has not yet. The
secret is afterwards in the data files of the nodes, and is served with status 200.
"""

import os
import random
import threading
import time

from storage_support import IS_CONTROL, WorkTree, find_marker_on_all_nodes
from support import NODES, Cluster, Verdict, run_test, wait_until

ATTEMPT_COUNT = 12
POLL_INTERVAL_SECONDS = 0.02


def poll_commit(cluster: Cluster, repository: str, oid: str, stop_event: threading.Event) -> None:
    while not IS_CONTROL and not stop_event.wait(POLL_INTERVAL_SECONDS):
        cluster.send_request(random.choice(NODES), "GET", f"/api/v1/repos/{repository}/commits/{oid}")


def test_erasure(cluster: Cluster) -> Verdict:
    failures, statuses = [], []
    for attempt_index in range(ATTEMPT_COUNT):
        repository, secret = f"acme/app-{attempt_index}", os.urandom(200)
        cluster.create_repository(repository)
        work_tree = WorkTree(cluster, repository)
        commits = [{f"{index % 30}/file": os.urandom(50)} for index in range(900)]
        clean_oid = work_tree.import_commits("main", None, commits)
        leaked_oid = work_tree.import_commits("main", clean_oid, [{"secret.key": secret}])
        work_tree.push_refs("main")
        work_tree.push_refs(f"+{clean_oid}:refs/heads/main")
        assert wait_until(lambda: cluster.is_converged(repository), 10), "the replicas differ after 10 s"
        assert find_marker_on_all_nodes(cluster, secret[50:82]), "the search does not find the stored secret"

        stop_event = threading.Event()
        reader = threading.Thread(target=poll_commit, args=(cluster, repository, leaked_oid, stop_event))
        reader.start()
        time.sleep(0.2)
        request = {"retention_seconds": 0, "erase": True}
        status = cluster.call_api("east-1", "POST", f"repos/{repository}/gc", request)[0]
        stop_event.set()
        reader.join()
        statuses.append(status)
        time.sleep(0.3)
        files = find_marker_on_all_nodes(cluster, secret[50:82])
        path = f"/api/v1/repos/{repository}/files/secret.key?revision={leaked_oid}"
        serving_nodes = [node for node in NODES if cluster.send_request(node, "GET", path) == (200, secret)]
        if status == 200 and (files or serving_nodes):
            failures.append(f"files with the secret={files}, nodes that serve it={serving_nodes}")
    message = f"{len(failures)} of {statuses.count(200)} successful erasures left the secret (statuses={statuses})"
    return not failures, message + (f"; first: {failures[0]}" if failures else "")


run_test(test_erasure)
