"""Shared code of the reproductions of the catalog review. This module is not a test."""

from __future__ import annotations

import http.client
import http.server
import json
import os
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any, Callable

from support import NODES, Cluster, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
CLUSTER_OPTIONS = ("--set", "worker_threads=2", "--set", "group_count=4")
REPOSITORY = "acme/app"
MAIN = "refs/heads/main"
Result = subprocess.CompletedProcess[str]


def describe_result(result: Result) -> str:
    return f"exit_code={result.returncode}, output={' '.join((result.stdout + ' ' + result.stderr).split())[:400]!r}"


def run_command(cluster: Cluster, *arguments: object, binary: str = "") -> str:
    command = [binary or cluster.binary, *map(str, arguments), "--dir", str(cluster.directory)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=100)
    assert result.returncode == 0, f"{arguments}: {describe_result(result)}"
    return result.stdout


def get_released_binary() -> str:
    assert "REFQUORUM_TEST_0_7_BINARY" in os.environ, "set REFQUORUM_TEST_0_7_BINARY to the binary of release 0.7.0"
    return os.path.abspath(os.environ["REFQUORUM_TEST_0_7_BINARY"])


def call_expecting(cluster: Cluster, expected_status: int, method: str, path: str, body: Any = None, node: str = "east-1") -> Any:
    responses = []

    def send_attempt() -> bool:
        responses.append(cluster.call_api(node, method, path, body))
        return responses[-1][0] != 503

    wait_until(send_attempt, 20)
    assert responses[-1][0] == expected_status, f"{method} {path}: response={responses[-1]}"
    return responses[-1][1]


def call_with_key(cluster: Cluster, node: str, method: str, path: str, body: Any, key: str, timeout_seconds: float = 30, token: str = "") -> tuple[int, Any]:
    """Returns status 0 after a timeout."""
    connection = http.client.HTTPConnection(cluster.addresses[node], timeout=timeout_seconds)
    headers = {"Authorization": f"Bearer {token or cluster.admin_token}", "Idempotency-Key": key, "Prefer": "return=representation"}
    try:
        connection.request(method, f"/api/v1/{path}", b"" if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read() or b"{}")
    except TimeoutError:
        return 0, {}
    finally:
        connection.close()


def build_transaction(updates: list[tuple[str, str | None, str | None]]) -> Any:
    return {"updates": [{"name": name, "old_oid": old_oid, "new_oid": new_oid} for name, old_oid, new_oid in updates]}


def update_refs(cluster: Cluster, updates: list[tuple[str, str | None, str | None]]) -> None:
    call_expecting(cluster, 200, "POST", f"repos/{REPOSITORY}/ref-transactions", build_transaction(updates))


def list_refs(cluster: Cluster, node: str = "east-1") -> dict[str, str]:
    return {entry["name"]: entry["oid"] for entry in call_expecting(cluster, 200, "GET", f"repos/{REPOSITORY}/refs", node=node)["refs"]}


def wait_until_converged(cluster: Cluster) -> None:
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), f"{REPOSITORY} has not converged after 60 s"


def build_url(address: str, token: str) -> str:
    return f"http://git:{token}@{address}/{REPOSITORY}.git"


class WorkTree:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.path = cluster, Path(cluster.root_directory / "work")
        self.path.mkdir()
        self.run_git("init", "--quiet", "--initial-branch=main")

    def try_git(self, *arguments: str) -> Result:
        return self.cluster.run_git("-C", str(self.path), "-c", "user.name=A", "-c", "user.email=a@example.com", *arguments)

    def run_git(self, *arguments: str) -> str:
        result = self.try_git(*arguments)
        assert result.returncode == 0, f"git {arguments[0]}: {describe_result(result)}"
        return result.stdout.strip()

    def create_commit(self, message: str) -> str:
        self.run_git("commit", "--quiet", "--allow-empty", "--message", message)
        return self.run_git("rev-parse", "HEAD")


def start_proxy(cluster: Cluster, select_node: Callable[[bool], str], passes_push_response: Callable[[], bool] = lambda: True) -> str:
    """Returns the address of an HTTP proxy that keeps its client's connection open and repeats no request.

    `select_node` gets whether the request is a push. If `passes_push_response` returns false, the connection closes instead.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            is_push = b"report-status" in body
            connection = http.client.HTTPConnection(cluster.addresses[select_node(is_push)], timeout=50)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
            connection.close()
            if is_push and not passes_push_response():
                self.close_connection = True
                return
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() not in ("connection", "transfer-encoding", "content-length"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_port}"
