#!/usr/bin/env python3
"""Opens many TLS connections at once to the nodes of a `refquorum dev up --tls` cluster."""

import argparse
import json
import multiprocessing
import resource
import socket
import ssl
import time
from pathlib import Path
from urllib.parse import urlsplit

PROCESS_COUNT = 4


def advance_handshake(session: ssl.SSLObject) -> bool:
    """Returns whether the handshake is complete."""
    try:
        session.do_handshake()
    except ssl.SSLWantReadError:
        return False
    return True


def open_connections(directory: Path, count: int, start_time: float) -> float:
    """Sends `count` ClientHellos at `start_time`, and returns the seconds until the last handshake ends."""
    cluster = json.loads((directory / "cluster.json").read_text())
    context = ssl.create_default_context(cafile=cluster["ca_file"])
    clients = []
    for index in range(count):
        url = urlsplit(cluster["nodes"][index % len(cluster["nodes"])]["url"])
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_hostname=url.hostname)
        advance_handshake(session)
        clients.append((url, socket.socket(), session, incoming, outgoing))
    time.sleep(max(0.0, start_time - time.time()))
    for url, connection, _, _, outgoing in clients:
        connection.connect((url.hostname, url.port))
        connection.sendall(outgoing.read())
    for url, connection, session, incoming, outgoing in clients:
        while not advance_handshake(session):
            connection.sendall(outgoing.read())
            if not incoming.write(connection.recv(65536)):
                raise ConnectionError(f"{url.netloc} closed a connection during its handshake")
        connection.sendall(outgoing.read())
    return time.time() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --dir of the cluster")
    parser.add_argument("--count", type=int, default=10_000, help="connections to all nodes together")
    parser.add_argument("--delay", type=float, default=2.0, help="seconds before the burst")
    arguments = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    task = (arguments.directory, arguments.count // PROCESS_COUNT, time.time() + arguments.delay)
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        print(f"burst: {max(pool.starmap(open_connections, [task] * PROCESS_COUNT)):.2f} s")


if __name__ == "__main__":
    main()
