"""During the rolling upgrade from 0.7.0, a scoped `git push --atomic --follow-tags` is rejected for a stored tag.

A load balancer passes the advertisement to a node of 0.7.0, which omits the tags, so Git sends their creations. It passes
the push to an upgraded node, which no longer accepts such a creation. With --control, both go to nodes of 0.7.0.
It needs REFQUORUM_TEST_0_7_BINARY.
"""

import os
import shutil
import socket
import socketserver
import threading

from cluster_support import (
    IS_CONTROL,
    REPOSITORY,
    THREAD_OPTIONS,
    build_git_url,
    check_program,
    create_source,
    describe_result,
    run_program,
)
from support import NODES, Cluster, Verdict, run_test


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def start_balancer(get_address: str, post_address: str) -> str:
    """Selects the address of each connection by the method of its first request. Returns its own address."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            is_get = self.request.recv(3, socket.MSG_PEEK | socket.MSG_WAITALL) == b"GET"
            host, port = (get_address if is_get else post_address).split(":")
            with socket.create_connection((host, int(port))) as upstream:
                threading.Thread(target=copy_stream, args=(self.request, upstream), daemon=True).start()
                copy_stream(upstream, self.request)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"127.0.0.1:{server.server_address[1]}"


def check_push(cluster: Cluster) -> Verdict:
    new_binary = cluster.binary
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = os.path.abspath(os.environ["REFQUORUM_TEST_0_7_BINARY"])
    cluster.start_cluster(THREAD_OPTIONS)
    cluster.create_repository(REPOSITORY)
    source = create_source(cluster.root_directory / "source")
    check_program("git", "-C", source, "tag", "--annotate", "--message", "Release", "v1")
    check_program("git", "-C", source, "push", build_git_url(cluster), "main", "v1")
    if not IS_CONTROL:
        cluster.kill_nodes(["west-1"])
        cluster.run_dev("start", "west-1", "--binary", new_binary)
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the restart of west-1"
    cluster.addresses["balancer"] = start_balancer(cluster.addresses["east-1"], cluster.addresses["west-1"])
    url = build_git_url(cluster, "balancer", cluster.issue_token(REPOSITORY, ["refs/heads/agent/*"]))
    check_program("git", "-C", source, "commit", "--allow-empty", "--message", "Work")
    result = run_program("git", "-C", source, "push", "--atomic", "--follow-tags", url, "HEAD:refs/heads/agent/work")
    return result.returncode == 0, describe_result(result)


run_test(check_push, *THREAD_OPTIONS)
