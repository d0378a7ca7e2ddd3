"""`stored_bytes` counts each object once, so a push that fits into `max_stored_size` is accepted.

Trigger: a branch with 8 MiB is packed. The default branch then reaches it, and the packing copies it into a segment.
Expected: a push of 1 MiB fits into max_stored_size=12 MiB.
Actual: it is rejected until the next collection, because `stored_bytes` has both copies.
Control: the default branch stays absent.
"""

import os

from disk_leads_support import IS_CONTROL, MIB, build_commit_pack, push_commit
from support import Cluster, PackEncoder, Verdict, run_test, wait_until

REPOSITORY, NODE = "acme/app", "east-1"


def count_packs(cluster: Cluster) -> int:
    """Counts the pack files, apart from the pushed one."""
    paths = (cluster.get_node_directory(NODE) / "data/data").iterdir()
    return sum(path.name != "0" and path.read_bytes()[:4] == b"PACK" for path in paths)


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    assert cluster.call_api(NODE, "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": 12 * MIB})[0] == 200
    oid, _, pack = build_commit_pack([os.urandom(MIB // 4) for _ in range(32)])
    assert "ok refs" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/topic", None, oid, pack)
    assert wait_until(lambda: count_packs(cluster) > 0, 40), "the branch is not packed"
    if not IS_CONTROL:
        assert "ok refs" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/main", None, oid, PackEncoder().finish_pack())
    # New objects make the packing examine the default branch.
    small_oid, _, pack = build_commit_pack([os.urandom(10) for _ in range(32)], oid)
    assert "ok refs" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/small", None, small_oid, pack)

    def read_stored_bytes() -> int:
        return cluster.call_api(NODE, "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"]

    wait_until(lambda: read_stored_bytes() > 12 * MIB, 15)
    oid, _, pack = build_commit_pack([os.urandom(MIB)], oid)
    report = push_commit(cluster, NODE, REPOSITORY, "refs/heads/other", None, oid, pack)
    return "ok refs" in report, f"stored_bytes={read_stored_bytes()}, report={report!r}"


run_test(test_push, "--set", "worker_threads=2", "--set", "packing.min_object_count=16", "--set", 'packing.delay="1s"')
