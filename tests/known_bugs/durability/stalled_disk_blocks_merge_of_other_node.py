"""One node with a stalled disk must not keep another, rebooted node out of service.

Trigger: every `fsync` of east-2 blocks, as with a detached network volume, while its process keeps running. Then east-1
reboots. The three other replicas are healthy. With `--control`, the whole process of east-2 is paused instead.

Expected: east-1 serves requests, and is ready within 90 s.
Actual: east-1 selects east-2, its nearest voter, for every attempt to merge and for every proxied request. It never
becomes ready, and refuses all reads and writes with 503.
"""

from durability_support import (
    BLOCK_CALL,
    IS_CONTROL,
    SYNC,
    FaultInjector,
    create_repositories,
    get_data_directory,
    run_fault_test,
)
from support import Cluster, Verdict

STALLED_NODE, REBOOTED_NODE = "east-2", "east-1"


def test_stalled_disk(cluster: Cluster, injector: FaultInjector) -> Verdict:
    acknowledged_oids = create_repositories(cluster, 5)
    if IS_CONTROL:
        cluster.run_dev("pause", STALLED_NODE)
    else:
        injector.add_rule(SYNC, get_data_directory(cluster, STALLED_NODE) / "*", BLOCK_CALL)
    cluster.kill_nodes([REBOOTED_NODE])
    cluster.run_dev("start", REBOOTED_NODE, "--reboot")
    is_ready = cluster.wait_until_ready([REBOOTED_NODE], 90)

    def count_correct_reads(node: str) -> int:
        return sum(cluster.read_main(node, name) == (200, oid) for name, oid in acknowledged_oids.items())

    rebooted_count, healthy_count = count_correct_reads(REBOOTED_NODE), count_correct_reads("west-1")
    serving_status = cluster.send_request(REBOOTED_NODE, "GET", "/servingz")[0]
    cluster.kill_nodes([STALLED_NODE])
    message = (
        f"{REBOOTED_NODE} ready within 90 s={is_ready}, its /servingz={serving_status}, correct reads of "
        f"{len(acknowledged_oids)} through it={rebooted_count}, through west-1={healthy_count}"
    )
    return is_ready and rebooted_count == len(acknowledged_oids), message


run_fault_test(test_stalled_disk)
