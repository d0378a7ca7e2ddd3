"""Clients of the far site almost never win a contended ref that is not the default branch, with a wildcard token.

Trigger: four clients per node update `release` in a loop for 30 s. Like `git pull` and `git push`, each reads the ref,
requests the push advertisement, and sends its commit only if the ref is unchanged there. The far site has a round trip of 50 ms.
Expected: far-1 wins at least once per 3 s on average.
Actual: it rarely sends a push, so it counts too few losses to reserve a turn.
With --control the token names the ref exactly.
"""

import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, try_update_refs
from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, run_test

DURATION_SECONDS, REF_NAME = 30, "refs/heads/release"


def test_contention(cluster: Cluster) -> Verdict:
    def try_update(node: str) -> bool:
        old_oid = json.loads(cluster.send_request(node, "GET", f"/api/v1/repos/{REPOSITORY}/{REF_NAME}")[1]).get("oid")
        advertisement = cluster.send_request(node, "GET", f"/{REPOSITORY}.git/info/refs?service=git-receive-pack", token=token)[1]
        if f"{old_oid} {REF_NAME}".encode() not in advertisement:
            return False
        encoder, commit = PackEncoder(), encode_commit(tree_oid, [old_oid], f"{node} {time.monotonic_ns()}")
        encoder.add_object("commit", commit)
        request = encode_push(REF_NAME, old_oid, compute_oid("commit", commit), encoder.finish_pack())
        return "ok refs/" in cluster.push_pack(node, REPOSITORY, token, request)

    def run_client(node: str) -> list[str]:
        wins = []
        while time.monotonic() < deadline:
            wins += [node] if try_update(node) else []
            time.sleep(0.01)
        return wins

    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    assert try_update_refs(cluster, "east-1", [(REF_NAME, None, oid)], "")[0] == 200
    tree_oid = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/HEAD")[1]["tree"]
    token = cluster.issue_token(REPOSITORY, [REF_NAME if IS_CONTROL else "refs/heads/*"])
    deadline = time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(4 * len(NODES)) as executor:
        win_counts = collections.Counter(node for wins in executor.map(run_client, 4 * NODES) for node in wins)
    return win_counts["far-1"] >= DURATION_SECONDS / 3, f"wins in {DURATION_SECONDS} s={dict(win_counts)}"


run_test(test_contention, *THREAD_OPTIONS, "--far-rtt", "50ms")
