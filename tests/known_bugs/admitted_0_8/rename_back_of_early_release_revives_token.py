"""A token that a rename back has revived on release 0.2.0 stays valid after the upgrade (P67).

It needs REFQUORUM_TEST_0_2_BINARY, the binary of release 0.2.0.
Trigger: that release renames a repository, which ends its token, and renames it back. The cluster is then upgraded.
Expected: the token stays invalid. Actual: it reads the repository.
With --control, both renames follow the upgrade.
"""

from cluster_support import IS_CONTROL, REPOSITORY, call_until_answered
from release_support import CLUSTER_OPTIONS, raise_cluster_version, replace_binaries, start_release
from support import Cluster, Verdict, run_test


def rename_and_restore_name(cluster: Cluster) -> None:
    for old_name, new_name in ((REPOSITORY, "acme/other"), ("acme/other", REPOSITORY)):
        status, body = call_until_answered(cluster, "east-1", "POST", f"repos/{old_name}/rename", {"name": new_name})
        assert status == 200, f"rename to {new_name}: status={status}, body={body}"


def test_token(cluster: Cluster) -> Verdict:
    start_release(cluster, "REFQUORUM_TEST_0_2_BINARY")
    cluster.create_repository(REPOSITORY)
    token = cluster.issue_token(REPOSITORY, [])
    if not IS_CONTROL:
        rename_and_restore_name(cluster)
    replace_binaries(cluster)
    raise_cluster_version(cluster)
    if IS_CONTROL:
        rename_and_restore_name(cluster)
    status = call_until_answered(cluster, "east-1", "GET", f"repos/{REPOSITORY}/refs", token=token)[0]
    return status in (401, 403, 404), f"status of a read with the token={status}"


run_test(test_token, *CLUSTER_OPTIONS)
