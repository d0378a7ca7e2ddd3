"""A client that reads steadily, but less than 128 KiB per `slow_client_timeout`, is disconnected (P75).

Trigger: with a timeout of 4 s, a client reads 1 KiB every 0.1 s for 10 s, and then the rest. Its receive buffer is small,
so its kernel acknowledges new bytes several times a second.
Expected: it gets the whole file, because the timeout is the time in which a client "sends or receives nothing".
Actual: the response ends early.
With --control, it reads 16 KiB every 0.1 s.
"""

import os
import socket
import time

from cluster_support import IS_CONTROL, MAIN, REPOSITORY, build_root_pack
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, encode_push, run_test

FILE_SIZE = 3 << 20
BYTES_PER_SECOND = (160 if IS_CONTROL else 10) << 10
SLOW_SECONDS = 10


def test_download(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid, pack = build_root_pack({"file": os.urandom(FILE_SIZE)})
    assert f"ok {MAIN}" in cluster.push_pack("east-1", REPOSITORY, cluster.admin_token, encode_push(MAIN, None, oid, pack)), "the push has failed"
    host, port = cluster.addresses["east-1"].split(":")
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(30)
        connection.connect((host, int(port)))
        headers = f"Host: {host}\r\nConnection: close\r\nAuthorization: Bearer {cluster.admin_token}\r\n"
        connection.sendall(f"GET /api/v1/repos/{REPOSITORY}/files/file?revision=main HTTP/1.1\r\n{headers}\r\n".encode())
        received_size, start_time = 0, time.monotonic()
        try:
            while chunk := connection.recv(1024):
                received_size += len(chunk)
                time.sleep(max(0, start_time + min(SLOW_SECONDS, received_size / BYTES_PER_SECOND) - time.monotonic()))
        except ConnectionResetError:
            pass
    return received_size > FILE_SIZE, f"received_size={received_size}, file_size={FILE_SIZE}"


run_test(test_download, *CLUSTER_OPTIONS, "--set", "limits.slow_client_timeout=4s")
