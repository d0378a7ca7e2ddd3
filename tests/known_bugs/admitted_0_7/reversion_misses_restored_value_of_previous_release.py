"""`cluster recover --related-refs revert` leaves a part of an atomic push if release 0.7.0 has stored the history entries.

Trigger: on release 0.7.0, east-2 and west-2 miss three pushes, and catch up. The first moves release. The second
atomically returns release to its earlier value and adds a blob to main, and the third extends main. After
`cluster upgrade`, that blob is damaged on both nodes, and the three other disks are lost.
Expected: the command fails, or leaves both refs with their values from before the atomic push (P4).
Actual: it reverts main and keeps release, whose history entry has no transaction ids and shows no gap.
With --control, the upgrade precedes all pushes. It needs REFQUORUM_TEST_0_7_BINARY.
"""

import os
import time

from admitted_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, damage_data_files, describe_result, list_refs, push_blob
from admitted_support import replace_binaries, replace_disks, run_command, start_released_cluster, update_refs, wait_until_converged
from support import Cluster, Verdict, run_test, wait_until

LOST_NODES, SOURCE_NODES, RELEASE = ["east-1", "west-1", "far-1"], ["east-2", "west-2"], "refs/heads/release"


def raise_cluster_version(cluster: Cluster) -> None:
    replace_binaries(cluster)
    assert wait_until(lambda: run_command(cluster, "cluster", "upgrade").returncode == 0, 30), "the upgrade has failed for 30 s"


def test_recovery(cluster: Cluster) -> Verdict:
    start_released_cluster(cluster, *CLUSTER_OPTIONS, variable="REFQUORUM_TEST_0_7_BINARY")
    if IS_CONTROL:
        raise_cluster_version(cluster)
    cluster.create_repository(REPOSITORY)
    blob = os.urandom(1 << 20)
    base_oid = push_blob(cluster, MAIN, None, None, b"base")
    other_oid = push_blob(cluster, "refs/heads/other", None, base_oid, b"other")
    damaged_oid = push_blob(cluster, "refs/heads/draft", None, base_oid, blob)
    child_oid = push_blob(cluster, "refs/heads/draft", damaged_oid, damaged_oid, b"child")
    update_refs(cluster, [("refs/heads/draft", child_oid, None)])
    update_refs(cluster, [(RELEASE, None, base_oid)])
    wait_until_converged(cluster)
    time.sleep(2)
    cluster.kill_nodes(SOURCE_NODES)
    time.sleep(3)
    update_refs(cluster, [(RELEASE, base_oid, other_oid)])
    update_refs(cluster, [(MAIN, base_oid, damaged_oid), (RELEASE, other_oid, base_oid)])
    update_refs(cluster, [(MAIN, damaged_oid, child_oid)])
    time.sleep(7)
    cluster.start_nodes(SOURCE_NODES)
    wait_until_converged(cluster)
    time.sleep(2)
    if not IS_CONTROL:
        raise_cluster_version(cluster)
    cluster.kill_nodes(LOST_NODES)
    for node in SOURCE_NODES:
        damage_data_files(cluster, node, blob[100:132])
    replace_disks(cluster, LOST_NODES)
    time.sleep(8)
    result = run_command(cluster, "cluster", "recover", "--accept-data-loss", "--related-refs", "revert")
    if result.returncode != 0:
        assert "--keep-unrevertible-refs" in result.stderr, f"cluster recover: {describe_result(result)}"
        return True, "the command has refused to keep a part of a push"
    assert wait_until(lambda: cluster.read_main("east-1", REPOSITORY)[0] == 200, 40), "main is unreadable after 40 s"
    labels, refs = {base_oid: "base", other_oid: "other", child_oid: "child"}, list_refs(cluster)
    values = [labels.get(refs.get(name, "")) for name in (MAIN, RELEASE)]
    assert values[0] != "child", "the recovery has not found the damaged blob"
    return values == ["base", "other"], f"the values of main and release are {values}"


run_test(test_recovery, *CLUSTER_OPTIONS)
