"""B953: a restore without `--overwrite` creates the deleted only branch of a repository again.

The repository has no checkpoint, its settings change after the deletion, and the deletion leaves the ref history.
The nodes have a `retention` of 5 s. With --control, the settings do not change.
"""

from __future__ import annotations

from cluster_support import REPOSITORY, create_commit, list_refs, update_refs
from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, describe_result, run_admin
from support import Cluster, Verdict, run_test, wait_until

BRANCH = "refs/heads/topic"


def test_restore(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    cluster.create_repository(REPOSITORY)
    oid = create_commit(cluster, "east-1", BRANCH, None, "text")
    check_admin(cluster, "repo", "export", export_directory)
    update_refs(cluster, "east-1", [(BRANCH, oid, None)])
    for limit in [] if IS_CONTROL else [1 << 30, None]:
        status, body = cluster.call_api("east-1", "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": limit})
        assert status == 200, f"PATCH: status={status}, body={body}"

    def collect_history() -> bool:
        run_admin(cluster, "repo", "gc", REPOSITORY)
        return not check_admin(cluster, "repo", "history", REPOSITORY, BRANCH)

    assert wait_until(collect_history, 60), "the ref history is not empty after 60 s"
    result = run_admin(cluster, "repo", "restore", export_directory)
    names = list(list_refs(cluster))
    return not names, f"refs={names} after the restore: {describe_result(result)}"


run_test(test_restore, *CLUSTER_OPTIONS, "--set", "retention=5s")
