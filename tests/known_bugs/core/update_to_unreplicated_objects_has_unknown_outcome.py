"""Without a fault or overload, a write must have a known outcome, and reads of the repository must succeed.

Trigger: no fault. A push of two branches is not atomic. Its large branch loses a race (stale), and its small one
commits, so the large objects are stored on the called node only. The client then points a new branch at the large
commit with a ref transaction through the same node, while another client lists the refs.
With --control, the large branch does not lose its race.
Expected: the node copies the objects to a majority first, as it does for a push, and answers 200.
Actual: it proposes at once. The transaction gets 504 outcome_unknown, and every listing of the repository's refs, and
so every clone, is refused until the other replicas have fetched the objects.
"""

import os
import time

from core_support import IS_CONTROL, THREAD_OPTIONS, BackgroundCall, build_transaction
from support import NODES, NULL_OID, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_packet
from support import encode_tree_entry, run_test

REPOSITORY = "acme/app"
BLOB_COUNT = int(os.environ.get("BLOB_COUNT", 400))
BLOB_SIZE = 1 << 20


def add_commit(encoder: PackEncoder, parent_oid: str, blob_count: int, blob_size: int) -> str:
    tree = b""
    for index in range(blob_count):
        blob = os.urandom(blob_size)
        encoder.add_object("blob", blob)
        tree += encode_tree_entry("100644", f"{index:06}", compute_oid("blob", blob))
    commit = encode_commit(compute_oid("tree", tree), [parent_oid], "Add files")
    encoder.add_object("tree", tree)
    encoder.add_object("commit", commit)
    return compute_oid("commit", commit)


def test_transaction(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    base_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    encoder = PackEncoder()
    large_oid, small_oid = add_commit(encoder, base_oid, BLOB_COUNT, BLOB_SIZE), add_commit(encoder, base_oid, 1, 16)
    if not IS_CONTROL:
        cluster.commit_file("east-1", REPOSITORY, base_oid, "file", "1")
    commands = encode_packet(f"{base_oid} {large_oid} refs/heads/main\0report-status")
    commands += encode_packet(f"{NULL_OID} {small_oid} refs/heads/small") + b"0000"
    report = cluster.push_pack("east-1", REPOSITORY, "", commands + encoder.finish_pack())
    assert "ok refs/heads/small" in report and ("stale" in report) != IS_CONTROL, report
    time.sleep(10)

    body = build_transaction([("refs/heads/rejected", None, large_oid)])
    call = BackgroundCall(lambda: cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", body))
    time.sleep(0.1)
    listing_status, listing = cluster.call_api("east-2", "GET", f"repos/{REPOSITORY}/refs")
    call.join()
    message = f"transaction={call.result}, concurrent listing: status={listing_status}, error={listing.get('error')}"
    return call.result[0] != 504 and listing_status == 200, message


run_test(test_transaction, *THREAD_OPTIONS)
