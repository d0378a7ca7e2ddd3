"""Only a missing, invalid, expired or revoked token gets 401, and a long poll returns the new oid.

Trigger: agents with their own read tokens poll refs/heads/main over keep-alive connections to one node. The tokens
of half of them are revoked while the polls are open, and then the ref changes. No fault is injected.
Control: the revoked tokens belong to no polling agent.

Expected: every poll with a valid token gets 200 with the new oid.
Actual: polls with valid tokens get 401 "the token has been revoked".
"""

import time

from catalog_support import IS_CONTROL, MAIN, KeepAliveClient, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
AGENT_COUNT = 40
ROUND_COUNT = 10


def test_long_polls(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    failures, poll_count = [], 0
    for round_index in range(ROUND_COUNT):
        tokens = [cluster.issue_token(REPOSITORY, []) for _ in range(AGENT_COUNT)]
        clients = [KeepAliveClient(cluster, "east-1", token) for token in tokens]
        for client in clients:
            for _ in range(6):
                assert client.call_api("GET", f"repos/{REPOSITORY}/{MAIN}")[0] == 200
        for client in clients:
            client.send_request("GET", f"repos/{REPOSITORY}/{MAIN}?known_oid={oid}&wait_seconds=50")
        time.sleep(0.3)
        for token in tokens[::2]:
            revoked_token = cluster.issue_token(REPOSITORY, []) if IS_CONTROL else token
            call_expecting(cluster, 204, "east-1", "POST", "tokens/revoke", {"token": revoked_token})
        oid = cluster.commit_file("east-1", REPOSITORY, oid, "file", str(round_index + 1))
        for client in clients[1::2]:
            status, body = client.read_response()
            poll_count += 1
            if status == 401:
                next_status = client.call_api("GET", f"repos/{REPOSITORY}/{MAIN}")[0]
                assert next_status == 200, f"the token is not valid: status={next_status}"
                failures.append(body)
            else:
                assert (status, body.get("oid")) == (200, oid), f"long poll: status={status}, body={body}"
        for client in clients:
            client.connection.close()
    return not failures, f"{len(failures)} of {poll_count} long polls with a valid token got 401 {failures[:1]}"


run_test(test_long_polls)
