"""B1044: of two equal requests with one `idempotency_key` and one URL, the first gets 200, and the second 404 or 201.

A commit succeeds in acme/first, which is renamed to acme/app. Its repetition under acme/app gets 200. After a deletion of
acme/app, a duplicate gets a final 404. With --recreate, it commits again. With --control, the first attempt is under acme/app too.
"""

from __future__ import annotations

import sys
from typing import Any

from support import Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv


def send_commit(cluster: Cluster, repository: str, key: str, old_oid: str | None = None, token: str = "") -> tuple[int, Any]:
    request = {
        "ref": "refs/heads/main",
        "old_oid": old_oid,
        "message": "Add the configuration",
        "author": {"name": "A", "email": "a@example.com"},
        "changes": [{"path": "config", "content": "text"}],
        "idempotency_key": key,
    }
    return cluster.call_api("east-1", "POST", f"repos/{repository}/commits", request, token)


def check_call(cluster: Cluster, method: str, path: str, body: Any = None) -> None:
    status, response = cluster.call_api("east-1", method, f"repos/{path}", body)
    assert 200 <= status < 300, f"{method} {path}: status={status}, body={response}"


def test_duplicate(cluster: Cluster) -> Verdict:
    name = "acme/app" if IS_CONTROL else "acme/first"
    check_call(cluster, "PUT", name)
    assert send_commit(cluster, name, "task-1")[0] == 201, "the first commit has failed"
    if not IS_CONTROL:
        check_call(cluster, "POST", f"{name}/rename", {"name": "acme/app"})
    expected = send_commit(cluster, "acme/app", "task-1")
    check_call(cluster, "DELETE", "acme/app")
    if "--recreate" in sys.argv:
        check_call(cluster, "PUT", "acme/app")
    actual = send_commit(cluster, "acme/app", "task-1")
    return actual == expected, f"before the deletion: {expected}, after it: {actual}"


run_test(test_duplicate)
