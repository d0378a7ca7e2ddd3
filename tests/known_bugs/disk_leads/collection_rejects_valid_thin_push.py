"""A collection must not turn a valid push into a final rejection.

Trigger: east-1 is down while a branch is created and deleted, so only its peers retain the commit. A client reads it by
oid through east-1, and pushes a thin pack with deltas on one of its blobs. A collection with the default retention runs
on east-1 during the validation.
Expected: the push succeeds or is refused retryably, as the blob is within `retention`.
Actual: it is rejected with "missing object". The identical push succeeds afterwards.
Control: the same without the collection.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from disk_leads_support import IS_CONTROL, MIB, call_until_answered, push_blobs, update_ref
from support import (
    NODES,
    Cluster,
    PackEncoder,
    Verdict,
    compute_oid,
    encode_commit,
    encode_delta,
    encode_push,
    encode_tree_entry,
    run_test,
)

REPOSITORY = "acme/app"
BASE = b"0123456789abcdef" * (MIB // 2)
DELTA_COUNT = 100


def build_thin_push() -> bytes:
    encoder, tree, base_oid = PackEncoder(), b"", compute_oid("blob", BASE)
    for index in range(DELTA_COUNT):
        suffix = b"%d" % index
        encoder.add_ref_delta(base_oid, encode_delta(len(BASE), len(BASE), suffix))
        tree += encode_tree_entry("100644", f"f{index:03}", compute_oid("blob", BASE + suffix))
    commit = encode_commit(compute_oid("tree", tree), [], "Add variants")
    encoder.add_object("tree", tree)
    encoder.add_object("commit", commit)
    return encode_push("refs/heads/variants", None, compute_oid("commit", commit), encoder.finish_pack())


def test_thin_push(cluster: Cluster) -> Verdict:
    request = build_thin_push()
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    cluster.kill_nodes(["east-1"])
    time.sleep(2)
    retained_oid = push_blobs(cluster, "west-1", REPOSITORY, "refs/heads/side", None, [BASE])
    assert "ok refs" in update_ref(cluster, "west-1", REPOSITORY, "refs/heads/side", retained_oid, None)
    time.sleep(6)
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES), "east-1 is not ready after its restart"
    time.sleep(2)
    status = call_until_answered(cluster, "east-1", "GET", f"repos/{REPOSITORY}/commits/{retained_oid}")[0]
    assert status == 200, f"read of the retained commit: status={status}"

    collection = None
    with ThreadPoolExecutor() as executor:
        push = executor.submit(cluster.push_pack, "east-1", REPOSITORY, "", request)
        time.sleep(0.3)
        assert not push.done(), f"the validation took less than 0.3 s: {push.result()!r}"
        if not IS_CONTROL:
            collection = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc")
        report = push.result()
    if "missing object" not in report:
        return True, f"collection={collection}, report={report!r}"
    second_report = cluster.push_pack("east-1", REPOSITORY, "", request)
    return False, f"collection={collection}, report={report!r}, report of the identical push={second_report!r}"


run_test(test_thin_push, "--set", "group_count=8", "--set", "worker_threads=2")
