"""`git push --all` with a scoped token fails for an unchanged branch in a directory of more than 64.

Trigger: the client has a local copy of one of 65 branches under `feature/`, which its token may not write.
Expected: Git exits with 0 (P85). Actual: the advertisement omits the directory, so Git sends a creation, which is rejected.
With --control, the directory has 64 branches.
"""

from pushes_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, WorkTree, build_url, describe_result, update_refs
from support import Cluster, Verdict, run_test


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    address, work_tree = cluster.addresses["east-1"], WorkTree(cluster)
    oid = work_tree.create_commit("Base")
    work_tree.run_git("push", build_url(address, cluster.admin_token), "main")
    update_refs(cluster, [(f"refs/heads/feature/{index}", None, oid) for index in range(64 if IS_CONTROL else 65)])
    for name in ["feature/0", "agent"]:
        work_tree.run_git("branch", name)
    push = work_tree.try_git("push", "--all", build_url(address, cluster.issue_token(REPOSITORY, ["refs/heads/agent"])))
    return push.returncode == 0, describe_result(push)


run_test(test_push, *CLUSTER_OPTIONS)
