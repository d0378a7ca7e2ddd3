"""A collection with retention 0 must drop the earlier history on all replicas, also on one that was paused.

Trigger: east-2 is paused for about 0.3 s. Meanwhile main is forced away from a commit with a secret, and
POST /gc with {"retention_seconds": 0} answers 200. With --control, no node is paused.
Expected: afterwards no node lists the change, and after one more collection on each node none serves the secret.
Actual: east-2 applies the forced update after the horizon and gives its entry the current time. Nodes list the
change again, and east-2 retains the secret for the whole `retention`, so that every node serves it.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, create_root_commit, pause_process, resume_process, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_purge(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    secret_oid = create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", "secret")
    clean_oid = create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/clean", "clean")
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10)
    pid = cluster.get_pids()["east-2"]
    if not IS_CONTROL:
        pause_process(pid)
    try:
        update_refs(cluster, "east-1", REPOSITORY, [("refs/heads/main", secret_oid, clean_oid)])
        time.sleep(0.2)
        status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})
    finally:
        resume_process(pid)
    assert status == 200, f"gc: status={status}, body={body}"
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10)
    time.sleep(2)
    for node in NODES:
        assert cluster.call_api(node, "POST", f"repos/{REPOSITORY}/gc")[0] == 200

    def list_old_oids(node: str) -> list[str]:
        page = cluster.call_api(node, "GET", f"repos/{REPOSITORY}/history/refs/heads/main")[1]
        return [change["old_oid"] for change in page["changes"]]

    listing_nodes = [node for node in NODES if secret_oid in list_old_oids(node)]
    file_path = f"/api/v1/repos/{REPOSITORY}/files/file?revision={secret_oid}"
    serving_nodes = [node for node in NODES if cluster.send_request(node, "GET", file_path) == (200, b"secret")]
    message = f"nodes that list the purged value={listing_nodes}, nodes that serve its file={serving_nodes}"
    return not listing_nodes and not serving_nodes, message


run_test(test_purge, *THREAD_OPTIONS)
