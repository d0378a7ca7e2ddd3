"""The resources of a push are bounded, and no request makes a node exit.

Trigger: the nodes have a descriptor limit of 4,096. One valid push has a chain of 3,500 deltas, each of which is also
the base of one more delta, and then 60 deltas of 15 MB. While it is validated, 1,000 clients connect, which is half of
the connection limit, and one client sends small pushes through another node.
Expected: the node keeps running.
Actual: each base that waits for its second delta is an open temporary file, so the push holds over 3,000 descriptors.
The storage cannot open a file, and the node exits with status 1. The count is bounded only by the pack's object count.
Control: the same objects, with each second delta placed so that it is resolved first, and no base waits.
"""

import contextlib
import os
import resource
import socket
import time

from stress_support import IS_CONTROL, build_file_push, count_descriptors, find_error_line, is_running, open_request
from support import (
    Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_delta, encode_push, encode_varint, run_test,
)

DESCRIPTOR_LIMIT = 4096
CHAIN_LENGTH = 3500
BASE_SIZE = 60_000
COPY_COUNT = 250


def build_push() -> bytes:
    pack, commit = PackEncoder(), encode_commit(compute_oid("tree", b""), [], "Add deltas")
    pack.add_object("commit", commit)
    pack.add_object("tree", b"")
    base_offset = pack.add_object("blob", bytes(BASE_SIZE))
    for index in range(CHAIN_LENGTH):
        offsets = {}
        for role in ["next", "leaf"] if IS_CONTROL else ["leaf", "next"]:
            suffix = f"{role}{index:06}".encode()
            offsets[role] = pack.add_offset_delta(base_offset, encode_delta(BASE_SIZE, BASE_SIZE - len(suffix), suffix))
        base_offset = offsets["next"]
    copy_instruction = b"\xb0" + BASE_SIZE.to_bytes(2, "little")
    for index in range(60):
        header = encode_varint(BASE_SIZE) + encode_varint(COPY_COUNT * BASE_SIZE + 1)
        pack.add_offset_delta(base_offset, header + copy_instruction * COPY_COUNT + bytes([1, index]))
    return encode_push("refs/heads/work", None, compute_oid("commit", commit), pack.finish_pack())


def test_waiting_bases(cluster: Cluster) -> Verdict:
    for repository in ["acme/app", "other/app"]:
        cluster.create_repository(repository)
    token, pid, body = cluster.issue_token("acme/app", ["refs/heads/work"]), cluster.get_pids()["east-1"], build_push()
    push_connection = open_request(cluster, "east-1", "POST", "/acme/app.git/git-receive-pack", token, len(body))
    push_connection.sendall(body)
    peak_descriptor_count, deadline = 0, time.monotonic() + 10
    while peak_descriptor_count < 3200 and time.monotonic() < deadline:
        peak_descriptor_count = max(peak_descriptor_count, count_descriptors(pid))
    host, port = cluster.addresses["east-1"].split(":")
    with contextlib.suppress(OSError):
        _idle_connections = [socket.create_connection((host, int(port)), timeout=10) for _ in range(1000)]
    push_count, deadline = 0, time.monotonic() + 10
    while time.monotonic() < deadline and is_running(pid):
        push_count += 1
        cluster.push_pack("west-1", "other/app", "", build_file_push(f"refs/heads/t{push_count}", "file", os.urandom(50_000))[1])
    message = (
        f"push size={len(body)}, descriptors before the clients connect={peak_descriptor_count}, "
        f"running={is_running(pid)}, error={find_error_line(cluster, 'east-1')!r}"
    )
    return is_running(pid), message


resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
run_test(test_waiting_bases)
