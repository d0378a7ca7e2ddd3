"""A collection frees space, and `max_stored_size` bounds the bytes that a repository stores.

Trigger: 400 branches are deltas against one file of 1 MiB, whose own branch is deleted. Each keeps one of 20 parts of it, in turn.
Expected: `stored_bytes` stays below max_stored_size=4 MiB after a collection.
Actual: many deltas are stored whole, because a collection tries only the last 16 whole objects of a chain as new bases.
Control (--control): the file has 10 parts.
"""

import os
import sys
import time

from support import (
    Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, encode_varint, run_test,
)

REPOSITORY, MIB, BRANCH_COUNT = "acme/app", 1 << 20, 400
PART_COUNT, MAX_STORED_SIZE = 10 if "--control" in sys.argv else 20, 4 << 20


def push_file(cluster: Cluster, branch: str, content: bytes, base_oid=None, delta=None) -> str:
    pack, tree = PackEncoder(), encode_tree_entry("100644", "data", compute_oid("blob", content))
    commit = encode_commit(compute_oid("tree", tree), [], branch)
    pack.add_object("commit", commit)
    pack.add_object("tree", tree)
    if delta:
        pack.add_ref_delta(base_oid, delta)
    else:
        pack.add_object("blob", content)
    oid = compute_oid("commit", commit)
    report = cluster.push_pack("east-1", REPOSITORY, "", encode_push(f"refs/heads/{branch}", None, oid, pack.finish_pack()))
    assert "ok refs" in report, report
    return oid


def read_stored_bytes(cluster: Cluster) -> int:
    return cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"]


def test_collection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    assert cluster.call_api("east-1", "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": MAX_STORED_SIZE})[0] == 200
    base, length = os.urandom(MIB), MIB // PART_COUNT
    commit_oid = push_file(cluster, "base", base)
    for index in range(BRANCH_COUNT):
        start, suffix = index % PART_COUNT * length, b"edit %d\n" % index
        content = base[start : start + length] + suffix
        delta = encode_varint(len(base)) + encode_varint(len(content)) + b"\xff" + start.to_bytes(4, "little")
        delta += length.to_bytes(3, "little") + bytes([len(suffix)]) + suffix
        push_file(cluster, f"agents/{index}", content, compute_oid("blob", base), delta)
    request = {"updates": [{"name": "refs/heads/base", "old_oid": commit_oid, "new_oid": None}]}
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0] == 200
    initial_bytes = read_stored_bytes(cluster)
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})[0] == 200
    time.sleep(2)
    final_bytes = read_stored_bytes(cluster)
    return final_bytes <= MAX_STORED_SIZE, f"stored_bytes={initial_bytes} before and {final_bytes} after the collection"


run_test(test_collection)
