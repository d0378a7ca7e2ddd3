"""The repair of a lost pack file must end, also in a repository that receives pushes.

Trigger: one node loses the older of a repository's two packs, with 12,000 blobs, while an agent pushes once a second.
`retention` is 5 s, so collections are due, as they are in any active repository that is older than its retention.
With `--control`, there are no pushes during the repair, so no collection is due.

Expected: the node copies each object about once, rewrites the pack, and finds no further damage.
Actual: each background collection deletes the repaired copies before the pack is complete, and the repair starts again.
"""

import os
import time
from pathlib import Path

from durability_support import IS_CONTROL, build_commit_pack, get_data_directory, get_metric, push_commit
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY, NODE, BLOB_COUNT = "acme/app", "west-1", 12_000
TIMEOUT_SECONDS, QUIET_SECONDS = 130, 12


def list_files_by_size(cluster: Cluster) -> list[Path]:
    return sorted((get_data_directory(cluster, NODE) / "data").iterdir(), key=lambda path: path.stat().st_size)


def test_repair_during_collections(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    main_oid = None
    for blob_count in (BLOB_COUNT, 4200):
        commit_oid, _, pack = build_commit_pack([os.urandom(300) for _ in range(blob_count)], main_oid)
        assert "ok refs/" in push_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", main_oid, commit_oid, pack)
        main_oid, collection_count = commit_oid, get_metric(cluster, NODE, "refquorum_collections")
        # The node packs the objects into a segment before it runs the collection that this push has scheduled.
        assert wait_until(lambda: get_metric(cluster, NODE, "refquorum_collections") > collection_count, 60)
    cluster.kill_nodes([NODE])
    list_files_by_size(cluster)[-1].unlink()
    cluster.start_nodes([NODE])
    assert cluster.wait_until_ready([NODE])

    started_at = changed_at = time.monotonic()
    repaired_count, agent_oid = 0.0, None
    while time.monotonic() - started_at < TIMEOUT_SECONDS and time.monotonic() - changed_at < QUIET_SECONDS:
        if not IS_CONTROL:
            new_oid, _, pack = build_commit_pack([os.urandom(100)], agent_oid)
            if "ok refs/" in push_commit(cluster, "east-1", REPOSITORY, "refs/heads/agent", agent_oid, new_oid, pack):
                agent_oid = new_oid
        time.sleep(1)
        if (count := get_metric(cluster, NODE, "refquorum_repaired_objects")) != repaired_count:
            repaired_count, changed_at = count, time.monotonic()
    has_ended = time.monotonic() - changed_at >= QUIET_SECONDS
    collection_count = get_metric(cluster, NODE, "refquorum_collections")
    removed_count = get_metric(cluster, NODE, "refquorum_removed_objects")
    message = (
        f"repair ended={has_ended} after {changed_at - started_at:.0f} s, repairs={repaired_count:.0f} for "
        f"{BLOB_COUNT} blobs, collections={collection_count:.0f}, removed objects={removed_count:.0f}"
    )
    assert has_ended or removed_count > 0, f"the repair is too slow on this machine: {message}"
    return has_ended and cluster.find_clone_error(NODE, REPOSITORY) is None, message


run_test(test_repair_during_collections, "--set", "retention=5s", "--set", "scrub_interval=2s")
