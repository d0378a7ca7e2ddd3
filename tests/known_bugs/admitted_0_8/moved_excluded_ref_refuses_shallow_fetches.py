"""After an excluded ref has moved during a version 0 `fetch --shallow-exclude`, each repetition gets 503 (P22, P84).

Trigger: the excluded branch advances between the two requests of that fetch, which is refused. The client repeats it, and no
ref moves any more.
Expected: the repetition succeeds. Actual: it gets 503 for 10 minutes, because the replicas keep the first boundary.
With --control, the branch advances before the first fetch.
"""

import http.client
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, Callable

from cluster_support import IS_CONTROL, MAIN, REPOSITORY, build_git_url, check_program, create_source, describe_result, run_program
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, run_test

RETRY_COUNT = 3


def start_proxy(address: str, on_first_post: Callable[[], object]) -> ThreadingHTTPServer:
    """Forwards to `address`, and calls `on_first_post` before it returns the response of the first authorized POST."""
    callbacks = [on_first_post]

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            connection = http.client.HTTPConnection(address, timeout=30)
            connection.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
            response = connection.getresponse()
            body = response.read()
            if self.command == "POST" and response.status == 200 and callbacks:
                callbacks.pop()()
            self.send_response(response.status)
            for name in ("Content-Type", "Content-Encoding", "WWW-Authenticate"):
                if value := response.getheader(name):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward_request

        def log_message(self, *_: Any) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def test_fetch(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    url, source, clone = build_git_url(cluster), create_source(cluster.root_directory / "source"), cluster.root_directory / "clone"
    run_git = lambda *arguments: check_program("git", "-C", source, *arguments)
    for index in range(5):
        run_git("commit", "--allow-empty", "--message", f"Commit {index}")
    run_git("push", url, "main", "main~4:refs/heads/release")
    check_program("git", "clone", "--depth=1", url, clone)
    merge_oid = run_git("commit-tree", "-m", "Merge", "-p", "main", "-p", "main~4", "main^{tree}")
    run_git("push", url, f"{merge_oid}:{MAIN}")
    advance_branch = lambda: run_git("push", url, "main~2:refs/heads/release")
    if IS_CONTROL:
        advance_branch()
    proxy_url = url.replace(cluster.addresses["east-1"], f"127.0.0.1:{start_proxy(cluster.addresses['east-1'], advance_branch).server_port}")
    fetch_branch = lambda url: run_program("git", "-C", clone, "-c", "protocol.version=0", "fetch", "--shallow-exclude=release", url, "main")
    results = [fetch_branch(proxy_url)]
    while results[-1].returncode and len(results) <= RETRY_COUNT:
        time.sleep(2)
        results.append(fetch_branch(url))
    return results[-1].returncode == 0, f"fetch {len(results)}: {describe_result(results[-1])}"


run_test(test_fetch, *CLUSTER_OPTIONS)
