"""A restore of a whole directory recreates a repository that was deleted before the last export, without a warning.

Nothing in the export says that the name had no repository at that time. With --control, the repository is not deleted.
"""

from cluster_support import IS_CONTROL, THREAD_OPTIONS, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_restore(cluster: Cluster) -> Verdict:
    def check_command(*arguments: object) -> str:
        result = run_admin(cluster, "repo", *arguments)
        assert result.returncode == 0, f"{arguments[0]}: {describe_result(result)}"
        return result.stdout

    export_directory = cluster.root_directory / "backup"
    for name in ["acme/app", "acme/old"]:
        cluster.create_repository(name)
        cluster.commit_file("east-1", name, None, "file", name)
    check_command("export", export_directory)
    if not IS_CONTROL:
        check_command("delete", "acme/old")
    check_command("export", export_directory)
    expected_names = check_command("list").split()
    for name in expected_names:
        check_command("delete", name)
    check_command("restore", export_directory)
    names = check_command("list").split()
    return names == expected_names, f"the last export had {expected_names}, and its restore has {names}"


run_test(test_restore, *THREAD_OPTIONS)
