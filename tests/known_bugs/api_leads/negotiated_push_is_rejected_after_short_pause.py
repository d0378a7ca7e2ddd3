"""`push.negotiate` works through a load balancer without affinity, also with one replica paused or down.

Trigger: a push through far-1 is refused during a short partition, after far-1 alone has stored its pack. The client
repeats it with `push.negotiate=true`. The balancer sends the negotiation to far-1, which acknowledges the commit, and the
push to east-1. far-1 is paused for 0.5 s at that moment.
Control: far-1 is not paused.

Expected: the push succeeds, or is refused retryably.
Actual: east-1 waits 100 ms for the only holder, and rejects the valid push with the final reason `missing object`.
"""

import http.client
import http.server
import os
import signal
import threading
import time
from pathlib import Path
from typing import Any

from api_leads_support import IS_CONTROL, MAIN, SMALL_CLUSTER, describe_result, run_program
from support import Cluster, Verdict, encode_push, run_test

REPOSITORY, ATTEMPT_COUNT = "acme/app", 3


def start_balancer(cluster: Cluster) -> str:
    far_pid = cluster.get_pids()["far-1"]

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *arguments: Any) -> None:
            pass

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path.endswith("/git-receive-pack") and not IS_CONTROL:
                os.kill(far_pid, signal.SIGSTOP)
                threading.Timer(0.5, os.kill, (far_pid, signal.SIGCONT)).start()
            connection = http.client.HTTPConnection(cluster.addresses["far-1" if "upload-pack" in self.path else "east-1"])
            headers = {**self.headers, "Authorization": f"Bearer {cluster.admin_token}", "Accept-Encoding": "identity"}
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            content = response.read()
            self.send_response(response.status)
            self.send_header("Content-Type", response.getheader("Content-Type", ""))
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/{REPOSITORY}.git"


def run_attempt(cluster: Cluster, clone: Path, balancer_url: str, index: int) -> str | None:
    """Returns the output of a push that gets a final rejection."""

    def run_git(*arguments: Any, input_text: str = "") -> str:
        return run_program("git", "-C", clone, *arguments, input_bytes=input_text.encode()).stdout

    run_git("fetch", "--quiet", "origin")
    run_git("reset", "--hard", "origin/main")
    old_oid = run_git("rev-parse", "HEAD")
    (clone / "file").write_text(f"content {index}")
    run_git("add", "file")
    run_git("commit", "--message", "Write a file")
    new_oid = run_git("rev-parse", "HEAD")
    checksum = run_git("pack-objects", "--revs", clone.parent / "push", input_text=f"{new_oid}\n^{old_oid}\n")
    request = encode_push(MAIN, old_oid, new_oid, (clone.parent / f"push-{checksum}.pack").read_bytes())

    # The partition begins between the discovery and the push, so the request is sent without Git.
    cluster.run_dev("partition", "far-1")
    time.sleep(0.8)
    report = cluster.push_pack("far-1", REPOSITORY, "", request)
    assert "ok refs/" not in report, f"the push during the partition: {report!r}"
    cluster.run_dev("heal")
    time.sleep(2)
    result = run_program("git", "-C", clone, "-c", "push.negotiate=true", "push", balancer_url, "main", check=False)
    time.sleep(1)
    is_refused = "no quorum" in result.stderr or "overloaded" in result.stderr
    return None if result.returncode == 0 or is_refused else describe_result(result)


def test_negotiated_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "README", "text")
    clone, balancer_url = cluster.root_directory / "clone", start_balancer(cluster)
    run_program("git", "clone", "--quiet", f"http://git:{cluster.admin_token}@{cluster.addresses['far-1']}/{REPOSITORY}.git", clone)
    failures = list(filter(None, (run_attempt(cluster, clone, balancer_url, index) for index in range(ATTEMPT_COUNT))))
    return not failures, f"{len(failures)} of {ATTEMPT_COUNT} valid pushes are rejected {failures[:1]}"


run_test(test_negotiated_push, *SMALL_CLUSTER)
