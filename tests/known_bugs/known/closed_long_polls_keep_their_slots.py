"""Long polls of closed connections keep their proxy slots, so the node refuses the polls of live clients.

Trigger: 3,200 clients each start a poll with wait_seconds=300 on a node without a replica, and close their connection.
Expected: 10 s later, with no client connected, a new poll is answered.
Actual: it gets 503 `overloaded`, and the node still counts the connections.
With --control the closed polls have wait_seconds=1.
"""

import socket
import time

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, read_metric
from support import Cluster, Verdict, run_test


def test_closed_polls(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    replicas = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/replicas")[1]["replicas"]
    (node,) = set(cluster.addresses) - {replica["node"] for replica in replicas}
    host, port = cluster.addresses[node].split(":")
    path = f"repos/{REPOSITORY}/{MAIN}?known_oid={oid}&wait_seconds="
    request = f"GET /api/v1/{path}{1 if IS_CONTROL else 300} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {cluster.admin_token}\r\n\r\n"
    for _ in range(32):
        connections = [socket.create_connection((host, int(port)), 10) for _ in range(100)]
        for connection in connections:
            connection.sendall(request.encode())
        time.sleep(0.2)
        for connection in connections:
            connection.close()
    time.sleep(10)
    connection_count = read_metric(cluster, node, "refquorum_http_connections")
    status, body = cluster.call_api(node, "GET", f"{path}1")
    return status == 200 and connection_count < 100, (
        f"10 s after all clients closed: counted connections={connection_count:.0f}, new poll status={status}, error={body.get('error')}"
    )


run_test(test_closed_polls, *THREAD_OPTIONS, "--sites", "east=3,west=2,far=1")
