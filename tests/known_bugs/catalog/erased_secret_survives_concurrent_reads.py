"""After a successful `repo gc --retention 0s`, no node holds or serves a removed object.

Trigger: a secret commit is removed from main by a forced update and erased, while one client per node keeps reading
it by oid with a read token, up to 100 times per second. No fault is injected. Push advertisements for tokens whose
`base_oid` is that commit have the same effect.
Control: the clients read the clean commit.

Expected: after the 200, every node answers 404 for the secret and no file contains it. A 504 is also correct.
Actual: 200, and all five nodes go on serving the secret, which the replicas have copied back from each other.
"""

import base64
import os
import threading
import time

from catalog_support import IS_CONTROL, MAIN, build_commit_request, call_expecting, find_files_containing, update_ref
from support import NODES, Cluster, Verdict, run_test

ATTEMPT_COUNT = 10
READ_INTERVAL_SECONDS = 0.01


def run_attempt(cluster: Cluster, repository: str) -> str | None:
    cluster.create_repository(repository)
    clean_oid = cluster.commit_file("east-1", repository, None, "file", "1")
    # Deflate stores random bytes unchanged.
    secret = os.urandom(2000)
    request = build_commit_request(MAIN, clean_oid, "file", "")
    request["changes"] = [{"path": "file", "content_base64": base64.b64encode(secret).decode()}]
    secret_oid = call_expecting(cluster, 201, "east-1", "POST", f"repos/{repository}/commits", request)["oid"]
    update_ref(cluster, repository, MAIN, secret_oid, clean_oid)
    token, is_finished = cluster.issue_token(repository, []), threading.Event()

    def read_file(node: str, oid: str) -> int:
        return cluster.send_request(node, "GET", f"/api/v1/repos/{repository}/files/file?revision={oid}", token=token)[0]

    def run_reads(node: str) -> None:
        while not is_finished.wait(READ_INTERVAL_SECONDS):
            read_file(node, clean_oid if IS_CONTROL else secret_oid)

    threads = [threading.Thread(target=run_reads, args=(node,)) for node in NODES]
    for thread in threads:
        thread.start()
    time.sleep(0.3)
    status, body = cluster.call_api("east-1", "POST", f"repos/{repository}/gc", {"retention_seconds": 0, "erase": True})
    is_finished.set()
    for thread in threads:
        thread.join()
    assert status in (200, 504), f"erasure: status={status}, body={body}"
    files = find_files_containing(cluster.directory / "nodes", secret[1000:1032])
    statuses = [read_file(node, secret_oid) for node in NODES]
    if status == 200 and (files or 200 in statuses):
        return f"after an erasure with status 200, reads of the secret by node={statuses}, {len(files)} files contain it"
    return None


def test_erasure(cluster: Cluster) -> Verdict:
    failures = [failure for index in range(ATTEMPT_COUNT) if (failure := run_attempt(cluster, f"acme/app-{index}"))]
    return not failures, f"the secret survived {len(failures)} of {ATTEMPT_COUNT} erasures {failures[:1]}"


run_test(test_erasure)
