"""Slow readers of ref listings below 1 MiB take the whole memory budget, and pushes to other repositories are refused.

The nodes have memory_budget=512MiB. 650 clients with a read-only token request a listing of 0.9 MB, and read
20 KiB/s each. Then a push of 3 MiB goes to another repository. With --control: 200 clients.
"""

import contextlib
import os
import re
import socket
import sys
import threading
import time
import uuid

from support import NULL_OID, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_packet, encode_tree_entry, run_test

CLIENT_COUNT = 200 if "--control" in sys.argv else 650


def push_branches(cluster: Cluster, repository: str, names: list[str], content: bytes) -> None:
    pack, commands = PackEncoder(), []
    tree = encode_tree_entry("100644", "file", compute_oid("blob", content))
    pack.add_object("blob", content)
    pack.add_object("tree", tree)
    for name in names:
        commit = encode_commit(compute_oid("tree", tree), [], name)
        pack.add_object("commit", commit)
        capabilities = "" if commands else "\0report-status"
        commands.append(encode_packet(f"{NULL_OID} {compute_oid('commit', commit)} refs/heads/{name}{capabilities}"))
    report = cluster.push_pack("east-1", repository, "", b"".join(commands) + b"0000" + pack.finish_pack())
    assert report.count("ok refs") == len(names), report[:300]


def read_slowly(connections: list[socket.socket]) -> None:
    while True:
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.recv(10 << 10, socket.MSG_DONTWAIT)
        time.sleep(0.5)


def test_push_beside_listings(cluster: Cluster) -> Verdict:
    for repository in ["acme/app", "other/app"]:
        cluster.create_repository(repository)
    push_branches(cluster, "acme/app", ["main"] + [f"agents/{uuid.uuid4()}" for _ in range(8000)], b"1")
    (host, port), token, connections = cluster.addresses["east-1"].split(":"), cluster.issue_token("acme/app", []), []
    for _ in range(CLIENT_COUNT):
        connection = socket.create_connection((host, int(port)), 30)
        connection.sendall(f"GET /api/v1/repos/acme/app/refs HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        if connection.recv(12) == b"HTTP/1.1 200":
            connection.setblocking(False)
            connections.append(connection)
    threading.Thread(target=read_slowly, args=(connections,), daemon=True).start()
    metrics = cluster.send_request("east-1", "GET", "/metrics")[1].decode()
    reserved_size = int(re.findall(r'reserved_bytes{budget="request_memory"} (\d+)', metrics)[0])
    errors = []
    for index in range(3):
        try:
            push_branches(cluster, "other/app", [f"branch-{index}"], b"text\n" * ((3 << 20) // 5) + os.urandom(200 << 10))
        except AssertionError as error:
            errors.append(str(error))
    return not errors, f"{len(connections)} listings hold {reserved_size >> 20} of 512 MiB; {len(errors)} of 3 pushes failed: {errors[:1]}"


run_test(test_push_beside_listings, "--set", "limits.memory_budget=512MiB")
