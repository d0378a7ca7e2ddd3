"""A repository that ordinary pushes have built is exported with success, and its restore is rejected for good.

Trigger: 600 commits each change one cell of a 7 MB table whose other cells are 0. `git push` sends them in six
pushes. All settings have their defaults.
Expected: `repo restore` recreates the repository in a new cluster.
Actual: the restore sends the whole history as one pack, which exceeds `max_expanded_size`. That limit has no
configuration key, so no option or repetition of the command helps. `repo import` of the source fails in the same way.
With --control the history has 100 commits.
"""

import subprocess

from operator_support import (
    ENVIRONMENT, IS_CONTROL, check_admin, create_source, describe_result, get_git_url, list_refs, run_admin, run_git,
    start_second_cluster,
)
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
COMMITS_PER_PUSH = 100


def test_restore_of_incremental_history(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source", 1), cluster.root_directory / "backup"
    cluster.create_repository(REPOSITORY)
    table = bytearray((b"0," * 49 + b"0\n") * 70_000)
    for push_index in range(1 if IS_CONTROL else 6):
        command = ["git", "-C", source, "fast-import", "--quiet"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=ENVIRONMENT) as process:
            assert process.stdin
            for index in range(COMMITS_PER_PUSH):
                table[2 * (push_index * COMMITS_PER_PUSH + index)] = ord("1")
                parent = b"" if index else b"from refs/heads/main^0\n"
                process.stdin.write(b"commit refs/heads/main\ncommitter A <a@example.com> 1700000000 +0000\n")
                process.stdin.write(b"data 6\nUpdate\n%sM 100644 inline table.csv\ndata %d\n" % (parent, len(table)))
                process.stdin.write(table)
        run_git(source, "push", get_git_url(cluster, REPOSITORY), "main")
    export_output = check_admin(cluster, "repo", "export", export_directory, REPOSITORY)
    bundle_size = (export_directory / f"{REPOSITORY}.bundle").stat().st_size
    new_cluster = start_second_cluster(cluster)
    try:
        restore_result = run_admin(new_cluster, "repo", "restore", export_directory)
        is_restored = list_refs(new_cluster, REPOSITORY) == list_refs(cluster, REPOSITORY)
    finally:
        new_cluster.stop_cluster()
    return is_restored, f"export: {export_output!r}, bundle_size={bundle_size}; restore: {describe_result(restore_result)}"


run_test(test_restore_of_incremental_history, "--set", "worker_threads=2")
