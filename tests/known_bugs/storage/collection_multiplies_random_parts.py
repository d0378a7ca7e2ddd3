"""A collection frees space, and `max_stored_size` bounds the bytes that a repository stores.

Trigger: 100 branches are deltas against one file of 1 MiB, whose own branch is deleted. Each keeps a random tenth of its blocks.
Expected: `stored_bytes` stays below max_stored_size=4 MiB after a collection.
Actual: each is stored whole. A Git delta has one base, and no remaining object covers much of another one.
Control (--control): all branches keep the same blocks.
"""

import os
import random
import sys

from support import (
    Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, encode_varint, run_test,
)

REPOSITORY, MAX_STORED_SIZE, BRANCH_COUNT = "acme/app", 4 << 20, 100
BLOCK_SIZE, BLOCK_COUNT, KEPT_BLOCK_COUNT = 4096, 256, 26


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
    base = os.urandom(BLOCK_SIZE * BLOCK_COUNT)
    commit_oid = push_file(cluster, "base", base)
    for index in range(BRANCH_COUNT):
        generator, suffix = random.Random(0 if "--control" in sys.argv else index), b"edit %d\n" % index
        offsets = sorted(generator.sample(range(0, len(base), BLOCK_SIZE), KEPT_BLOCK_COUNT))
        content = b"".join(base[offset : offset + BLOCK_SIZE] for offset in offsets) + suffix
        copies = b"".join(b"\xff" + offset.to_bytes(4, "little") + BLOCK_SIZE.to_bytes(3, "little") for offset in offsets)
        delta = encode_varint(len(base)) + encode_varint(len(content)) + copies + bytes([len(suffix)]) + suffix
        push_file(cluster, f"agents/{index}", content, compute_oid("blob", base), delta)
    request = {"updates": [{"name": "refs/heads/base", "old_oid": commit_oid, "new_oid": None}]}
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0] == 200
    initial_bytes = read_stored_bytes(cluster)
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})[0] == 200
    final_bytes = read_stored_bytes(cluster)
    return final_bytes <= MAX_STORED_SIZE, f"stored_bytes={initial_bytes} before and {final_bytes} after the collection"


run_test(test_collection)
