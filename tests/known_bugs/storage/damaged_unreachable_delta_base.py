"""A damaged delta base that no ref reaches must not make a reachable object permanently unreadable.

Trigger: default settings. Stock Git pushes two branches, and the file of one is a delta against the file of the other.
The branch with the base is deleted. Four replicas collect it, as each replica collects at its own time. One byte of the
base is then inverted on the fifth replica. The control omits the collections of the four replicas.
Expected: the node replaces the reachable file with the intact copy of a peer, and clones through it succeed again.
Actual: the node asks only for the base, concludes that it needs no repair because a majority lacks it, and never asks
for the reachable file. Clones, file reads and collections on that node keep failing, also after a restart.
"""

import os
import time

from storage_support import IS_CONTROL, WorkTree, find_marker, invert_byte
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
DAMAGED_NODE = "east-1"
REPAIR_TIMEOUT_SECONDS = 30


def test_damaged_base(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, content = WorkTree(cluster, REPOSITORY), os.urandom(400_000)
    root_oid = work_tree.commit_files({"README": b"text\n"})
    work_tree.import_commits("draft", root_oid, [{"model.bin": content + os.urandom(1000)}])
    work_tree.import_commits("final", root_oid, [{"model.bin": content}])
    work_tree.push_refs("main", "draft", "final")
    work_tree.push_refs(":draft")
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10), "the replicas differ after 10 s"
    if not IS_CONTROL:
        for node in NODES[1:]:
            status, body = cluster.call_api(node, "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})
            assert status == 200 and body["removed_object_count"] == 3, f"gc on {node}: status={status}, body={body}"

    marker = content[20_000:20_032]
    assert wait_until(lambda: find_marker(cluster, DAMAGED_NODE, marker, "data/*"), 10), "no data file has the base"
    invert_byte(*find_marker(cluster, DAMAGED_NODE, marker, "data/*")[0])

    # A node forwards requests while it repairs an object, so only consecutive successes show a repair.
    errors, success_count, deadline = [], 0, time.monotonic() + REPAIR_TIMEOUT_SECONDS
    while success_count < 5 and time.monotonic() < deadline:
        error = cluster.find_clone_error(DAMAGED_NODE, REPOSITORY)
        errors += [error] if error else []
        success_count = 0 if error else success_count + 1
        time.sleep(0.5)
    file_path = f"/api/v1/repos/{REPOSITORY}/files/model.bin?revision=refs/heads/final"
    file_status = cluster.send_request(DAMAGED_NODE, "GET", file_path)[0]
    time.sleep(0.5)
    gc_status = cluster.call_api(DAMAGED_NODE, "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})[0]
    peer_error = cluster.find_clone_error("west-1", REPOSITORY)
    message = (
        f"failed clones through {DAMAGED_NODE}={len(errors)}, final consecutive successes={success_count}, "
        f"file status={file_status}, gc status={gc_status}, clone error through west-1={peer_error}, "
        f"last error={errors[-1][:160] if errors else None}"
    )
    return success_count == 5 and file_status == 200 and gc_status == 200, message


run_test(test_damaged_base)
