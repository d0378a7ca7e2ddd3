"""A read through a healthy node waits for a replica that receives from a majority, but not from that node.

Trigger: the peer traffic to one replica from the other nodes of its site is withheld for 12 s.
Clients read refs through it and through the other nodes.
Expected: each read through another node ends within 3 s.
With --control, the traffic from that replica to those nodes is withheld too.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import xxhash
from support import Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv
FAULT_SECONDS = 12
BLOCKED_NODE = "east-1"
BLOCKED_SENDERS = ("east-2", "east-3")
REPOSITORIES = [f"acme/app{index}" for index in range(8)]
PREAMBLE_LENGTH = 16
is_healed = threading.Event()


def wait_for_link(source: str, destination: str) -> None:
    is_inbound = source in BLOCKED_SENDERS and destination == BLOCKED_NODE
    is_outbound = source == BLOCKED_NODE and destination in BLOCKED_SENDERS
    if is_inbound or (IS_CONTROL and is_outbound):
        is_healed.wait()


def forward_bytes(sender: socket.socket, receiver: socket.socket, source: str, destination: str) -> None:
    with contextlib.suppress(OSError):
        while data := sender.recv(65536):
            wait_for_link(source, destination)
            receiver.sendall(data)
    wait_for_link(source, destination)
    with contextlib.suppress(OSError):
        receiver.shutdown(socket.SHUT_RDWR)


def relay_connection(client: socket.socket, address: tuple[str, int], destination: str, names_by_id: dict[bytes, str]) -> None:
    with client, contextlib.suppress(OSError, KeyError):
        preamble = client.recv(PREAMBLE_LENGTH, socket.MSG_WAITALL)
        source = names_by_id[preamble[8:]]
        wait_for_link(source, destination)
        with socket.create_connection(address) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            server.sendall(preamble)
            thread = threading.Thread(target=forward_bytes, args=(server, client, destination, source), daemon=True)
            thread.start()
            forward_bytes(client, server, source, destination)
            thread.join()


def start_relay(cluster: Cluster, node: str) -> None:
    """Listens on the advertised peer address of `node`, in place of the proxy of `dev up`."""
    network = tomllib.loads((cluster.get_node_directory(node) / "node.toml").read_text())["peer_network"]
    public_address, node_address = (("127.0.0.1", int(network[key].split(":")[1])) for key in ("advertised_address", "listen_address"))
    listener = socket.create_server(public_address, backlog=1024)
    names_by_id = {xxhash.xxh3_64_digest(name.encode()): name for name in cluster.addresses}

    def accept_connections() -> None:
        while True:
            threading.Thread(target=relay_connection, args=(listener.accept()[0], node_address, node, names_by_id), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def measure_reads(cluster: Cluster, node: str, repository: str, deadline: float) -> tuple[float, int, str]:
    """Returns the duration, the status and the node of the slowest read."""
    results = []
    while (start_time := time.monotonic()) < deadline:
        status = cluster.read_main(node, repository)[0]
        results.append((round(time.monotonic() - start_time, 1), status, node))
        time.sleep(0.1)
    return max(results)


def test_reads(cluster: Cluster) -> Verdict:
    for repository in REPOSITORIES:
        cluster.create_repository(repository)
        cluster.commit_file("east-1", repository, None, "file", "text")
    cluster.stop_cluster()
    is_healed.set()
    with contextlib.ExitStack() as stack:
        for node in cluster.addresses:
            start_relay(cluster, node)
            command = [cluster.binary, "node", "--config", os.fspath(cluster.get_node_directory(node) / "node.toml")]
            stack.callback(stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)).kill)
        assert cluster.wait_until_ready(list(cluster.addresses), 60), "the nodes are not ready behind the relays"
        deadline = time.monotonic() + 2 + FAULT_SECONDS
        with ThreadPoolExecutor(3 * len(REPOSITORIES)) as executor:
            futures = [executor.submit(measure_reads, cluster, f"east-{number}", name, deadline) for number in (1, 2, 3) for name in REPOSITORIES]
            time.sleep(2)
            is_healed.clear()
            time.sleep(FAULT_SECONDS)
            is_healed.set()
    slowest_reads = sorted((future.result() for future in futures if future.result()[2] != BLOCKED_NODE), reverse=True)[:4]
    return slowest_reads[0][0] <= 3, f"{slowest_reads=}"


run_test(test_reads, "--sites", "east=3,west=3,far=2", "--set", "worker_threads=2")
