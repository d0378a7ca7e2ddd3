"""Writes stay fast when one copy is far away or fails, and do not stall behind it.

Trigger: the link to far-1 carries 5 MB/s of objects, shared fairly among its connections. Heartbeats, protocol
messages and handshakes have priority, as with fq_codel. The other four nodes have fast links. Clients push 1.5 MB commits to their own
branches through east-1, 30 per second. The test runs the nodes behind its own proxy, which applies the limit.
Expected: far-1 falls behind, and the pushes and fetches on east-1 keep their latency.
Actual: far-1 starts one download per push without a bound, and each occupies a blocking thread of east-1. After about
1,024 pushes these threads are used up. All pushes over 128 KiB, all fetches and all JSON commits on east-1, of every
repository, then wait for the link to far-1.
Control: the same load, without the limit of the link.
"""

import asyncio
import contextlib
import multiprocessing
import os
import socket
import subprocess
import threading
import time
import tomllib

from stress_support import IS_CONTROL, count_descriptors, read_status_field
from support import (
    NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, run_test,
)

SLOW_NODE = "far-1"
LINK_BYTES_PER_SECOND = 5_000_000
BLOB_SIZE = 1_500_000
PUSHES_PER_SECOND = 30
PUSH_COUNT = 1650
MAX_PROBE_SECONDS = 10
NEW_FLOW_SIZE = 8192
PREAMBLE_LENGTH = 16
HTTP_CONNECTION_KIND = 2
ETHERNET_SEGMENT_SIZE = 1448


async def run_proxy(target_ports: dict[int, int]) -> None:
    """Forwards peer connections. The first node that connects is the slow one."""
    loop, link_lock, slow_source, tasks = asyncio.get_running_loop(), asyncio.Lock(), [], set()
    link_free_time = 0.0

    async def copy_bytes(source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
        nonlocal link_free_time
        copied_size = 0
        with contextlib.suppress(OSError):
            while data := await loop.sock_recv(source, 8192 if is_limited else 1 << 18):
                copied_size += len(data)
                if is_limited and copied_size > NEW_FLOW_SIZE:
                    async with link_lock:
                        link_free_time = max(link_free_time, loop.time() - 0.05) + len(data) / LINK_BYTES_PER_SECOND
                        await asyncio.sleep(link_free_time - loop.time())
                await loop.sock_sendall(destination, data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    async def forward_connection(client: socket.socket, target_port: int) -> None:
        with contextlib.suppress(OSError, IndexError), client, socket.socket() as server:
            preamble = await loop.sock_recv(client, PREAMBLE_LENGTH)
            slow_source.extend([] if slow_source else [preamble[8:]])
            is_limited = not IS_CONTROL and preamble[7] == HTTP_CONNECTION_KIND and preamble[8:] == slow_source[0]
            if is_limited:
                # Socket buffers grow with the segment size, which is 64 KiB on the loopback interface.
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, ETHERNET_SEGMENT_SIZE)
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection.setblocking(False)
            await loop.sock_connect(server, ("127.0.0.1", target_port))
            await loop.sock_sendall(server, preamble)
            await asyncio.gather(copy_bytes(client, server, False), copy_bytes(server, client, is_limited))

    async def accept_connections(port: int, target_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", port), backlog=1024)
        listener.setblocking(False)
        while True:
            task = asyncio.create_task(forward_connection((await loop.sock_accept(listener))[0], target_port))
            tasks.add(task)
            task.add_done_callback(tasks.discard)

    await asyncio.gather(*(accept_connections(*ports) for ports in target_ports.items()))


def restart_behind_proxy(cluster: Cluster, exit_stack: contextlib.ExitStack) -> dict[str, int]:
    """Replaces `dev up` and its delay proxy by plain node processes and `run_proxy`. Returns the pids."""
    cluster.stop_cluster()
    config_files = {node: cluster.get_node_directory(node) / "node.toml" for node in NODES}
    target_ports = {}
    for config_file in config_files.values():
        network = tomllib.loads(config_file.read_text())["peer_network"]
        target_ports[int(network["advertised_address"].split(":")[1])] = int(network["listen_address"].split(":")[1])
    proxy = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run_proxy(target_ports)))
    proxy.start()
    exit_stack.callback(proxy.kill)
    pids = {}
    for node in sorted(NODES, key=lambda node: node != SLOW_NODE):
        with open(cluster.get_node_directory(node) / "node.log", "a") as log_file:
            process = subprocess.Popen([cluster.binary, "node", "--config", config_files[node]], stderr=log_file)
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        pids[node] = process.pid
        time.sleep(3 if node == SLOW_NODE else 0)
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after their restart"
    return pids


def test_slow_link(cluster: Cluster) -> Verdict:
    with contextlib.ExitStack() as exit_stack:
        pid = restart_behind_proxy(cluster, exit_stack)["east-1"]
        for repository in ["acme/app", "other/app"]:
            cluster.create_repository(repository)
        base_oid = cluster.commit_file("east-1", "acme/app", None, "file", "1")
        cluster.commit_file("east-1", "other/app", None, "file", "1")
        # All commits add the same blob, so that the test needs little disk space.
        blob, blob_pack = os.urandom(BLOB_SIZE), PackEncoder()
        blob_pack.add_object("blob", blob)
        tree = encode_tree_entry("100644", "artifact", compute_oid("blob", blob))
        push_seconds: list[float] = []

        def push_branch(index: int) -> None:
            commit, pack = encode_commit(compute_oid("tree", tree), [base_oid], str(index)), PackEncoder()
            pack.data, pack.entry_count = blob_pack.data.copy(), 1
            pack.add_object("tree", tree)
            pack.add_object("commit", commit)
            request = encode_push(f"refs/heads/agents/{index}", None, compute_oid("commit", commit), pack.finish_pack())
            start_time = time.monotonic()
            if "ok refs" in cluster.push_pack("east-1", "acme/app", "", request):
                push_seconds.append(time.monotonic() - start_time)

        def probe_other_repository(node: str) -> tuple[int, float]:
            start_time, path = time.monotonic(), "/api/v1/repos/other/app/files/file"
            status = cluster.send_request(node, "GET", path, timeout_seconds=30)[0]
            return status, round(time.monotonic() - start_time, 2)

        start_time = time.monotonic()
        for index in range(PUSH_COUNT):
            time.sleep(max(0, start_time + index / PUSHES_PER_SECOND - time.monotonic()))
            threading.Thread(target=push_branch, args=(index,), daemon=True).start()
            if index % 150 == 0:
                latest_seconds = max(push_seconds[-10:], default=0)
                print(
                    f"started={index}, acknowledged={len(push_seconds)}, latency={latest_seconds:.2f} s, "
                    f"threads of east-1={read_status_field(pid, 'Threads')}, descriptors={count_descriptors(pid)}"
                )
        time.sleep(MAX_PROBE_SECONDS)
        unacknowledged_count, thread_count = PUSH_COUNT - len(push_seconds), read_status_field(pid, "Threads")
        probes = {node: probe_other_repository(node) for node in ["east-2", "east-1"]}
        message = (
            f"{unacknowledged_count} of {PUSH_COUNT} pushes are unacknowledged {MAX_PROBE_SECONDS} s after the last "
            f"began; threads of east-1={thread_count}; (status, seconds) of a file read in another repository={probes}"
        )
        return unacknowledged_count <= PUSH_COUNT // 100 and probes["east-1"][0] == 200, message


run_test(test_slow_link)
