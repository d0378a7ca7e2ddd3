"""The loss of one TCP connection must not keep a replica from catching up.

Trigger: a forwarder in front of the peer port of east-1 silently drops the rest of one connection, in the middle of a
replica's download of a 1 MiB push, as a firewall or NAT does that loses a flow. All other and all later connections
work. With --control, the forwarder closes that connection instead.
Expected: the replica repeats its download, from any of the four replicas that have the objects.
Actual: the download has no timeout, and all later fetches of that repository wait for it. The replica is still behind
after 100 s, and passes /readyz.
"""

import os
import re
import socket
import threading

from core_support import IS_CONTROL, THREAD_OPTIONS
from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry
from support import run_test, wait_until

REPOSITORY = "acme/app"
# Only a connection that carries a pack reaches this size during the test.
LOSS_OFFSET = 512 << 10


class Forwarder:
    """Forwards TCP connections, and loses the first one on which the server has sent LOSS_OFFSET bytes."""

    def __init__(self, listen_port: int, server_port: int) -> None:
        self.server_port, self.lost_sockets, self.lock = server_port, [], threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.server_port))
            except OSError:
                client.close()
                continue
            for arguments in [(client, server, False), (server, client, True)]:
                arguments[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_stream, args=arguments, daemon=True).start()

    def copy_stream(self, source: socket.socket, destination: socket.socket, is_response: bool) -> None:
        byte_count = 0
        try:
            while data := source.recv(1 << 16):
                byte_count += len(data)
                with self.lock:
                    is_lost = is_response and byte_count > LOSS_OFFSET and not self.lost_sockets
                    self.lost_sockets += [source, destination] if is_lost else []
                if is_lost and IS_CONTROL:
                    break
                if is_lost:
                    return
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            destination.close()


def insert_forwarder(cluster: Cluster, node: str) -> Forwarder:
    cluster.kill_nodes([node])
    config_path = cluster.get_node_directory(node) / "node.toml"
    head, tail = config_path.read_text().split("[peer_network]")
    old_port = int(re.search(r'listen_address = "127.0.0.1:(\d+)"', tail)[1])
    with socket.create_server(("127.0.0.1", 0)) as probe:
        new_port = probe.getsockname()[1]
    config_path.write_text(f"{head}[peer_network]" + tail.replace(f':{old_port}"', f':{new_port}"'))
    forwarder = Forwarder(old_port, new_port)
    cluster.start_nodes([node])
    return forwarder


def test_lost_connection(cluster: Cluster) -> Verdict:
    forwarder = insert_forwarder(cluster, "east-1")
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    old_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10)
    encoder, blob = PackEncoder(), os.urandom(1 << 20)
    tree = encode_tree_entry("100644", "file", compute_oid("blob", blob))
    commit = encode_commit(compute_oid("tree", tree), [old_oid], "Add a large file")
    for kind, data in [("commit", commit), ("tree", tree), ("blob", blob)]:
        encoder.add_object(kind, data)
    request = encode_push("refs/heads/main", old_oid, compute_oid("commit", commit), encoder.finish_pack())
    report = cluster.push_pack("east-1", REPOSITORY, "", request)
    assert "ok refs/heads/main" in report, report
    assert wait_until(lambda: forwarder.lost_sockets, 5), f"no connection has reached loss_offset={LOSS_OFFSET}"
    is_converged = wait_until(lambda: cluster.is_converged(REPOSITORY), 100)
    replicas = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/replicas")[1]["replicas"]
    digests = {replica["node"]: (replica["ref_digest"] or "")[:8] for replica in replicas}
    return is_converged, f"digests after up to 100 s={digests}, all nodes ready={cluster.wait_until_ready(NODES, 1)}"


run_test(test_lost_connection, *THREAD_OPTIONS)
