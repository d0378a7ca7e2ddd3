"""A long poll with a valid token must not get 401 because another client's token was revoked.

Trigger: 100 agents, each with a token and a keep-alive connection of its own, follow main with long polls. The tokens
of half of them are revoked. Then main moves. No node fails. With --control, no token is revoked.
Expected: every agent whose token is valid gets 200 and the new oid.
Actual: some of them get 401 "the token is revoked". Their token works in the next request.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, Connection
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
AGENT_COUNT = 100
ROUND_COUNT = 5


def test_long_polls(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    ref_path = f"repos/{REPOSITORY}/refs/heads/main"
    failures, valid_count = [], 0
    for round_index in range(ROUND_COUNT):
        tokens = [cluster.issue_token(REPOSITORY, []) for _ in range(AGENT_COUNT)]
        connections = [Connection(cluster, "east-1", token) for token in tokens]
        for connection in connections:
            for _ in range(6):
                assert connection.call_api("GET", ref_path)[0] == 200
        for connection in connections:
            connection.send_request("GET", f"{ref_path}?known_oid={oid}&wait_seconds=40")
        time.sleep(0.5)
        for token in [] if IS_CONTROL else tokens[::2]:
            assert cluster.call_api("east-1", "POST", "tokens/revoke", {"token": token})[0] == 204
        oid = cluster.commit_file("east-1", REPOSITORY, oid, "file", str(round_index + 1))
        for connection in connections[1::2]:
            valid_count += 1
            status, body = connection.read_response()
            if (status, body.get("oid")) != (200, oid):
                failures.append((status, body, connection.call_api("GET", ref_path)[0]))
    example = f"; first (status, body, status of the next read with that token)={failures[0]}" if failures else ""
    return not failures, f"{len(failures)} of {valid_count} long polls with a valid token failed{example}"


run_test(test_long_polls, *THREAD_OPTIONS)
