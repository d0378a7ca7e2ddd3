"""Overload is refused with 503, and no node exits. docs/api.md limits the connections of a node to half
of its descriptor limit, so that clients cannot take the descriptors of the storage.

Trigger: the nodes have a descriptor limit of 4,096. 2,100 pushes of 140 KiB are mid-flight on one node: each has sent
all but its last 1,000 bytes. Another client sends ordinary pushes through another node.
Expected: the node serves or refuses the uploads, and keeps running.
Actual: each upload holds a socket and a spool file, so the admitted connections take every descriptor. The storage
cannot open a file, and the node exits with status 1. With a limit of 20,000, the same happens at 10,000 pushes.
Control: the same number of mid-flight pushes with packs of 10 KiB, which need no spool file.
"""

import contextlib
import os
import resource
import time

from stress_support import IS_CONTROL, build_file_push, count_descriptors, find_error_line, is_running, open_request
from support import Cluster, Verdict, run_test

DESCRIPTOR_LIMIT = 4096
UPLOAD_COUNT = 2100


def test_concurrent_uploads(cluster: Cluster) -> Verdict:
    for repository in ["acme/app", "other/app"]:
        cluster.create_repository(repository)
    token, pid = cluster.issue_token("acme/app", ["refs/heads/*"]), cluster.get_pids()["east-1"]
    body = build_file_push("refs/heads/work", "file", os.urandom((10 if IS_CONTROL else 140) << 10))[1]
    connections = []
    for _ in range(UPLOAD_COUNT):
        with contextlib.suppress(OSError):
            connections.append(open_request(cluster, "east-1", "POST", "/acme/app.git/git-receive-pack", token, len(body)))
            connections[-1].sendall(body[:-1000])
        time.sleep(0.001)

    peak_descriptor_count, push_count, deadline = 0, 0, time.monotonic() + 15
    while time.monotonic() < deadline and is_running(pid):
        peak_descriptor_count = max(peak_descriptor_count, count_descriptors(pid))
        push_count += 1
        request = build_file_push(f"refs/heads/task-{push_count}", "file", os.urandom(20_000))[1]
        cluster.push_pack("west-1", "other/app", "", request)
    message = (
        f"uploads={len(connections)}, peak descriptors={peak_descriptor_count} of {DESCRIPTOR_LIMIT}, "
        f"running={is_running(pid)} after {push_count} pushes through west-1, error={find_error_line(cluster, 'east-1')!r}"
    )
    return is_running(pid), message


resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
run_test(test_concurrent_uploads)
