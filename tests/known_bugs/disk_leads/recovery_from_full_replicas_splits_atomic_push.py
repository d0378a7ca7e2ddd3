"""`cluster recover --related-refs revert` must undo an atomic push as a whole, or name the refs that it leaves.

Trigger: an atomic push advances main and deletes a branch. It does not fit on two nodes, nor does the next push to main. The
other three disks are lost. The test needs the permission to mount a tmpfs.
Expected: both refs have their values from before that push, as in release 1b3f89e, or `related_refs` names the branch.
Actual: main is reverted, the branch stays deleted, and `related_refs` is empty.
Control: the two nodes are down during the pushes instead of full.
"""

import os
import time

from disk_leads_support import IS_CONTROL, MIB, build_commit_pack, mount_small_disks, push_blobs, read_free_mib
from support import NULL_OID, Cluster, Verdict, encode_packet, run_test, wait_until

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
        main_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        branch_oid = push_blobs(cluster, "east-1", REPOSITORY, BRANCH, None, [b"release"])
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30), "the replicas have not converged"
        if IS_CONTROL:
            cluster.kill_nodes(SOURCES)
        for node in SOURCES:
            fill_disk(cluster, node, 20)
        oid, _, pack = build_commit_pack([os.urandom(6 * MIB)], main_oid)
        commands = [f"{main_oid} {oid} {MAIN}\0report-status atomic", f"{branch_oid} {NULL_OID} {BRANCH}"]
        request = b"".join(map(encode_packet, commands)) + b"0000" + pack
        is_pushed = wait_until(lambda: f"ok {MAIN}" in cluster.push_pack("east-1", REPOSITORY, cluster.admin_token, request), 15)
        assert is_pushed, "the atomic push is refused"
        time.sleep(2)
        push_blobs(cluster, "east-1", REPOSITORY, MAIN, oid, [b"next"])
        time.sleep(5)
        report, refs = recover_cluster(cluster, SOURCES if IS_CONTROL else [])
        expected_refs, related_refs = {MAIN: main_oid, BRANCH: branch_oid}, report.get("related_refs")
        return refs == expected_refs or bool(related_refs), f"refs={refs}, expected={expected_refs}, related_refs={related_refs}"


run_test(test_recovery, "--set", "group_count=4", "--set", "worker_threads=2")
