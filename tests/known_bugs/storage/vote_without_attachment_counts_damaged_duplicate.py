"""A push is acknowledged with two intact copies of its blob, so the loss of two disks loses it.

Trigger: east-1 has an unreachable copy of the blob with undetected damage, and receives an Accept without its attachment.
It fetches only the objects that it lacks, and votes. Here the Accept has no attachment because it has over 16,384 refs.
That of a coordinator which completes another one's transaction has none either. With `--control`, the push has one ref.
"""

import os
import time

from cluster_support import MAIN, REPOSITORY, THREAD_OPTIONS
from disk_support import IS_CONTROL, build_commit_pack, damage_blob, push_commit
from support import NODES, NULL_OID, Cluster, Verdict, encode_packet, run_test, wait_until

STOPPED_NODES, LOST_NODES = ["west-2", "far-1"], ["east-2", "west-1"]
DELETED_REF = "refs/heads/deleted"
TAG_COUNT = 0 if IS_CONTROL else 16_384


def test_durability(cluster: Cluster) -> Verdict:
    blob = os.urandom(4096)
    oid, _, pack = build_commit_pack([blob])
    cluster.create_repository(REPOSITORY)
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas have not converged after 60 s"
    cluster.kill_nodes(STOPPED_NODES)
    for old_oid, new_oid, data in [(None, oid, pack), (oid, NULL_OID, b"")]:
        report = push_commit(cluster, "east-2", REPOSITORY, DELETED_REF, old_oid, new_oid, data)
        assert f"ok {DELETED_REF}" in report, f"push of {new_oid=}: {report=}"
    # The overlay in memory serves the blob until the indexer has been idle for `IDLE_DELAY`.
    time.sleep(3)
    damage_blob(cluster, "east-1", blob)

    commands = [f"{NULL_OID} {oid} {MAIN}\0report-status atomic"]
    commands += [f"{NULL_OID} {oid} refs/tags/{index}" for index in range(TAG_COUNT)]
    request = b"".join(map(encode_packet, commands)) + b"0000" + pack
    report = cluster.push_pack("east-2", REPOSITORY, cluster.admin_token, request)
    assert f"ok {MAIN}" in report, f"push of {len(commands)} refs: report={report[:240]!r}"
    cluster.kill_nodes(LOST_NODES)
    for node in LOST_NODES:
        cluster.erase_disk(node)
    cluster.start_nodes(STOPPED_NODES + LOST_NODES)

    path = f"/api/v1/repos/{REPOSITORY}/files/d00000/f0000000?revision={oid}"
    is_readable = wait_until(lambda: any(cluster.send_request(node, "GET", path) == (200, blob) for node in NODES), 45)
    return is_readable, f"the acknowledged blob after the loss of two disks: {is_readable=}"


run_test(test_durability, *THREAD_OPTIONS, "--set", "group_count=4")
