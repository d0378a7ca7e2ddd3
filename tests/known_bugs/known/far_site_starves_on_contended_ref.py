"""Clients of the far site almost never win a contended ref.

Trigger: four clients per node update main in a loop for 30 s, with the default delay of 25 ms. Like `git pull` and
`git push`, each reads main, requests the push advertisement, and sends its commit only if main is unchanged there.
With --api they use `POST /commits` instead.
Expected: far-1 wins at least once per 2 s on average.
Actual: it wins no push, and fewer than 10 commits with --api, while each other node wins hundreds.
With --control the far site has a round trip of 1 ms.
"""

import collections
import http.client
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, build_commit_request
from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, run_test

DURATION_SECONDS = 30


def test_contention(cluster: Cluster) -> Verdict:
    def run_client(node: str) -> list[tuple[str, str]]:
        def send_request(method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
            connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read()

        def try_update(old_oid: str, message: str) -> str:
            if "--api" in sys.argv[2:]:
                request = json.dumps(build_commit_request(MAIN, old_oid, message)).encode()
                return "won" if send_request("POST", f"/api/v1/repos/{REPOSITORY}/commits", request)[0] == 201 else "rejected"
            if f"{old_oid} {MAIN}".encode() not in send_request("GET", f"/{REPOSITORY}.git/info/refs?service=git-receive-pack")[1]:
                return "outdated at the advertisement"
            encoder, commit = PackEncoder(), encode_commit(tree_oid, [old_oid], message)
            encoder.add_object("commit", commit)
            request = encode_push(MAIN, old_oid, compute_oid("commit", commit), encoder.finish_pack())
            return "won" if b"ok refs/" in send_request("POST", f"/{REPOSITORY}.git/git-receive-pack", request)[1] else "rejected"

        connection, outcomes = http.client.HTTPConnection(cluster.addresses[node], timeout=30), []
        while time.monotonic() < deadline:
            if oid := json.loads(send_request("GET", f"/api/v1/repos/{REPOSITORY}/{MAIN}")[1]).get("oid"):
                outcomes.append((node, try_update(oid, f"{node} {time.monotonic_ns()}")))
            time.sleep(0.01)
        return outcomes

    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    tree_oid = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/HEAD")[1]["tree"]
    token, deadline = cluster.issue_token(REPOSITORY, ["refs/heads/*"]), time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(4 * len(NODES)) as executor:
        counts = collections.Counter(outcome for outcomes in executor.map(run_client, 4 * NODES) for outcome in outcomes)
    win_counts = {node: counts[node, "won"] for node in NODES}
    far_counts = {outcome: count for (node, outcome), count in counts.items() if node == "far-1"}
    return win_counts["far-1"] >= DURATION_SECONDS / 2, f"wins in {DURATION_SECONDS} s={win_counts}, outcomes of far-1={far_counts}"


run_test(test_contention, *THREAD_OPTIONS, "--far-rtt", "1ms" if IS_CONTROL else "25ms")
