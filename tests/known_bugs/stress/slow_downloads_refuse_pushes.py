"""Read load does not cause refused pushes.

Trigger: the nodes have memory_budget=512MiB. 220 clients download a file of 20 MiB from one node at 100 KiB/s each,
which is within the limit of 512 streamed responses. A push of 3 MiB then goes to another repository on that node.
Expected: the push is acknowledged promptly. More than half of the budget is free.
Actual: the downloads hold over 3/8 of the budget, and no new download waits for admission. The validation of the push
does wait, and is refused after 30 s. This continues for as long as the read load does.
Control: 100 downloads.
"""

import contextlib
import os
import socket
import threading
import time

from stress_support import IS_CONTROL, MIB, build_file_push, open_request, read_metrics
from support import Cluster, Verdict, run_test

DOWNLOAD_COUNT = 100 if IS_CONTROL else 220


def read_slowly(connections: list[socket.socket]) -> None:
    while True:
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.recv(50 << 10)
        time.sleep(0.5)


def test_push_beside_downloads(cluster: Cluster) -> Verdict:
    for repository in ["acme/app", "other/app"]:
        cluster.create_repository(repository)
    request = build_file_push("refs/heads/main", "file", os.urandom(20 * MIB))[1]
    assert "ok refs" in cluster.push_pack("east-1", "acme/app", "", request), "cannot push the file"
    token, connections = cluster.issue_token("acme/app", []), []
    for _ in range(DOWNLOAD_COUNT):
        connections.append(open_request(cluster, "east-1", "GET", "/api/v1/repos/acme/app/files/file", token))
        assert connections[-1].recv(12) == b"HTTP/1.1 200", "a download was refused"
    threading.Thread(target=read_slowly, args=(connections,), daemon=True).start()
    reserved_size = read_metrics(cluster, "east-1")['refquorum_http_reserved_bytes{budget="request_memory"}']
    request, start_time = build_file_push("refs/heads/main", "file", b"text\n" * (3 * MIB // 5) + os.urandom(200 << 10))[1], time.monotonic()
    report = cluster.push_pack("east-1", "other/app", "", request)
    message = (
        f"{DOWNLOAD_COUNT} downloads hold {reserved_size / MIB:.0f} of 512 MiB; "
        f"after {time.monotonic() - start_time:.1f} s, push={report.splitlines()[1][4:]!r}"
    )
    return "ok refs" in report, message


run_test(test_push_beside_downloads, "--set", "limits.memory_budget=512MiB")
