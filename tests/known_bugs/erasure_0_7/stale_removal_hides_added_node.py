"""A recovery must use every remaining disk, also that of a node that was removed and added again.

Trigger: east-3 is removed. While far-1 is down, east-3 is activated, replaces east-2 and stores a commit. All nodes then
stop, and the other three lose their disks. They and far-1 start before east-3, and then `cluster recover` runs.
Expected: far-1 adopts the map of east-3, and the commit survives.
Actual: the map of far-1 lists east-3 as removed, so all nodes refuse it, and the recovery is rejected.
With --control, far-1 runs until the activation.
"""

from erasure_support import IS_CONTROL, REPOSITORY, SMALL_CLUSTER, check_admin, run_admin
from support import Cluster, Verdict, run_test, wait_until

ADDED_NODE, REPLACED_NODE, STALE_NODE, LOST_NODES = "east-3", "east-2", "far-1", ["east-1", "west-1", "west-2"]


def check_recovery(cluster: Cluster) -> Verdict:
    list_nodes = lambda node: cluster.call_api(node, "GET", "cluster")[1].get("nodes", [])
    is_listed = lambda: any(node["name"] == ADDED_NODE for node in list_nodes(STALE_NODE))
    cluster.create_repository(REPOSITORY)
    for command in ["drain", "remove"]:
        check_admin(cluster, "cluster", command, ADDED_NODE)
    assert wait_until(lambda: not is_listed(), 10), f"{STALE_NODE} has not adopted the removal"
    cluster.kill_nodes([ADDED_NODE] if IS_CONTROL else [ADDED_NODE, STALE_NODE])
    cluster.erase_disk(ADDED_NODE)
    # A release that keeps no list of removed nodes rejects this command, and does not need it.
    run_admin(cluster, "cluster", "activate", ADDED_NODE, "--no-wait")
    if IS_CONTROL:
        cluster.kill_nodes([STALE_NODE])
    cluster.start_nodes([ADDED_NODE])
    cluster.kill_nodes([REPLACED_NODE])
    check_admin(cluster, "cluster", "replace", REPLACED_NODE, "--no-wait")
    count_seats = lambda: sum(node.get("voting_seat_count", 0) for node in list_nodes("west-1") if node["name"] == ADDED_NODE)
    assert wait_until(lambda: count_seats() == 4, 60), f"{ADDED_NODE} does not vote in every group"
    oid = cluster.commit_file(ADDED_NODE, REPOSITORY, None, "file", "text")
    cluster.kill_nodes([*LOST_NODES, ADDED_NODE])
    for node in LOST_NODES:
        cluster.erase_disk(node)
    cluster.start_nodes([STALE_NODE, *LOST_NODES])
    assert wait_until(lambda: all(map(list_nodes, LOST_NODES)), 30), "a node has no map"
    cluster.start_nodes([ADDED_NODE])
    has_adopted_map = wait_until(is_listed, 20)
    arguments = ["cluster", "recover", "--accept-data-loss", "--token-key-file", cluster.get_token_key_file()]
    arguments += ["--lost", REPLACED_NODE]
    if not wait_until(lambda: run_admin(cluster, *arguments, node=STALE_NODE).returncode == 0, 30):
        return False, f"has_adopted_map={has_adopted_map}, error={run_admin(cluster, *arguments, node=STALE_NODE).stderr!r}"
    assert wait_until(lambda: cluster.read_main(STALE_NODE, REPOSITORY)[0] in (200, 404), 30), "the recovery has not ended"
    status, actual_oid = cluster.read_main(STALE_NODE, REPOSITORY)
    return actual_oid == oid, f"has_adopted_map={has_adopted_map}, status={status}, oid={actual_oid}, expected {oid}"


run_test(check_recovery, "--sites", "east=3,west=2,far=1", *SMALL_CLUSTER)
