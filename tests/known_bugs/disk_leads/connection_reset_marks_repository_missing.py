"""A rebuilt node that passes `/readyz` must vote for every repository that its peers can read.

Trigger: east-1 rebuilds an erased disk. One TCP connection is reset while it copies the objects of a retained value.
Once it passes `/readyz`, two other nodes stop.
Expected: with two replicas down, the repository can be read.
Actual: the copy treats the intact repository as unreadable and continues without it. The node passes `/readyz` without
a vote for it, and the repository gets 503 until the two nodes return.
Control: the same without the reset.
"""

import contextlib
import os
import socket
import struct
import threading
import time

from disk_leads_support import (
    IS_CONTROL,
    MIB,
    PEER_PORT,
    DeployedCluster,
    get_member,
    push_blobs,
    run_deployed_test,
    update_ref,
    wait_until_settled,
)
from support import NODES, Verdict, wait_until

REPOSITORY = "acme/app"
RESET_OFFSET = 8 * MIB
pending_resets = threading.Semaphore(0)


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    """Resets the connection if it passes a multiple of `RESET_OFFSET` bytes while a reset is pending."""
    byte_count = 0
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            destination.sendall(chunk)
            byte_count += len(chunk)
            if byte_count % RESET_OFFSET < len(chunk) and pending_resets.acquire(blocking=False):
                destination.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                break
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RD)
    destination.close()


def run_proxy(listener: socket.socket, address: tuple[str, int]) -> None:
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(address)
        except OSError:
            client.close()
            continue
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for source, destination in [(client, server), (server, client)]:
            threading.Thread(target=forward_bytes, args=(source, destination), daemon=True).start()


def test_connection_reset(cluster: DeployedCluster) -> Verdict:
    cluster.peer_listen_port = PEER_PORT + 1
    cluster.settings += ['founding_delay = "0s"', 'copy_rate = "8MiB"']
    cluster.install_cluster(NODES)
    for node, host in cluster.hosts.items():
        arguments = (socket.create_server((host, PEER_PORT)), (host, cluster.peer_listen_port))
        threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
        cluster.initialize_node(node)
    cluster.start_nodes(NODES)
    wait_until_settled(cluster, "west-1", len(NODES))
    cluster.create_repository(REPOSITORY)
    # A repository of this size is not copied in a batch, which would be attempted twice.
    oid = push_blobs(cluster, "east-1", REPOSITORY, "refs/heads/main", None, [os.urandom(200_000)])
    side_oid = push_blobs(cluster, "east-1", REPOSITORY, "refs/heads/side", None, [os.urandom(24 * MIB)])
    time.sleep(2)
    assert "ok refs" in update_ref(cluster, "east-1", REPOSITORY, "refs/heads/side", side_oid, None)
    time.sleep(1)

    cluster.kill_nodes(["east-1"])
    cluster.erase_disk("east-1")
    if not IS_CONTROL:
        pending_resets.release()
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(["east-1"], 60), "east-1 is not ready after 60 s"
    assert not pending_resets.acquire(blocking=False), "a reset is still pending"
    missing_count = get_member(cluster, "west-1", "east-1").get("missing_repository_count")
    cluster.kill_nodes(["west-2", "far-1"])
    is_readable = wait_until(lambda: cluster.read_main("west-1", REPOSITORY) == (200, oid), 30)
    return is_readable, (
        f"missing_repository_count when /readyz passed={missing_count}; 30 s after two nodes stopped: "
        f"read={cluster.read_main('west-1', REPOSITORY)}, east-1 is ready={cluster.is_ready('east-1')}"
    )


run_deployed_test(test_connection_reset)
