"""B959: a restore creates a repository under both names, after one export per owner has followed its move.

The export of the former owner comes first. With --control, it comes last.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test


def test_restore(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    for name in ["sender/app", "sender/other"]:
        cluster.create_repository(name)
    check_admin(cluster, "repo", "export", export_directory)
    check_admin(cluster, "repo", "rename", "sender/app", "receiver/app")
    for owner in ["receiver", "sender"] if IS_CONTROL else ["sender", "receiver"]:
        check_admin(cluster, "repo", "export", export_directory, owner)
    check_admin(cluster, "repo", "restore", export_directory)
    names = check_admin(cluster, "repo", "list", "sender").split()
    return names == ["sender/other"], f"the former owner has names={names} after the restore"


run_test(test_restore, *CLUSTER_OPTIONS, "--set", "group_count=4")
