"""A damaged object that no peer has must not block the erasure of another repository.

Trigger: default settings. A push to one repository is rejected after its coordinator has stored the objects. One
byte of them is inverted. Another repository, which shares the data file, is purged. The control inverts no byte.
Expected: the purge succeeds, at the latest when it is repeated.
Actual: the repair ends without a change because a majority lacks the object, and compaction refuses to drop it. Every
purge answers 504, and the purged objects stay on that node until the first repository is collected, after 14 days.
"""

import os
import time

from storage_support import IS_CONTROL, WorkTree, find_marker, invert_byte
from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_push, run_test, wait_until

DAMAGED_NODE = "east-1"
ATTEMPT_COUNT = 10


def push_blob_as_branch(cluster: Cluster, repository: str, content: bytes) -> str:
    encoder = PackEncoder()
    encoder.add_object("blob", content)
    request = encode_push("refs/heads/blob", None, compute_oid("blob", content), encoder.finish_pack())
    return cluster.push_pack(DAMAGED_NODE, repository, cluster.admin_token, request)


def test_purge(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/other")
    content = os.urandom(2000)
    report = push_blob_as_branch(cluster, "acme/other", content)
    assert "ng refs/heads/blob" in report, f"the push is not rejected: {report}"
    cluster.create_repository("acme/app")
    work_tree, secret = WorkTree(cluster, "acme/app"), os.urandom(200)
    work_tree.commit_files({"secret.key": secret})
    work_tree.push_refs("main")
    assert wait_until(lambda: find_marker(cluster, DAMAGED_NODE, secret[50:82], "data/*"), 10)
    holders = [node for node in NODES if find_marker(cluster, node, content[1000:1032], "data/*")]
    assert holders == [DAMAGED_NODE], f"holders of the rejected push={holders}"
    # The node serves recent objects from memory.
    time.sleep(3)
    if not IS_CONTROL:
        invert_byte(*find_marker(cluster, DAMAGED_NODE, content[1000:1032], "data/*")[0])
    for attempt_count in range(1, ATTEMPT_COUNT + 1):
        status, body = cluster.call_api("west-1", "DELETE", "repos/acme/app?purge=true")
        if status == 204:
            break
        time.sleep(2)
    return status == 204, f"status={status} after {attempt_count} attempts, body={body}"


run_test(test_purge)
