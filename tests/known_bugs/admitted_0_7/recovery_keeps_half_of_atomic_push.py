"""`cluster recover --related-refs revert` succeeds and leaves half of an atomic push.

Trigger: east-2 and west-2 miss an atomic push of main and release, and catch up. The new blob of main is then damaged
on both, and the three other disks are lost.
Expected: with `--related-refs revert`, both refs have their values from before the push or both have those of it (P4).
Actual: main is reverted or deleted, and release keeps the pushed value, because a catch-up leaves a gap in the history.
Control: the two nodes stay up during the push.
"""

import os
import time

from admitted_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, build_url, commit_files, create_work_tree
from admitted_support import damage_data_files, list_refs, run_git, run_recovery, wait_until_converged
from support import Cluster, Verdict, run_test, wait_until

LOST_NODES, SOURCE_NODES, RELEASE = ["east-1", "west-1", "far-1"], ["east-2", "west-2"], "refs/heads/release"


def test_recovery(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, blob = create_work_tree(cluster.root_directory / "work"), os.urandom(1 << 20)
    base_oid = commit_files(work_tree, "Add a readme", {"README": b"text\n"})
    run_git(work_tree, "push", build_url(cluster), "main", f"main:{RELEASE}")
    release_oid = commit_files(work_tree, "Prepare the release", {"VERSION": b"2\n"})
    main_oid = commit_files(work_tree, "Add a model", {"model.bin": blob})
    wait_until_converged(cluster)
    time.sleep(2)
    stopped_nodes = [] if IS_CONTROL else SOURCE_NODES
    cluster.kill_nodes(stopped_nodes)
    time.sleep(3)
    run_git(work_tree, "push", "--atomic", build_url(cluster), "main", f"{release_oid}:{RELEASE}")
    time.sleep(7)
    cluster.start_nodes(stopped_nodes)
    wait_until_converged(cluster)
    time.sleep(2)
    cluster.kill_nodes(LOST_NODES)
    for node in SOURCE_NODES:
        damage_data_files(cluster, node, blob[100:132])
    for node in LOST_NODES:
        cluster.erase_disk(node)
    cluster.start_nodes(LOST_NODES)
    time.sleep(8)
    output = run_recovery(cluster, "--related-refs", "revert").stdout
    assert wait_until(lambda: cluster.read_main("east-1", REPOSITORY)[0] in (200, 404), 40), f"unreadable; {output=}"
    labels = {base_oid: "old", release_oid: "pushed", main_oid: "pushed", None: "absent"}
    values = {name: labels[list_refs(cluster).get(name)] for name in (MAIN, RELEASE)}
    return len(set(values.values())) == 1, f"{values=}; report={' '.join(output.split())[:500]!r}"


run_test(test_recovery, *CLUSTER_OPTIONS, "--set", "scrub_interval=2s")
