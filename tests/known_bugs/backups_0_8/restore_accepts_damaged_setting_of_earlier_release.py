"""B950: a restore sets the damaged size limit of a manifest that release 0.7.0 has exported, and exits with 0.

With --control, the current release exports. It needs REFQUORUM_TEST_0_7_BINARY.
"""

from __future__ import annotations

import os

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_restore(cluster: Cluster) -> Verdict:
    export_directory, current_binary = cluster.root_directory / "backup", cluster.binary
    cluster.create_repository("acme/app")
    status, body = cluster.call_api("east-1", "PATCH", "repos/acme/app", {"max_stored_size": 3000000})
    assert status == 200, f"PATCH: status={status}, body={body}"
    cluster.binary = current_binary if IS_CONTROL else os.environ["REFQUORUM_TEST_0_7_BINARY"]
    try:
        check_admin(cluster, "repo", "export", export_directory)
    finally:
        cluster.binary = current_binary
    manifest_file = export_directory / "acme/app@generations/00000001/manifest.json"
    manifest_file.write_text(manifest_file.read_text().replace(":3000000,", ":1000000,"))
    check_admin(cluster, "repo", "delete", "acme/app")
    result = run_admin(cluster, "repo", "restore", export_directory)
    limit = cluster.call_api("east-1", "GET", "repos/acme/app")[1].get("max_stored_size")
    return result.returncode != 0 or limit == 3000000, f"max_stored_size={limit}, {describe_result(result)}"


run_test(test_restore, *CLUSTER_OPTIONS)
