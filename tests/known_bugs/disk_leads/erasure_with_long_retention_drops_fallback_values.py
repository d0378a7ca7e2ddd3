"""`repo gc --retention 7d` must keep the value that a ref had seconds ago, also on a full replica.

Trigger: one push to a branch does not fit on two nodes. The operator runs an erasure with a retention of 7 days. The other three
disks are lost. The test needs the permission to mount a tmpfs.
Expected: the erasure removes no object, and the recovery returns the branch to its previous value, as in release 1b3f89e.
Actual: both full replicas remove all objects of the branch, and the recovery deletes it.
Control: the same collection without `erase`.
"""

import os
import time

from disk_leads_support import IS_CONTROL, MIB, mount_small_disks, push_blobs, read_free_mib
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY, MAIN, BRANCH = "acme/app", "refs/heads/main", "refs/heads/release"
SOURCES, LOST_NODES = ["east-2", "west-2"], ["east-1", "west-1", "far-1"]


def fill_disk(cluster: Cluster, node: str, free_mib: float) -> None:
    with open(cluster.get_node_directory(node) / "data/filler", "ab") as file:
        os.posix_fallocate(file.fileno(), 0, int((read_free_mib(cluster, node) - free_mib) * MIB))


def recover_cluster(cluster: Cluster, stopped_sources: list[str]) -> tuple[dict, dict[str, str]]:
    """Erases the disks of LOST_NODES, and returns the report of the recovery and the resulting refs."""
    cluster.kill_nodes(LOST_NODES)
    for node in LOST_NODES:
        cluster.erase_disk(node)
    for node in SOURCES:
        (cluster.get_node_directory(node) / "data/filler").unlink(missing_ok=True)
    cluster.start_nodes(LOST_NODES + stopped_sources)
    time.sleep(5)
    request = {"accept_data_loss": True, "related_refs": "revert"}
    status, report = cluster.call_api("east-2", "POST", "cluster/recover", request)
    if status == 422:
        # Release 1b3f89e has no `related_refs` field.
        status, report = cluster.call_api("east-2", "POST", "cluster/recover", {"accept_data_loss": True})
    assert status == 200 and report["map_version"], f"status={status}, report={report}"
    assert wait_until(lambda: cluster.read_main("east-1", REPOSITORY)[0] == 200, 30), "main is unreadable"
    refs = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/refs")[1]["refs"]
    return report, {ref["name"]: ref["oid"] for ref in refs}


def test_recovery(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, dict.fromkeys(SOURCES, 256)):
        cluster.create_repository(REPOSITORY)
        cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        expected_oid = push_blobs(cluster, "east-1", REPOSITORY, BRANCH, None, [b"release"])
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30), "the replicas have not converged"
        for node in SOURCES:
            fill_disk(cluster, node, 20)
        push_blobs(cluster, "east-1", REPOSITORY, BRANCH, expected_oid, [os.urandom(6 * MIB)])
        time.sleep(5)
        request = {"retention_seconds": 7 * 86400, "erase": not IS_CONTROL}
        status, body = cluster.call_api("east-2" if IS_CONTROL else "east-1", "POST", f"repos/{REPOSITORY}/gc", request)
        refs = recover_cluster(cluster, [])[1]
        return refs.get(BRANCH) == expected_oid, f"{BRANCH}={refs.get(BRANCH)}, expected={expected_oid}; gc: status={status}, body={body}"


run_test(test_recovery, "--set", "group_count=4", "--set", "worker_threads=2")
