"""B1210: a restore creates a deleted branch again, although the last successful export has found the repository without it.

Each owner has its own export run. The repository moves to a second owner, whose run finds a temporary branch. It moves
back without that branch, so the first owner's run reports `unchanged`, and then moves to the second owner again.
With --control, a commit precedes the move back, so that run writes a generation.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test

FIRST_NAME = "sender/app"
SECOND_NAME = "receiver/app"
BRANCH = "refs/heads/topic"


def test_restore(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"

    def update_branch(old_oid: str | None, new_oid: str | None) -> None:
        request = {"updates": [{"name": BRANCH, "old_oid": old_oid, "new_oid": new_oid}]}
        status, body = cluster.call_api("east-1", "POST", f"repos/{SECOND_NAME}/ref-transactions", request)
        assert status == 200, f"update of {BRANCH}: status={status}, body={body}"

    for name in [FIRST_NAME, "sender/other"]:
        cluster.create_repository(name)
    oid = cluster.commit_file("east-1", FIRST_NAME, None, "file", "first")
    check_admin(cluster, "repo", "export", export_directory, "sender")
    check_admin(cluster, "repo", "rename", FIRST_NAME, SECOND_NAME)
    update_branch(None, oid)
    check_admin(cluster, "repo", "export", export_directory, "receiver")
    update_branch(oid, None)
    if IS_CONTROL:
        cluster.commit_file("east-1", SECOND_NAME, oid, "file", "second")
    for old_name, new_name in [(SECOND_NAME, FIRST_NAME), (FIRST_NAME, SECOND_NAME)]:
        check_admin(cluster, "repo", "rename", old_name, new_name)
        check_admin(cluster, "repo", "export", export_directory, "sender")
    check_admin(cluster, "repo", "delete", SECOND_NAME)
    check_admin(cluster, "repo", "restore", export_directory)
    responses = {name: cluster.call_api("east-1", "GET", f"repos/{name}/refs") for name in [FIRST_NAME, SECOND_NAME]}
    assert all(status in (200, 404) for status, _ in responses.values()), f"listings: {responses}"
    refs = {name: [ref["name"] for ref in body["refs"]] for name, (status, body) in responses.items() if status == 200}
    return ["refs/heads/main"] in refs.values(), f"refs={refs} after the restore"


run_test(test_restore, *CLUSTER_OPTIONS, "--set", "group_count=4")
