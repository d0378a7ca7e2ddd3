"""An export onto a full disk hides the last backup of a renamed repository, and a pruning then deletes it.

An exported repository is renamed, and a small one takes its name. The next export has space only for the small one, and
fails. A restore then exits with 0 without the renamed repository. `prune-exports --keep 0s` deletes its only backup.
`--control` leaves the former name unused. It needs the permission to mount.
"""

import os

from cluster_support import IS_CONTROL, MAIN, THREAD_OPTIONS, check_program, describe_result, run_admin
from disk_support import push_blobs
from support import Cluster, Verdict, run_test


def test_export(cluster: Cluster) -> Verdict:
    def check_command(*arguments: object) -> str:
        result = run_admin(cluster, "repo", *arguments)
        assert result.returncode == 0, f"{arguments[0]}: {describe_result(result)}"
        return result.stdout

    def delete_repositories() -> None:
        for name in check_command("list").split():
            check_command("delete", name)

    def restore_directory() -> bool:
        """Returns whether the restore has the commit of the renamed repository."""
        delete_repositories()
        check_command("restore", export_directory)
        return any(cluster.read_main("east-1", name)[1] == oid for name in check_command("list").split())

    export_directory = cluster.root_directory / "backup"
    export_directory.mkdir()
    check_program("mount", "-t", "tmpfs", "-o", "size=3M", "tmpfs", export_directory)
    try:
        cluster.create_repository("acme/app")
        oid = push_blobs(cluster, "east-1", "acme/app", MAIN, None, [os.urandom(2 << 20)])
        check_command("export", export_directory)
        check_command("rename", "acme/app", "acme/legacy")
        if not IS_CONTROL:
            cluster.create_repository("acme/app")
            cluster.commit_file("east-1", "acme/app", None, "file", "Rewrite")
        result = run_admin(cluster, "repo", "export", export_directory, "--jobs", "1")
        assert result.returncode == 1 and "No space left" in result.stdout, describe_result(result)
        is_restored = restore_directory()
        check_command("prune-exports", export_directory, "--keep", "0s")
        bundle_size = sum(path.stat().st_size for path in export_directory.rglob("*.bundle"))
    finally:
        check_program("umount", export_directory)
    return is_restored and bundle_size > 2 << 20, f"is_restored={is_restored}, bundle_size={bundle_size} after the pruning"


run_test(test_export, *THREAD_OPTIONS)
