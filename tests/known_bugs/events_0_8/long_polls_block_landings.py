"""Idle long polls of one read-only token make a node refuse the landings of all repositories (P76, P77).

Trigger: a service token that may only read the owner `acme` opens long polls of `GET /events` on east-1 and east-2,
an eighth of the descriptor limit on each. That is a quarter of the connections that a node accepts.
Expected: the landings of `other/app` succeed through every node, because read load refuses no push.
Actual: the polls take all permits of `ConnectionUse::Wait` on both nodes, which landings also need. They need none of them,
because the node serves further polls itself. The landings get 503 for as long as the polls wait.
Control: the same number of long polls of one repository's feed.
"""

import resource
import socket
import time

from health_support import IS_CONTROL
from support import NODES, Cluster, Verdict, run_test

DESCRIPTOR_LIMIT = 4096
POLL_COUNT, REPOSITORY_COUNT = DESCRIPTOR_LIMIT // 8, 4


def land_change(cluster: Cluster, node: str, repository: str) -> tuple[int, str]:
    request = {
        "ref": f"refs/heads/{node}",
        "old_oid": None,
        "parent_oid": cluster.read_main(node, repository)[1],
        "message": node,
        "author": {"name": "A", "email": "a@example.com"},
        "changes": [{"path": node, "content": node}],
    }
    status, body = cluster.call_api(node, "POST", f"repos/{repository}/commits", request)
    assert status == 201, f"commit through {node}: status={status}, body={body}"
    request = {"target": "refs/heads/main", "source_oid": body["oid"], "method": "merge"}
    status, body = cluster.call_api(node, "POST", f"repos/{repository}/merges", request)
    return status, body.get("error", {}).get("message", "")


def test_landings(cluster: Cluster) -> Verdict:
    repositories = [f"other/app{index}" for index in range(REPOSITORY_COUNT)]
    for repository in ["acme/app", *repositories]:
        cluster.create_repository(repository)
        cluster.commit_file("east-1", repository, None, "file", "1")
    request = {"owners": ["acme"], "operations": ["read"], "ttl_seconds": 3600}
    token = cluster.call_api("east-1", "POST", "tokens/service", request)[1]["token"]
    route, polls = "repos/acme/app/events" if IS_CONTROL else "events", []
    time.sleep(1)
    cursor = cluster.call_api("east-1", "GET", route, token=token)[1]["next_cursor"]
    head = f"GET /api/v1/{route}?wait_seconds=120&cursor={cursor} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n"
    for node in ["east-1", "east-2"] * POLL_COUNT:
        host, port = cluster.addresses[node].rsplit(":", 1)
        polls.append(socket.create_connection((host, int(port))))
        polls[-1].sendall(head.encode())
        time.sleep(0.003)
    time.sleep(3)
    results = [(node, *land_change(cluster, node, repository)) for repository in repositories for node in NODES]
    refusals = [result for result in results if result[1] != 201]
    nodes = sorted({node for node, _, _ in refusals})
    return not refusals, f"{len(refusals)} of {len(results)} landings were refused, through {nodes}: {refusals[:1]}"


resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
run_test(test_landings, "--proxy-processes", "2")
