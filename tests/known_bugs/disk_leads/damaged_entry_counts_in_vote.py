"""A replica must not vote with an object that it has found to be damaged.

Trigger: a push through east-1 is rejected after its validation, which leaves its blob on east-1 only. One byte of that
blob is damaged, and a read lets east-1 detect it. The client pushes the same objects through west-1 while west-2 and
far-1 are down. east-2 and west-1 then lose their disks.
Expected: the blob can be fetched: it was intact in the acknowledged push, and only two replicas failed after it.
Actual: the repair ends without a change because a majority lacks the blob. east-1 drops the intact copy as a
duplicate and votes. The blob is lost, and the repository cannot be cloned through any node.
Control: the same without the damage.
"""

import os
import time

from disk_leads_support import (
    IS_CONTROL,
    build_commit_pack,
    damage_blob,
    list_marker_offsets,
    push_blobs,
    push_commit,
    stop_gracefully,
)
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
LOST_NODES = ["east-2", "west-1"]


def test_damaged_entry(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    content = os.urandom(200_000)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    rejected_oid, blob_oids, pack = build_commit_pack([content], first_oid)
    # A branch must point to a commit.
    report = push_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", first_oid, blob_oids[0], pack)
    assert "ng refs/heads/main" in report, f"first push: {report!r}"
    stop_gracefully(cluster, "east-1")
    holders = [node for node in NODES if list_marker_offsets(cluster, node, content[100:132])]
    if not holders:
        return True, "the rejected push stored no blob"
    if not IS_CONTROL:
        damage_blob(cluster, "east-1", content)
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES), "east-1 is not ready after its restart"
    path = f"/api/v1/repos/{REPOSITORY}/files/d00000/f0000000?revision={rejected_oid}"
    cluster.send_request("east-1", "GET", path)
    time.sleep(3)
    is_detected = "repairing an object" in cluster.read_log("east-1")
    assert is_detected != IS_CONTROL, f"is_detected={is_detected}"

    cluster.kill_nodes(["west-2", "far-1"])
    time.sleep(2)
    push_blobs(cluster, "west-1", REPOSITORY, "refs/heads/main", first_oid, [content])
    time.sleep(3)
    cluster.kill_nodes(LOST_NODES)
    for node in LOST_NODES:
        cluster.erase_disk(node)
    cluster.start_nodes([*LOST_NODES, "west-2", "far-1"])
    wait_until(lambda: not any(cluster.find_clone_error(node, REPOSITORY) for node in NODES), 30)
    errors = {node: error for node in NODES if (error := cluster.find_clone_error(node, REPOSITORY))}
    intact_nodes = [node for node in NODES if list_marker_offsets(cluster, node, content[100:132])]
    return not errors, (
        f"holders of the rejected blob={holders}, nodes with an intact copy at the end={intact_nodes}, "
        f"failed clones={len(errors)} of 5, first error={list(errors.values())[:1]}"
    )


run_test(test_damaged_entry, "--set", "group_count=8", "--set", "worker_threads=2")
