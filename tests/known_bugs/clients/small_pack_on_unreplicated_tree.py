"""A small pack that links to a large tree which only the called node has must get a known outcome.

Trigger: no fault. A push of a branch that points to a tree is rejected, so that only the called node stores that tree and its
400 MiB of blobs. The client then pushes a pack with one new commit of that tree. Git itself would send the tree again.
Expected: the node copies the tree to a majority first, and answers `ok`.
Actual: it proposes at once. The outcome is unknown, or a listing is refused, until the other replicas have fetched the objects.
With --control, the tree has 4 MiB of blobs.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, run_test

REPOSITORY = "acme/app"
BRANCH = "refs/heads/topic"
BLOB_COUNT = 4 if "--control" in sys.argv[2:] else 400


def test_small_pack(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES), "the nodes are not ready"
    cluster.create_repository(REPOSITORY)
    encoder, tree = PackEncoder(), b""
    for index in range(BLOB_COUNT):
        blob = os.urandom(1 << 20)
        encoder.add_object("blob", blob)
        tree += encode_tree_entry("100644", f"{index:06}", compute_oid("blob", blob))
    encoder.add_object("tree", tree)
    tree_oid = compute_oid("tree", tree)
    report = cluster.push_pack("east-1", REPOSITORY, "", encode_push(BRANCH, None, tree_oid, encoder.finish_pack()))
    assert "must point to a commit" in report, f"report={report!r}"

    encoder, commit = PackEncoder(), encode_commit(tree_oid, [], "Add files")
    encoder.add_object("commit", commit)
    request = encode_push(BRANCH, None, compute_oid("commit", commit), encoder.finish_pack())
    with ThreadPoolExecutor(1) as executor:
        push = executor.submit(cluster.push_pack, "east-1", REPOSITORY, "", request)
        time.sleep(0.1)
        listing_status = cluster.call_api("east-2", "GET", f"repos/{REPOSITORY}/refs")[0]
    return f"ok {BRANCH}" in push.result() and listing_status == 200, f"report={push.result()!r}, listing_status={listing_status}"


run_test(test_small_pack, "--set", "worker_threads=2")
