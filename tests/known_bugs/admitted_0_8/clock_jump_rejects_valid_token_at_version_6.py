"""At cluster version 6, a jump of the clocks leaves a valid token rejected after their correction (P133).

It needs libfaketime, and REFQUORUM_TEST_RELEASED_BINARY, the binary of release 0.6.0.
Trigger: a cluster of 0.6.0 gets the new binaries. A token with a TTL of 2 hours is revoked. All clocks are then 5 hours
ahead during another revocation, which prunes that entry, and are corrected.
Expected: a token with a TTL of 1 hour that nobody has revoked is valid. Actual: it gets 401.
With --control, `cluster upgrade` precedes the issue of the tokens.
"""

import glob
import shlex

from cluster_support import IS_CONTROL, REPOSITORY, call_until_answered
from release_support import CLUSTER_OPTIONS, raise_cluster_version, start_at_version_6
from support import NODES, Cluster, Verdict, run_test


def restart_with_clock_offset(cluster: Cluster, offset_seconds: int) -> None:
    libraries = glob.glob("/usr/lib/*-linux-*/faketime/libfaketimeMT.so.1")
    assert libraries, "libfaketime is not installed"
    variables = f"LD_PRELOAD={libraries[0]} FAKETIME={offset_seconds:+d} FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1 NO_FAKE_STAT=1"
    wrapper = cluster.root_directory / f"start-with-offset{offset_seconds:+d}"
    wrapper.write_text(f'#!/bin/sh\nexec env {variables} {shlex.quote(cluster.binary)} "$@"\n')
    wrapper.chmod(0o755)
    cluster.kill_nodes(NODES)
    for node in NODES:
        cluster.run_dev("start", node, "--binary", str(wrapper))
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"


def revoke_token(cluster: Cluster, token: str) -> None:
    status, body = call_until_answered(cluster, "east-1", "POST", "tokens/revoke", {"token": token})
    assert status == 204, f"revocation: status={status}, body={body}"


def test_token(cluster: Cluster) -> Verdict:
    start_at_version_6(cluster)
    if IS_CONTROL:
        raise_cluster_version(cluster)
    cluster.create_repository(REPOSITORY)
    valid_token, revoked_token, other_token = (cluster.issue_token(REPOSITORY, [], hours * 3600) for hours in (1, 2, 20))
    revoke_token(cluster, revoked_token)
    restart_with_clock_offset(cluster, 5 * 3600)
    revoke_token(cluster, other_token)
    restart_with_clock_offset(cluster, 0)
    statuses = [call_until_answered(cluster, "east-1", "GET", f"repos/{REPOSITORY}/refs", token=token)[0] for token in (valid_token, revoked_token)]
    return statuses == [200, 401], f"status of the valid token={statuses[0]}, of the revoked one={statuses[1]}"


run_test(test_token, *CLUSTER_OPTIONS)
