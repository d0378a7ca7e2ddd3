"""A restore without `--overwrite` creates a deleted branch again if the repository has neither refs nor a checkpoint.

The repository gets its only branch from a client, and is exported. The client deletes that branch.
With --erase, an erasure follows the deletion, and the test passes.
With --control, the repository keeps a second branch.
"""

import sys

from cluster_support import (
    IS_CONTROL,
    MAIN,
    REPOSITORY,
    THREAD_OPTIONS,
    create_commit,
    describe_result,
    list_refs,
    run_admin,
    update_refs,
)
from support import Cluster, Verdict, run_test

BRANCH = "refs/heads/leak"


def test_restore(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    cluster.create_repository(REPOSITORY)
    oid = create_commit(cluster, "east-1", BRANCH, None, "secret")
    if IS_CONTROL:
        create_commit(cluster, "east-1", MAIN, None, "text")
    result = run_admin(cluster, "repo", "export", export_directory)
    assert result.returncode == 0, f"export: {describe_result(result)}"
    update_refs(cluster, "east-1", [(BRANCH, oid, None)])
    if "--erase" in sys.argv:
        result = run_admin(cluster, "repo", "gc", REPOSITORY, "--retention", "0s")
        assert result.returncode == 0, f"erasure: {describe_result(result)}"
    result = run_admin(cluster, "repo", "restore", export_directory)
    names = list(list_refs(cluster))
    return BRANCH not in names, f"refs={names} after the restore: {describe_result(result)}"


run_test(test_restore, *THREAD_OPTIONS)
