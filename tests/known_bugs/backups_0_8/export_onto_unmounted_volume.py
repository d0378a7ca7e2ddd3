"""An export onto an unmounted backup volume creates its directory below the mount point, and exits with 0.

The next mount hides that generation, so a restore silently returns an older state. With --control, the export names a
symbolic link to the directory, and fails. Needs the permission to mount.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, check_program, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_export(cluster: Cluster) -> Verdict:
    volume, mount_point, link = (cluster.root_directory / name for name in ("volume", "backup", "link"))
    (volume / "git").mkdir(parents=True)
    mount_point.mkdir()
    link.symlink_to(mount_point / "git")
    export_directory = link if IS_CONTROL else mount_point / "git"

    def run_mounted(*arguments: object) -> None:
        check_program("mount", "--bind", volume, mount_point)
        try:
            check_admin(cluster, *arguments)
        finally:
            check_program("umount", mount_point)

    cluster.create_repository("acme/app")
    oid = cluster.commit_file("east-1", "acme/app", None, "file", "first")
    run_mounted("repo", "export", export_directory)
    oid = cluster.commit_file("east-1", "acme/app", oid, "file", "second")
    export = run_admin(cluster, "repo", "export", export_directory)
    check_admin(cluster, "repo", "delete", "acme/app")
    run_mounted("repo", "restore", export_directory)
    is_current = cluster.read_main("east-1", "acme/app") == (200, oid)
    return is_current or export.returncode != 0, f"is_restore_current={is_current}, export: {describe_result(export)}"


run_test(test_export, *CLUSTER_OPTIONS)
