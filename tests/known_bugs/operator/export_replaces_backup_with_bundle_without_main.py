"""One branch with an ambiguous name makes `repo export` replace a complete backup by one without `main`.

Trigger: a client with a `refs/heads/*` token pushes a branch that is named `refs/heads/main`, so its full name is
`refs/heads/refs/heads/main`. Scripts do that when they prefix a name that is already full.
Expected: the export holds every ref. At the least, a failed export leaves the previous backup in place.
Actual: `git bundle create --all` omits `refs/heads/main`. The export installs that bundle before it checks it, and
fails on this and every later run. `repo restore` then exits with 0, and the repository has no `main`.
With --control the additional branch has an ordinary name.
"""

from operator_support import (
    IS_CONTROL, check_admin, create_source, describe_result, get_git_url, list_refs, run_admin, run_git,
    start_second_cluster,
)
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_ambiguous_ref_name(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source"), cluster.root_directory / "backup"
    cluster.create_repository(REPOSITORY)
    url = get_git_url(cluster, REPOSITORY, cluster.issue_token(REPOSITORY, ["refs/heads/*"]))
    run_git(source, "push", url, "main")
    main_oid = list_refs(cluster, REPOSITORY)["refs/heads/main"]
    check_admin(cluster, "repo", "export", export_directory)

    branch = "topic" if IS_CONTROL else "refs/heads/main"
    run_git(source, "push", url, f"main~2:refs/heads/{branch}")
    expected_refs = list_refs(cluster, REPOSITORY)
    export_result = run_admin(cluster, "repo", "export", export_directory, REPOSITORY)

    new_cluster = start_second_cluster(cluster)
    try:
        restore_result = run_admin(new_cluster, "repo", "restore", export_directory, REPOSITORY)
        restored_refs = list_refs(new_cluster, REPOSITORY)
        main_status = new_cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/{main_oid}")[0]
    finally:
        new_cluster.stop_cluster()
    return export_result.returncode == 0 and restored_refs == expected_refs, (
        f"export: {describe_result(export_result)}; restore: {describe_result(restore_result)}; "
        f"restored_refs={sorted(restored_refs)}, status of the former tip of main={main_status}"
    )


run_test(test_ambiguous_ref_name, "--set", "worker_threads=2")
