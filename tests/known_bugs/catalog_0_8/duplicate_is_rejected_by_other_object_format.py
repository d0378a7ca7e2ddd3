"""B1045: the duplicate of a committed request gets 422, which means that it never took effect.

The repository is renamed, and its name gets a SHA-256 repository. With --control, that has SHA-1.
"""

from __future__ import annotations

import http.client
import json
import sys

from support import Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv


def send_transaction(cluster: Cluster, oid: str) -> tuple[int, bytes]:
    body = json.dumps({"updates": [{"name": "refs/heads/topic", "old_oid": None, "new_oid": oid}]})
    headers = {"Authorization": f"Bearer {cluster.admin_token}", "Idempotency-Key": "task-1"}
    connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=30)
    connection.request("POST", "/api/v1/repos/acme/app/ref-transactions", body, headers)
    response = connection.getresponse()
    return response.status, response.read()


def test_duplicate(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/app")
    oid = cluster.commit_file("east-1", "acme/app", None, "file", "text")
    expected = send_transaction(cluster, oid)
    assert cluster.call_api("east-1", "POST", "repos/acme/app/rename", {"name": "acme/app-sha1"})[0] == 200, "the rename has failed"
    settings = {"object_format": "sha1" if IS_CONTROL else "sha256"}
    assert cluster.call_api("east-1", "PUT", "repos/acme/app", settings)[0] == 201, "the creation has failed"
    actual = send_transaction(cluster, oid)
    return actual == expected, f"first={expected}, duplicate={actual}"


run_test(test_duplicate)
