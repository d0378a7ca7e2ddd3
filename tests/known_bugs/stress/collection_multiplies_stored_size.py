"""A collection frees space, and `max_stored_size` bounds the bytes that a repository stores.

Trigger: a repository has max_stored_size=10 MiB. One branch adds a file of 1 MiB. 150 other branches each add a
slightly edited copy, pushed as a delta against it. The first branch is deleted, and a collection removes its objects.
Expected: the collection does not take `stored_bytes` far above its earlier value or above the limit.
Actual: it stores each of the 150 deltas as a whole object, so 1 MiB becomes 150 MiB, on each replica that collects.
Control: the first branch is not deleted.
"""

import os
import time

from stress_support import IS_CONTROL, MIB, build_file_push
from support import (
    Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_delta, encode_push, encode_tree_entry, run_test,
)

REPOSITORY = "acme/app"
MAX_STORED_SIZE = 10 * MIB
BRANCH_COUNT = 150


def build_edit_push(index: int, base: bytes) -> bytes:
    suffix, pack = b"edit %d\n" % index, PackEncoder()
    tree = encode_tree_entry("100644", "data", compute_oid("blob", base + suffix))
    commit = encode_commit(compute_oid("tree", tree), [], f"Edit {index}")
    pack.add_object("commit", commit)
    pack.add_object("tree", tree)
    pack.add_ref_delta(compute_oid("blob", base), encode_delta(len(base), len(base), suffix))
    return encode_push(f"refs/heads/agents/{index}", None, compute_oid("commit", commit), pack.finish_pack())


def read_stored_mib(cluster: Cluster) -> float:
    return round(cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"] / MIB, 1)


def test_collection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    assert cluster.call_api("east-1", "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": MAX_STORED_SIZE})[0] == 200
    base = os.urandom(MIB)
    base_oid, base_push = build_file_push("refs/heads/base", "data", base)
    for request in [base_push, *(build_edit_push(index, base) for index in range(BRANCH_COUNT))]:
        report = cluster.push_pack("east-1", REPOSITORY, "", request)
        assert "ok refs" in report, report
    if not IS_CONTROL:
        request = {"updates": [{"name": "refs/heads/base", "old_oid": base_oid, "new_oid": None}]}
        assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0] == 200
    initial_mib = read_stored_mib(cluster)
    result = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})
    time.sleep(15)
    final_mib = read_stored_mib(cluster)
    report = cluster.push_pack("east-1", REPOSITORY, "", build_file_push("refs/heads/next", "file", b"1")[1])
    message = (
        f"stored size={initial_mib} MiB before and {final_mib} MiB after the collection {result}, "
        f"max_stored_size={MAX_STORED_SIZE // MIB} MiB, next push={report.splitlines()[1][4:]!r}"
    )
    return final_mib * MIB <= MAX_STORED_SIZE, message


run_test(test_collection)
