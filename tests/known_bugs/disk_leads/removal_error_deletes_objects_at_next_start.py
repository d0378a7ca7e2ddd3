"""One read error during the removal of a former seat must not delete later, acknowledged objects.

Trigger: a replaced node returns. One read of its index fails with EIO while it removes the group; its retry succeeds.
The seat returns to the node. Repositories that were empty, with a size limit, get their first commit while west-2 and
far-1 are down, and the node's process restarts. The two other nodes that acknowledged the commits then lose their
disks. The test needs `cc`.
Expected: every commit can be cloned, as only two replicas were lost.
Actual: the failed attempt leaves removal markers for the repositories without objects, which the retry does not list.
The restart deletes the objects of those repositories and keeps their refs. No node can serve the commits.
Control: the same without the read error.
"""

import errno
import os
import time

from disk_leads_support import (
    IS_CONTROL,
    READ,
    FaultInjector,
    change_node,
    get_data_directory,
    get_member,
    list_replica_nodes,
    push_blobs,
    run_fault_test,
    stop_gracefully,
    wait_until_settled,
)
from support import Cluster, Verdict, wait_until

EAST_NODES = {"east-1", "east-2", "east-3"}
EMPTY_REPOSITORIES = [f"acme/new-{index}" for index in range(12)]
LARGE_REPOSITORIES = [f"acme/large-{index}" for index in range(4)]


def test_removal_error(cluster: Cluster, injector: FaultInjector) -> Verdict:
    wait_until_settled(cluster, "west-1", 6)
    for repository in LARGE_REPOSITORIES + EMPTY_REPOSITORIES:
        cluster.create_repository(repository)
        status, body = cluster.call_api("west-1", "PATCH", f"repos/{repository}", {"max_stored_size": 1 << 30})
        assert status == 200, f"size limit of {repository}: status={status}, body={body}"
    for repository in LARGE_REPOSITORIES:
        push_blobs(cluster, "west-1", repository, "refs/heads/main", None, [os.urandom(20) for _ in range(3500)])
    node, other_node = sorted(list_replica_nodes(cluster, "west-1", LARGE_REPOSITORIES[0]) & EAST_NODES)
    (spare_node,) = EAST_NODES - {node, other_node}
    time.sleep(2)
    stop_gracefully(cluster, node)
    change_node(cluster, "west-1", node, "replace")
    assert wait_until(lambda: get_member(cluster, "west-1", spare_node).get("voting_seat_count"), 30), "no successor"
    # The removal waits for far-1, so that the read error cannot affect the start.
    cluster.kill_nodes(["far-1"])
    cluster.start_nodes([node])
    time.sleep(4)

    index_files = [path for path in (get_data_directory(cluster, node) / "index").rglob("*") if path.is_file()]
    table = max(index_files, key=lambda path: path.stat().st_size)
    offset = table.stat().st_size // 10
    rule = injector.add_rule(
        READ, table, error_number=errno.EIO, max_count=0 if IS_CONTROL else 1, byte_range=(offset, 2 * offset)
    )
    cluster.start_nodes(["far-1"])
    assert wait_until(lambda: get_member(cluster, "west-1", node).get("retained_group_count") == 0, 30), "no removal"
    assert injector.count_matches(rule), f"the removal did not read {table}"
    injector.remove_rule(rule)
    change_node(cluster, "west-1", node, "activate")
    change_node(cluster, "west-1", spare_node, "drain")
    assert wait_until(lambda: get_member(cluster, "west-1", node).get("voting_seat_count"), 30), f"{node} has no seat"
    wait_until_settled(cluster, "west-1", 6)

    cluster.kill_nodes(["west-2", "far-1"])
    time.sleep(2)
    for repository in EMPTY_REPOSITORIES:
        cluster.commit_file("west-1", repository, None, "file", repository)
    time.sleep(1)
    cluster.kill_nodes([node])
    cluster.start_nodes([node])
    assert cluster.wait_until_ready([node]), f"{node} is not ready after its restart"
    # A clone through `node` would fetch the deleted objects again, so none precedes the loss.
    time.sleep(5)

    cluster.kill_nodes([other_node, "west-1"])
    for lost_node in [other_node, "west-1"]:
        cluster.erase_disk(lost_node)
    cluster.start_nodes([other_node, "west-1", "west-2", "far-1"])

    def list_errors() -> list[str]:
        results = [cluster.find_clone_error("west-2", repository) for repository in EMPTY_REPOSITORIES]
        return [error for error in results if error]

    cluster.wait_until_ready(["west-1", "west-2", "far-1", other_node], 30)
    time.sleep(5)
    errors = list_errors() and list_errors()
    copy_errors = [line.split("error=")[-1] for line in cluster.read_log("west-1").splitlines() if "ERROR" in line]
    return not errors, (
        f"{len(errors)} of {len(EMPTY_REPOSITORIES)} repositories cannot be cloned after the loss of two disks; "
        f"first error={errors[:1]}, error of the rebuild={copy_errors[:1]}"
    )


OPTIONS = ["--sites", "east=3,west=2,far=1", "--set", "group_count=1", "--set", "worker_threads=2"]
run_fault_test(test_removal_error, *OPTIONS)
