"""An export and a restore remove a repository's `max_stored_size` without a message.

Trigger: `repo update --max-stored-size 1MiB`, an export, and a restore into a new cluster.
Expected: the restored repository has the limit.
Actual: both commands exit with 0, and the restored repository has no limit.
With --control the repository has no limit.
"""

from operator_support import IS_CONTROL, check_admin, create_source, get_settings, start_second_cluster
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_restored_size_limit(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    check_admin(cluster, "repo", "import", REPOSITORY, create_source(cluster.root_directory / "source"))
    check_admin(cluster, "repo", "update", REPOSITORY, "--max-stored-size", "none" if IS_CONTROL else "1MiB")
    check_admin(cluster, "repo", "export", export_directory, REPOSITORY)
    new_cluster = start_second_cluster(cluster)
    try:
        check_admin(new_cluster, "repo", "restore", export_directory)
        expected, actual = (get_settings(item, REPOSITORY)["max_stored_size"] for item in (cluster, new_cluster))
    finally:
        new_cluster.stop_cluster()
    return actual == expected, f"max_stored_size: expected={expected}, actual={actual}"


run_test(test_restored_size_limit, "--set", "worker_threads=2")
