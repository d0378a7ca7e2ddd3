"""The `repo export` of release 0.6.0 exports a repository whose restore is unfinished, and exits with 0.

It does not know `transfer_state`. With --control, the current release exports. It needs REFQUORUM_TEST_RELEASED_BINARY.
"""

import os

from cluster_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_export(cluster: Cluster) -> Verdict:
    status, body = cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}", {"transfer_state": "restoring"})
    assert status == 201, f"creation: status={status}, body={body}"
    current_binary = cluster.binary
    cluster.binary = current_binary if IS_CONTROL else os.environ["REFQUORUM_TEST_RELEASED_BINARY"]
    try:
        result = run_admin(cluster, "repo", "export", cluster.root_directory / "backup", REPOSITORY)
    finally:
        cluster.binary = current_binary
    return result.returncode != 0, f"the export has {describe_result(result)}"


run_test(test_export, *THREAD_OPTIONS)
