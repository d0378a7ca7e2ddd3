"""B503, remainder: an erasure in a new cluster names no fork that was restored from an export of release 0.7.0.

With --control, the current release exports. It needs REFQUORUM_TEST_0_7_BINARY.
"""

from __future__ import annotations

import os

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test


def test_erasure(cluster: Cluster) -> Verdict:
    export_directory, current_binary = cluster.root_directory / "backup", cluster.binary
    cluster.create_repository("acme/app")
    cluster.commit_file("east-1", "acme/app", None, "secret", "password")
    status, body = cluster.call_api("east-1", "PUT", "repos/acme/fork", {"source": {"repository": "acme/app"}})
    assert status == 201, f"fork: status={status}, body={body}"
    cluster.binary = current_binary if IS_CONTROL else os.environ["REFQUORUM_TEST_0_7_BINARY"]
    try:
        check_admin(cluster, "repo", "export", export_directory)
    finally:
        cluster.binary = current_binary
    cluster.stop_cluster()
    cluster.directory = cluster.root_directory / "new-cluster"
    cluster.start_cluster(tuple(CLUSTER_OPTIONS))
    check_admin(cluster, "repo", "restore", export_directory)
    output = check_admin(cluster, "repo", "gc", "acme/app", "--retention", "0s")
    return "acme/fork" in output, f"the erasure of the source prints {output!r}"


run_test(test_erasure, *CLUSTER_OPTIONS)
