"""A damaged pack must be repaired, also if an older pack has a copy of the damaged object.

Trigger: a branch is packed and later becomes the default branch's value, so its objects are in two packs. On one node,
one byte of such an object is damaged in the branch pack. With `--control`, the byte is in an object that is stored once.

Expected: the node rewrites the pack, and the scrub finds no further damage.
Actual: the repair verifies only the older copy and changes nothing, while the rewrite waits for its result. Every scrub
pass reports the damage again. Until a collection, the node does not pack that repository.
"""

import os
import time
from pathlib import Path

from durability_support import IS_CONTROL, build_commit_pack, get_data_directory, get_metric, push_commit
from support import Cluster, PackEncoder, Verdict, run_test, wait_until

REPOSITORY, NODE, QUIET_SECONDS, TIMEOUT_SECONDS = "acme/app", "west-1", 8, 60


def list_files_with(cluster: Cluster, content: bytes) -> list[Path]:
    try:
        return [path for path in (get_data_directory(cluster, NODE) / "data").iterdir() if content in path.read_bytes()]
    except FileNotFoundError:
        return []


def test_damaged_duplicate(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    # Deflate stores random bytes unchanged.
    merged_blobs, unmerged_blobs = [os.urandom(64) for _ in range(300)], [os.urandom(8000) for _ in range(300)]
    for name, blobs in [("unmerged", unmerged_blobs), ("merged", merged_blobs)]:
        commit_oid, _, pack = build_commit_pack(blobs)
        assert "ok refs/" in push_commit(cluster, NODE, REPOSITORY, f"refs/heads/{name}", None, commit_oid, pack)
    time.sleep(12)
    branch_packs = list_files_with(cluster, merged_blobs[0])
    empty_pack = PackEncoder().finish_pack()
    assert "ok refs/" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/main", None, commit_oid, empty_pack)
    is_duplicated = wait_until(lambda: len(list_files_with(cluster, merged_blobs[0])) == 2, 30)
    assert is_duplicated and len(branch_packs) == 1, "the objects are not in a branch pack and a segment"
    time.sleep(3)

    blob = unmerged_blobs[0] if IS_CONTROL else merged_blobs[0]
    path = list_files_with(cluster, blob)[0] if IS_CONTROL else branch_packs[0]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(blob))
        file.write(bytes([blob[0] ^ 1]))
    assert wait_until(lambda: get_metric(cluster, NODE, "refquorum_corruptions") > 0, 30), "the scrub finds no damage"
    started_at = changed_at = time.monotonic()
    report_count = 0.0
    while time.monotonic() - started_at < TIMEOUT_SECONDS and time.monotonic() - changed_at < QUIET_SECONDS:
        time.sleep(0.5)
        if (count := get_metric(cluster, NODE, "refquorum_corruptions")) != report_count:
            report_count, changed_at = count, time.monotonic()
    has_ended = time.monotonic() - changed_at >= QUIET_SECONDS
    return has_ended, f"reports of damage ended={has_ended}, reports={report_count:.0f}, damaged file remains={path.exists()}"


OPTIONS = ("scrub_interval=1s", "packing.min_object_count=256", "packing.delay=3s")
run_test(test_damaged_duplicate, *[argument for option in OPTIONS for argument in ("--set", option)])
