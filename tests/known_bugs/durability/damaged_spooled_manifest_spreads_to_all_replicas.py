"""One flipped bit on one node's disk must not lose an acknowledged object on all five.

Trigger: a push has 3,000 blobs. The node that receives it writes the list of its entries to temporary files in `spool/`,
and the disk flips one bit of one oid in the first of these, which the other replicas download. With `--control`, no bit
is flipped.

Expected: the push is refused, or every node can be cloned, at the latest after a repair.
Actual: the push is acknowledged. The four other replicas store the blob under a wrong oid and never get the right one,
so their clones fail with "missing object". After the loss of that one node's disk, no replica has the blob.
"""

import os
import time

from durability_support import (
    FLIP_BIT,
    IS_CONTROL,
    WRITE,
    FaultInjector,
    build_commit_pack,
    get_data_directory,
    push_commit,
    run_fault_test,
)
from support import NODES, Cluster, Verdict, wait_until

REPOSITORY, COORDINATOR = "acme/app", "east-1"


def list_unclonable_nodes(cluster: Cluster) -> dict[str, str]:
    return {node: error for node in NODES if (error := cluster.find_clone_error(node, REPOSITORY))}


def test_damaged_manifest(cluster: Cluster, injector: FaultInjector) -> Verdict:
    cluster.create_repository(REPOSITORY)
    commit_oid, _, pack = build_commit_pack([os.urandom(200) for _ in range(3000)])
    if not IS_CONTROL:
        # The names of unnamed files start with "#". Byte 16 is in the oid of the first entry.
        pattern = get_data_directory(cluster, COORDINATOR) / "spool" / "#*"
        injector.add_rule(WRITE, pattern, FLIP_BIT, max_count=1, byte_range=(16, 17))
    report = push_commit(cluster, COORDINATOR, REPOSITORY, "refs/heads/main", None, commit_oid, pack)
    is_acknowledged = "ok refs/heads/main" in report
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30)
    list_unclonable_nodes(cluster)
    # Every node completes several scrub passes in this time.
    time.sleep(15)
    first_errors = list_unclonable_nodes(cluster)

    cluster.kill_nodes([COORDINATOR])
    cluster.erase_disk(COORDINATOR)
    cluster.start_nodes([COORDINATOR])
    cluster.wait_until_ready([COORDINATOR], 30)
    second_errors = list_unclonable_nodes(cluster)
    message = (
        f"acknowledged={is_acknowledged}, unclonable nodes={list(first_errors)}, "
        f"after erasing {COORDINATOR}={list(second_errors)} {list(second_errors.values())[:1]}"
    )
    return not first_errors and not second_errors, message


run_fault_test(test_damaged_manifest, "--set", "scrub_interval=2s")
