"""`repo export` removes the bundle of a deleted repository once another repository has its name.

Trigger: a repository is exported, deleted by mistake and created again, empty, as provisioning does. The next nightly
export writes to the same directory.
Expected: some bundle in the export directory still has the commits of the deleted repository.
Actual: the export prints `exported 0 refs`, exits with 0, and deletes the only bundle. After `retention` no copy remains.
With --control the name is not created again.
"""

from operator_support import (
    IS_CONTROL, check_admin, create_source, describe_result, run_admin, run_git, run_program,
)
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_export_after_recreation(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source"), cluster.root_directory / "backup"
    check_admin(cluster, "repo", "import", REPOSITORY, source)
    check_admin(cluster, "repo", "export", export_directory)
    check_admin(cluster, "repo", "delete", REPOSITORY)
    if not IS_CONTROL:
        check_admin(cluster, "repo", "create", REPOSITORY)
    result = run_admin(cluster, "repo", "export", export_directory)
    oid, files = run_git(source, "rev-parse", "main"), [path for path in export_directory.rglob("*") if path.is_file()]
    is_kept = any(oid in run_program("git", "ls-remote", path).stdout for path in files)
    return is_kept, f"export: {describe_result(result)}; files={sorted(path.name for path in files)}"


run_test(test_export_after_recreation, "--set", "worker_threads=2")
