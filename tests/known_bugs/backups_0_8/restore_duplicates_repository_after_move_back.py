"""B1211: a restore creates a repository under two names if it has moved to another owner and back without a change.

Each owner has its own export run, and both runs are repeated after the move back. With --control, a commit follows that move.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test


def test_restore(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    for name in ["sender/app", "receiver/other"]:
        cluster.create_repository(name)
    check_admin(cluster, "repo", "export", export_directory, "sender")
    check_admin(cluster, "repo", "rename", "sender/app", "receiver/app")
    check_admin(cluster, "repo", "export", export_directory, "receiver")
    check_admin(cluster, "repo", "rename", "receiver/app", "sender/app")
    if IS_CONTROL:
        cluster.commit_file("east-1", "sender/app", None, "file", "text")
    for owner in ["sender", "receiver"] * 2:
        check_admin(cluster, "repo", "export", export_directory, owner)
    check_admin(cluster, "repo", "restore", export_directory)
    names = check_admin(cluster, "repo", "list", "receiver").split()
    return names == ["receiver/other"], f"the former owner has names={names} after the restore"


run_test(test_restore, *CLUSTER_OPTIONS, "--set", "group_count=4")
