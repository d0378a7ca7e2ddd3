"""B607, remainder: an export without the state directory of the earlier ones writes below an unmounted volume, and exits with 0.

Each export has a new `XDG_STATE_HOME`, as in a new container. With --control, they share one. Needs the permission to mount.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, ENVIRONMENT, IS_CONTROL, check_admin, check_program, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_export(cluster: Cluster) -> Verdict:
    volume, mount_point = cluster.root_directory / "volume", cluster.root_directory / "backup"
    volume.mkdir()
    mount_point.mkdir()
    cluster.create_repository("acme/app")
    cluster.commit_file("east-1", "acme/app", None, "file", "first")
    ENVIRONMENT["XDG_STATE_HOME"] = str(cluster.root_directory / "state")
    check_program("mount", "--bind", volume, mount_point)
    try:
        check_admin(cluster, "repo", "export", mount_point / "git")
    finally:
        check_program("umount", mount_point)
    ENVIRONMENT["XDG_STATE_HOME"] = str(cluster.root_directory / ("state" if IS_CONTROL else "new-state"))
    export = run_admin(cluster, "repo", "export", mount_point / "git")
    return export.returncode != 0, f"export without its volume: {describe_result(export)}"


run_test(test_export, *CLUSTER_OPTIONS)
