"""Concurrent requests exceed `max_stored_size` and `max_scope_percent`.

Trigger 1: five pushes of 8 MiB each arrive at five nodes at once, for a repository with a limit of 10 MiB.
Trigger 2: one ref-scoped token sends 150 small transactions at once, with `max_refs_size` at 8 MiB and a share of 10%.
Expected: `stored_bytes` and the token's refs stay within their limits, and another agent can still create a ref.
Actual: all five pushes are acknowledged, at four times the limit. The scope passes its limit by up to 14%.
With --control the same requests are sent one after another, with pauses in which all replicas apply them.
"""

import http.client
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_root_pack, build_transaction, list_refs, try_update_refs
from support import NODES, Cluster, Verdict, encode_push, run_test

MAX_STORED_SIZE, MAX_REFS_SIZE = 10 << 20, 8 << 20


def send_requests(cluster: Cluster, path: str, token: str, bodies: list[bytes]) -> list[bytes]:
    """Distributes `bodies` over the nodes. Their last bytes are sent at the same time, except in the control."""
    barrier = threading.Barrier(1 if IS_CONTROL else len(bodies))

    def send_request(index: int) -> bytes:
        connection = http.client.HTTPConnection(cluster.addresses[NODES[index % len(NODES)]], timeout=90)
        headers = {"Authorization": f"Bearer {token}", "Content-Length": str(len(bodies[index]))}
        connection.request("POST", path, bodies[index][:-1], headers)
        barrier.wait(60)
        connection.send(bodies[index][-1:])
        content = connection.getresponse().read()
        connection.close()
        time.sleep((1 if len(bodies) == len(NODES) else 0.1) if IS_CONTROL else 0)
        return content

    with ThreadPoolExecutor(barrier.parties) as executor:
        return list(executor.map(send_request, range(len(bodies))))


def test_concurrent_requests(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/limited")
    assert cluster.call_api("east-1", "PATCH", "repos/acme/limited", {"max_stored_size": MAX_STORED_SIZE})[0] == 200
    pushes = [encode_push(f"refs/heads/{node}", None, *build_root_pack({"file": os.urandom(8 << 20)})) for node in NODES]
    reports = send_requests(cluster, "/acme/limited.git/git-receive-pack", cluster.issue_token("acme/limited", ["refs/*"]), pushes)
    push_count = sum(b"ok refs/" in report for report in reports)
    time.sleep(3)
    stored_bytes = cluster.call_api("east-1", "GET", "repos/acme/limited")[1]["stored_bytes"]

    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    prefix = "refs/heads/agents/1/"
    transactions = [
        json.dumps(build_transaction([(f"{prefix}{index}-{item}-{'x' * 200}", None, oid) for item in range(50)])).encode()
        for index in range(150)
    ]
    send_requests(cluster, f"/api/v1/repos/{REPOSITORY}/ref-transactions", cluster.issue_token(REPOSITORY, [prefix + "*"]), transactions)
    scope_size = sum(64 + len(name) for name in list_refs(cluster) if name.startswith(prefix))
    other_token = cluster.issue_token(REPOSITORY, ["refs/heads/agents/2/*"])
    other_status = try_update_refs(cluster, "east-1", [("refs/heads/agents/2/work", None, oid)], other_token)[0]
    return stored_bytes <= MAX_STORED_SIZE and scope_size <= MAX_REFS_SIZE // 10 and other_status == 200, (
        f"acknowledged pushes={push_count}, stored_bytes={stored_bytes / MAX_STORED_SIZE:.1f} times max_stored_size; "
        f"scope={scope_size} of {MAX_REFS_SIZE // 10} bytes, creation by another agent={other_status}"
    )


run_test(test_concurrent_requests, *THREAD_OPTIONS, "--set", f"limits.max_refs_size={MAX_REFS_SIZE}")
