"""After an upgrade from 0.1.0, `repo export` reports success for repositories that `repo restore` cannot recreate.

Usage: successful_export_cannot_be_restored.py BINARY [--old-binary=PATH] [--control]

Trigger: release 0.1.0 has accepted one of these in a repository: the branch `HEAD`, which
`git push origin HEAD:refs/heads/HEAD` creates; a `.gitattributes` line of 3,000 bytes; a ref of 40 components.
Stock Git clones all three repositories, and `repo verify` calls the last one `consistent`.
Expected: a repository that the export reports as `exported` gets at least its `main` back from a restore.
Actual: the export exits with 0 and gives no warning. The restore fails for all three, and restores no ref. Its message
recommends `--skip-invalid-refs`, which `repo restore` does not have.
With --control the repositories have only `main`.
"""

import json

from operator_support import (
    IS_CONTROL, create_source, get_git_url, list_refs, run_admin, run_git, start_old_release, start_second_cluster,
    upgrade_cluster,
)
from support import Cluster, Verdict, run_test

REPOSITORIES = ["acme/head", "acme/attributes", "acme/deep"]


def test_restore_of_old_data(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    source, export_directory = create_source(cluster.root_directory / "source"), cluster.root_directory / "backup"
    for repository in REPOSITORIES:
        cluster.create_repository(repository)
        run_git(source, "push", get_git_url(cluster, repository), "main")
    if not IS_CONTROL:
        run_git(source, "push", get_git_url(cluster, "acme/head"), "HEAD:refs/heads/HEAD")
        run_git(source, "push", get_git_url(cluster, "acme/deep"), "HEAD:refs/heads/" + "/".join("d" * 38))
        (source / ".gitattributes").write_text("x" * 3000 + " text\n")
        run_git(source, "add", ".gitattributes")
        run_git(source, "commit", "--message", "Add attributes")
        run_git(source, "push", get_git_url(cluster, "acme/attributes"), "main")
    upgrade_cluster(cluster)
    clone_errors = [error for name in REPOSITORIES if (error := cluster.find_clone_error("east-1", name))]
    assert not clone_errors, clone_errors

    export_result = run_admin(cluster, "repo", "export", export_directory, "acme", "--json")
    outcomes = [json.loads(line) for line in export_result.stdout.splitlines()]
    exported_names = [outcome["repository"] for outcome in outcomes if not outcome["is_failure"]]
    new_cluster = start_second_cluster(cluster)
    try:
        restore_result = run_admin(new_cluster, "repo", "restore", export_directory)
        lost_names = sorted(name for name in exported_names if "refs/heads/main" not in list_refs(new_cluster, name))
    finally:
        new_cluster.stop_cluster()
    print(restore_result.stdout)
    return not lost_names, (
        f"export exit_code={export_result.returncode}, restore exit_code={restore_result.returncode}, "
        f"exported repositories without main after the restore={lost_names}"
    )


run_test(test_restore_of_old_data, "--set", "worker_threads=2")
