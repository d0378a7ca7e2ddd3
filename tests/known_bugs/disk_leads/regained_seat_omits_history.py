"""A retained value must survive seat moves and then the loss of two replicas.

Trigger: two replicas, X in the site east and far-1, are down while `main` is advanced and reset. They catch up. The
other east replica Z fails. The operator runs `replace` for X by mistake, while the spare node has no link to far-1.
The operator corrects that with `activate` for X and `replace` for Z. The cluster settles with five voters. west-1
and west-2 then lose their disks and are rebuilt.
Expected: every node lists and serves the value that `main` lost.
Actual: the spare copies from X alone, which lacks the value. X takes the seat of Z, and copies no history because its
digests equal those of the sources. Only west-1 and west-2 hold the value, so it is lost: the history omits two
acknowledged writes, and the commit gets 404.
Control: the same without the link failure.
"""

import time

from disk_leads_support import (
    IS_CONTROL,
    call_until_answered,
    change_node,
    get_member,
    get_status,
    list_replica_nodes,
    update_ref,
    wait_until_settled,
)
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
EAST_NODES = {"east-1", "east-2", "east-3"}
WEST_NODES = ["west-1", "west-2"]


def wait_until_voting(cluster: Cluster, nodes: list[str]) -> None:
    is_met = wait_until(lambda: all(get_member(cluster, "west-1", node).get("voting_seat_count") for node in nodes), 30)
    assert is_met, f"{nodes} do not vote after 30 s: {get_status(cluster, 'west-1')}"


def read_value(cluster: Cluster, node: str, oid: str) -> tuple[int, bool]:
    """Returns the status of a read of the commit `oid`, and whether the history of `main` lists it."""
    history = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/refs/heads/main")[1]
    status = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/commits/{oid}")[0]
    return status, any(change["new_oid"] == oid for change in history["changes"])


def test_regained_seat(cluster: Cluster) -> Verdict:
    wait_until_settled(cluster, "west-1", 6)
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("west-1", REPOSITORY, None, "file", "1")
    moved_node, failed_node = sorted(list_replica_nodes(cluster, "west-1", REPOSITORY) & EAST_NODES)
    (spare_node,) = EAST_NODES - {moved_node, failed_node}
    time.sleep(1)
    cluster.kill_nodes([moved_node, "far-1"])
    time.sleep(2)
    retained_oid = cluster.commit_file("west-1", REPOSITORY, first_oid, "file", "2")
    report = update_ref(cluster, "west-1", REPOSITORY, "refs/heads/main", retained_oid, first_oid)
    assert "ok refs/heads/main" in report, f"reset: {report!r}"
    time.sleep(7)
    cluster.start_nodes([moved_node, "far-1"])
    wait_until_settled(cluster, "west-1", 6)
    time.sleep(4)

    cluster.kill_nodes([failed_node])
    if not IS_CONTROL:
        cluster.run_dev("partition", spare_node, "--except", ",".join([moved_node, *WEST_NODES]))
    time.sleep(3)
    change_node(cluster, "west-1", moved_node, "replace")
    wait_until_voting(cluster, [spare_node])
    cluster.run_dev("heal")
    change_node(cluster, "west-1", moved_node, "activate")
    change_node(cluster, "west-1", failed_node, "replace")
    voters = [moved_node, spare_node, "far-1", *WEST_NODES]
    time.sleep(2)
    wait_until_voting(cluster, voters)
    assert wait_until(lambda: get_status(cluster, "west-1")["is_settled"], 30), "the cluster does not settle"
    time.sleep(3)
    result_before_loss = read_value(cluster, "west-1", retained_oid)
    assert result_before_loss == (200, True), f"result before the loss={result_before_loss}"

    cluster.kill_nodes(WEST_NODES)
    for node in WEST_NODES:
        cluster.erase_disk(node)
    cluster.start_nodes(WEST_NODES)
    wait_until_voting(cluster, voters)
    results = {node: read_value(cluster, node, retained_oid) for node in voters}
    return set(results.values()) == {(200, True)}, f"(status of the retained commit, is listed) by node={results}"


run_test(test_regained_seat, "--sites", "east=3,west=2,far=1", "--set", "group_count=1", "--set", "worker_threads=2")
