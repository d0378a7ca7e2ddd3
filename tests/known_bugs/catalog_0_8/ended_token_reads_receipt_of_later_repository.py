"""B1042: the token of a deleted repository gets the commit and tree oids of a later repository of that name.

The later repository gets a keyed commit and moves to another owner. The ended token sends equal requests, and gets 200 for
the right guess and 404 for a wrong one. With --control, the later repository keeps the name.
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


def test_token(cluster: Cluster) -> Verdict:
    check_call(cluster, "PUT", "acme/app")
    token = cluster.issue_token("acme/app", ["refs/*"])
    check_call(cluster, "DELETE", "acme/app?purge=true")
    check_call(cluster, "PUT", "acme/app")
    assert send_commit(cluster, "acme/app", "task-1")[0] == 201, "the first commit has failed"
    if not IS_CONTROL:
        check_call(cluster, "POST", "acme/app/rename", {"name": "other/private"})
    results = [send_commit(cluster, "acme/app", key, token=token) for key in ["task-1", "task-2"]]
    return all(status >= 400 for status, _ in results), f"results={results}"


run_test(test_token)
