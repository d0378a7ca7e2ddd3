"""B1162: the `repo export` of release 0.2.0 exports a repository whose import is unfinished, and exits with 0.

REFQUORUM_TEST_0_2_BINARY is the path of that release. With --control, the tested binary exports the repository.
"""

from __future__ import annotations

import os

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, describe_result, run_admin
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_export(cluster: Cluster) -> Verdict:
    status, body = cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}", {"transfer_state": "importing"})
    assert status == 201, f"PUT: status={status}, body={body}"
    cluster.commit_file("east-1", REPOSITORY, None, "file", "text")
    binary = "" if IS_CONTROL else os.environ["REFQUORUM_TEST_0_2_BINARY"]
    result = run_admin(cluster, "repo", "export", cluster.root_directory / "backup", REPOSITORY, binary=binary)
    return result.returncode != 0, describe_result(result)


run_test(test_export, *CLUSTER_OPTIONS, "--set", "group_count=4")
