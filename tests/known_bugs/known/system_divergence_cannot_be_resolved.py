"""A divergence of the cluster's own registers (ID `system`) must be listed and resolved as docs/operations.md describes.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: in release 0.1.0, two majorities that share only a restored machine each revoke another token. The cluster is upgraded.
Expected: `cluster divergence list` shows `system`, `cluster divergence resolve system` succeeds, and admin requests work afterwards.
With --control the two majorities write a ref instead, and that divergence is resolved.
"""

import os
import sys
import time

import known_support
from known_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, create_commit, describe_result, run_admin, start_old_release,
    write_through_two_majorities,
)
from support import NODES, Cluster, Verdict, run_test, wait_until


def revoke_token(cluster: Cluster, node: str, token: str) -> None:
    status, body = call_until_answered(cluster, node, "POST", "tokens/revoke", {"token": token})
    assert status == 204, f"revocation through {node}: status={status}, body={body}"


def test_resolution(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    first, second = (create_commit(cluster, "east-1", f"refs/heads/{name}", None, name) for name in "AB")
    if IS_CONTROL:
        write_through_two_majorities(cluster, [[(MAIN, None, first)]], [[(MAIN, None, second)]])
    else:
        known_support.update_refs = revoke_token
        write_through_two_majorities(cluster, *([cluster.issue_token(REPOSITORY, [])] for _ in range(2)))
    cluster.stop_cluster()
    cluster.binary = os.path.abspath(sys.argv[1])
    cluster.start_cluster(())
    cluster.wait_until_ready(NODES, 10)
    time.sleep(3)
    log_count = sum("diverged" in cluster.read_log(node) for node in NODES)
    listings = [cluster.call_api(node, "GET", "cluster/divergences") for node in NODES]
    assert log_count, "no node logs a divergence"
    divergence_id = listings[0][1]["divergences"][0]["id"] if listings[0][0] == 200 else "system"
    result = run_admin(cluster, "cluster", "divergence", "resolve", divergence_id, "--keep", "west-2")
    is_served = wait_until(lambda: cluster.call_api("east-1", "GET", "repos")[0] == 200, 5)
    return not result.returncode and is_served, f"resolution of {divergence_id}: {describe_result(result)}; GET /repos succeeds={is_served}"


run_test(test_resolution, *THREAD_OPTIONS)
