"""`cluster recover --related-refs revert` leaves a part of an atomic push if missed pushes have returned a ref to its value.

Trigger: east-2 and west-2 miss three pushes, and catch up. The first moves release. The second atomically returns
release to its earlier value and adds a blob to main, and the third extends main. That blob is then damaged on both
nodes, and the three other disks are lost.
With `--unreadable`, they have the blob of main, and miss two pushes: one atomically moves main and release, and the
other returns main to that blob.
Expected: the command fails, or leaves both refs with their values from before the atomic push (P4).
Actual: it reverts main and keeps release, because the history of the returned ref shows no gap.
Control: the two nodes stay up during the pushes.
"""

import os
import sys
import time

from admitted_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, damage_data_files, describe_result, list_refs, push_blob
from admitted_support import replace_disks, run_command, update_refs, wait_until_converged
from support import Cluster, Verdict, run_test, wait_until

LOST_NODES, SOURCE_NODES, RELEASE = ["east-1", "west-1", "far-1"], ["east-2", "west-2"], "refs/heads/release"
RETURNS_UNREADABLE_REF = "--unreadable" in sys.argv[2:]


def test_recovery(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    blob = os.urandom(1 << 20)
    base_oid = push_blob(cluster, MAIN, None, None, b"base")
    other_oid = push_blob(cluster, "refs/heads/other", None, base_oid, b"other")
    damaged_oid = push_blob(cluster, "refs/heads/draft", None, base_oid, blob)
    child_oid = push_blob(cluster, "refs/heads/draft", damaged_oid, damaged_oid, b"child")
    update_refs(cluster, [("refs/heads/draft", child_oid, None)])
    update_refs(cluster, [(RELEASE, None, base_oid)])
    if RETURNS_UNREADABLE_REF:
        update_refs(cluster, [(MAIN, base_oid, damaged_oid)])
        missed_pushes = [[(MAIN, damaged_oid, child_oid), (RELEASE, base_oid, other_oid)], [(MAIN, child_oid, damaged_oid)]]
    else:
        atomic_push = [(MAIN, base_oid, damaged_oid), (RELEASE, other_oid, base_oid)]
        missed_pushes = [[(RELEASE, base_oid, other_oid)], atomic_push, [(MAIN, damaged_oid, child_oid)]]
    wait_until_converged(cluster)
    time.sleep(2)
    stopped_nodes = [] if IS_CONTROL else SOURCE_NODES
    cluster.kill_nodes(stopped_nodes)
    time.sleep(3)
    for updates in missed_pushes:
        update_refs(cluster, list(updates))
    time.sleep(7)
    cluster.start_nodes(stopped_nodes)
    wait_until_converged(cluster)
    time.sleep(2)
    for node in SOURCE_NODES:
        assert wait_until(lambda node=node: cluster.read_main(node, REPOSITORY)[0] == 200, 20), f"{node} cannot read main"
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
    labels, refs = {base_oid: "base", other_oid: "other"}, list_refs(cluster)
    values = [labels.get(refs.get(name, "")) for name in (MAIN, RELEASE)]
    return values == ["base", "base" if RETURNS_UNREADABLE_REF else "other"], f"the values of main and release are {values}"


run_test(test_recovery, *CLUSTER_OPTIONS, "--set", "scrub_interval=2s")
