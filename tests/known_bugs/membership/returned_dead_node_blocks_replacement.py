"""Failed nodes must be replaced once their group has three voters again.

Trigger: in a cluster of ten nodes, three replicas of one group, one per site, are down for longer than
`replacement_timeout`. One of them returns with its disk. No operator command is involved.
Expected: the group has three voters, so the seats of the other two move to spare nodes within 90 s.
Actual: all three were marked dead, and the planner does not count a dead node that votes. The group serves requests
with three replicas indefinitely, although each site has spare nodes.
Control: the third node returns before `replacement_timeout`.
"""

import time

from membership_support import IS_CONTROL, call_until_answered, get_status, list_replica_nodes, wait_until_settled
from support import Cluster, Verdict, run_test, wait_until

REPLACEMENT_TIMEOUT_SECONDS = 10
NODE_COUNT = 10


def select_failed_nodes(cluster: Cluster) -> tuple[str, list[str]]:
    """Returns a repository outside group 0, and one of its replicas from each site."""
    for index in range(64):
        repository = f"acme/app-{index}"
        cluster.create_repository(repository)
        replicas = sorted(list_replica_nodes(cluster, "east-1", repository))
        path = f"cluster/dedications/{repository}"
        assert call_until_answered(cluster, "east-1", "PUT", path, {"nodes": replicas})[0] == 200
        wait_until_settled(cluster, "east-1", NODE_COUNT)
        group = get_status(cluster, "east-1")["dedicated_groups"][0]["group"]
        assert call_until_answered(cluster, "east-1", "DELETE", path)[0] == 200
        wait_until_settled(cluster, "east-1", NODE_COUNT)
        if group != 0:
            return repository, list({node.split("-")[0]: node for node in replicas}.values())
    raise AssertionError("every repository is in group 0")


def test_replacement(cluster: Cluster) -> Verdict:
    repository, failed_nodes = select_failed_nodes(cluster)
    live_node = next(node for node in cluster.addresses if node not in failed_nodes)
    acknowledged_oid = cluster.commit_file(live_node, repository, None, "file", "1")
    returning_node, *lost_nodes = failed_nodes
    cluster.kill_nodes(failed_nodes)
    time.sleep(1 if IS_CONTROL else REPLACEMENT_TIMEOUT_SECONDS + 5)
    cluster.start_nodes([returning_node])
    expected = (200, acknowledged_oid)
    assert wait_until(lambda: cluster.read_main(live_node, repository) == expected, 30), "the group has no majority"

    def describe_failed_nodes() -> dict[str, tuple[str, int]]:
        nodes = get_status(cluster, live_node)["nodes"]
        return {node["name"]: (node["state"], node["seat_count"]) for node in nodes if node["name"] in failed_nodes}

    is_replaced = wait_until(lambda: all(describe_failed_nodes()[node][1] == 0 for node in lost_nodes), 90)
    return is_replaced, (
        f"{returning_node} has returned and {lost_nodes} are down; states and seat counts={describe_failed_nodes()}"
    )


run_test(
    test_replacement,
    *("--sites", "east=4,west=4,far=2", "--set", "group_count=2", "--set", "worker_threads=2"),
    *("--set", f"replacement_timeout={REPLACEMENT_TIMEOUT_SECONDS}s"),
)
