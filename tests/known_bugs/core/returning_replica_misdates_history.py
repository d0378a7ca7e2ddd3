"""`repo gc --retention T` must remove the values that a ref lost more than T ago, and history must list only real changes.

Trigger: east-2 is down while main is forced from A, which has a secret, to B and then to C. It returns 15 s later.
With all five replicas voting and equal, an erasing collection with retention_seconds=10 succeeds.
With --control, east-2 stays up.
Expected: no node serves A, and the history of main is empty.
Actual: east-2 dates the loss of A at its own return. It keeps A, every node serves the secret again, and the history
lists a change from A to C, which no client made. Without a collection by an operator, the same false change is listed
once the other replicas' entries have expired, for as long as east-2 was down.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, create_root_commit, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
DOWNTIME_SECONDS = 15
RETENTION_SECONDS = 10


def test_returning_replica(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    oids = {
        "A": create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", "secret"),
        "B": create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/b", "b"),
        "C": create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/c", "c"),
    }
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10)
    time.sleep(1)
    stopped_nodes = [] if IS_CONTROL else ["east-2"]
    cluster.kill_nodes(stopped_nodes)
    for old_label, new_label in ["AB", "BC"]:
        update_refs(cluster, "east-1", REPOSITORY, [("refs/heads/main", oids[old_label], oids[new_label])])
    time.sleep(DOWNTIME_SECONDS)
    cluster.start_nodes(stopped_nodes)
    assert cluster.wait_until_ready(NODES) and wait_until(lambda: cluster.is_converged(REPOSITORY), 10)
    request = {"retention_seconds": RETENTION_SECONDS, "erase": True}
    status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", request)
    assert status == 200, f"gc: status={status}, body={body}"

    labels = {oid: label for label, oid in oids.items()}
    histories = {}
    for node in NODES:
        changes = cluster.call_api(node, "GET", f"repos/{REPOSITORY}/history/refs/heads/main")[1]["changes"]
        if changes:
            histories[node] = [f"{labels.get(change['old_oid'])}->{labels.get(change['new_oid'])}" for change in changes]
    file_path = f"/api/v1/repos/{REPOSITORY}/files/file?revision={oids['A']}"
    serving_nodes = [node for node in NODES if cluster.send_request(node, "GET", file_path) == (200, b"secret")]
    message = f"after the updates A->B and B->C and the erasure: histories={histories}, nodes that serve A={serving_nodes}"
    return not histories and not serving_nodes, message


run_test(test_returning_replica, *THREAD_OPTIONS)
