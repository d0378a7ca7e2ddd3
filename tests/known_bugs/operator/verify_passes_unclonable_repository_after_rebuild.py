"""`repo verify` reports an unclonable repository as `consistent` if the called node has rebuilt its disk.

Usage: verify_passes_unclonable_repository_after_rebuild.py BINARY [--old-binary=PATH] [--control]

Trigger: release 0.1.0 has accepted a branch whose name has 252 bytes. After the upgrade, the disk of east-1 is replaced.
Expected: `repo verify` through east-1 still exits with 1 and reports `unclonable`.
Actual: it exits with 0 and reports `consistent`, and `refquorum_unclonable_repositories` of that node is 0. The node
completed its only audit while it was empty, and does not audit the repositories that it copies.
With --control east-1 restarts with its disk.
"""

from operator_support import (
    IS_CONTROL, describe_result, run_admin, start_old_release, upgrade_cluster,
)
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_verify_after_rebuild(cluster: Cluster) -> Verdict:
    def is_reported() -> bool:
        return "unclonable" in run_admin(cluster, "repo", "verify", REPOSITORY, node="east-1").stdout

    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    update = {"name": "refs/heads/" + "x" * 252, "old_oid": None, "new_oid": oid}
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": [update]})[0] == 200
    upgrade_cluster(cluster)
    assert wait_until(is_reported, 30), "the audit after the upgrade has not reported the ref"

    cluster.kill_nodes(["east-1"])
    if not IS_CONTROL:
        cluster.erase_disk("east-1")
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES, 60), "east-1 is not ready"
    is_passed = wait_until(is_reported, 30)
    result = run_admin(cluster, "repo", "verify", REPOSITORY, node="east-1")
    return is_passed, f"verify through east-1: {describe_result(result)[:120]}"


run_test(test_verify_after_rebuild, "--set", "worker_threads=2")
