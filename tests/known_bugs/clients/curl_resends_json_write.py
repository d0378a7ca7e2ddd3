"""libcurl sends a JSON write again if a reused connection breaks, and reports a rejection of a write that has committed.

Trigger: curl sends a GET and POST /commits on one connection. A relay closes it in place of the first response to the POST.
Expected: curl reports no 4xx status, because the commit exists.
Actual: it repeats the POST on a new connection, and reports 409.
With --control the POST is the first request of its connection. Needs curl.
"""

import json
import os
import select
import socket
import socketserver
import subprocess
import sys
import threading

from support import Cluster, Verdict, run_test


def test_resent_write(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/app")
    host, port = cluster.addresses["east-1"].split(":")

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as node_socket:
                while True:
                    source = select.select([self.request, node_socket], [], [])[0][0]
                    data = source.recv(65536)
                    if not data or data.startswith(b"HTTP/1.1 201"):
                        return
                    (self.request if source is node_socket else node_socket).sendall(data)

    body = {"ref": "refs/heads/main", "old_oid": None, "message": "1", "author": {"name": "A", "email": "a@b"}, "changes": []}
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        url, options = f"http://127.0.0.1:{relay.server_address[1]}", ["-s", "--noproxy", "*", "-o", os.devnull, "-m", "15"]
        command = ["curl", *([] if "--control" in sys.argv else [*options, f"{url}/healthz", "--next"]), *options]
        command += ["-H", f"Authorization: Bearer {cluster.admin_token}", "-d", json.dumps(body), "-w", "%{http_code}"]
        status = int(subprocess.run([*command, f"{url}/api/v1/repos/acme/app/commits"], capture_output=True).stdout)
        relay.shutdown()
    assert cluster.read_main("west-1", "acme/app")[0] == 200, "the write did not commit"
    return not 400 <= status < 500, f"status={status} for a write that has committed"


run_test(test_resent_write, "--set", "worker_threads=2")
