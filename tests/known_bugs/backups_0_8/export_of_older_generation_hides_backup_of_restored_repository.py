"""B1261: an export hides, and a pruning deletes, the only backup of a restored and renamed repository, if an older generation has its name.

With --control, one export directly follows the restore.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test

OPTIONS = (*CLUSTER_OPTIONS, "--set", "group_count=4")


def replace_cluster(cluster: Cluster, directory_name: str) -> None:
    cluster.stop_cluster()
    cluster.directory = cluster.root_directory / directory_name
    cluster.start_cluster(OPTIONS)


def test_export(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    cluster.create_repository("acme/app")
    old_oid = cluster.commit_file("east-1", "acme/app", None, "file", "first generation")
    check_admin(cluster, "repo", "export", export_directory, "acme")
    oid = cluster.commit_file("east-1", "acme/app", old_oid, "file", "second generation")
    check_admin(cluster, "repo", "export", export_directory, "acme")

    replace_cluster(cluster, "second")
    check_admin(cluster, "repo", "restore", export_directory)
    if IS_CONTROL:
        check_admin(cluster, "repo", "export", export_directory, "acme")
    check_admin(cluster, "repo", "rename", "acme/app", "archive/app")
    check_admin(cluster, "repo", "restore", export_directory, "acme/app", "--generation", "1")
    check_admin(cluster, "repo", "export", export_directory, "acme")
    check_admin(cluster, "repo", "prune-exports", export_directory, "--keep", "0s")
    has_backup = any(oid in path.read_text() for path in export_directory.glob("acme/*/*/refs"))

    replace_cluster(cluster, "third")
    check_admin(cluster, "repo", "restore", export_directory)
    status, actual_oid = cluster.read_main("east-1", "archive/app")
    return has_backup and actual_oid == oid, f"has_backup={has_backup} after the pruning; the restored archive/app has status={status}"


run_test(test_export, *OPTIONS)
