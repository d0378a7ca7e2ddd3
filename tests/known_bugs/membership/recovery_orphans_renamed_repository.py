"""`cluster recover` of one placement group must not lose a repository whose five replicas are in another group.

Trigger: in a cluster of ten nodes, a repository is renamed to a name that hashes to a group on the five other nodes.
These five nodes are restored from backups that precede the rename, and the operator runs `cluster recover`. No node
that holds the repository has a fault. Finally, all processes are restarted.
Expected: the repository is readable under its new name or under its old one.
Actual: both names answer 404, no listing shows it, and it cannot be undeleted. Its five replicas are intact, but no
interface reaches them. The rename has removed the old catalog entry, the recovery has lost the new one, and nothing
restores it from the root register, which holds a copy.
Control: the backups are taken after the rename.
"""

import shutil
import time

from membership_support import IS_CONTROL, call_until_answered, list_replica_nodes, wait_until_settled
from support import Cluster, Verdict, run_test, wait_until

OLD_NAME = "acme/app"
NODE_COUNT = 10


def back_up_nodes(cluster: Cluster, nodes: list[str]) -> None:
    for node in nodes:
        cluster.run_dev("pause", node)
        shutil.copytree(cluster.get_node_directory(node) / "data", cluster.root_directory / f"backup-{node}")
        cluster.run_dev("resume", node)
    wait_until_settled(cluster, "east-1", NODE_COUNT)


def find_name_on_nodes(cluster: Cluster, nodes: list[str], prefix: str) -> str:
    """Returns an unused name whose placement group is on `nodes`."""
    for index in range(64):
        name = f"acme/{prefix}-{index}"
        cluster.create_repository(name)
        is_match = list_replica_nodes(cluster, "east-1", name) == set(nodes)
        assert call_until_answered(cluster, "east-1", "DELETE", f"repos/{name}?purge=true")[0] == 204
        if is_match:
            return name
    raise AssertionError(f"no name hashes to nodes={nodes}")


def test_recovery(cluster: Cluster) -> Verdict:
    all_nodes = list(cluster.addresses)
    cluster.create_repository(OLD_NAME)
    acknowledged_oid = cluster.commit_file("east-1", OLD_NAME, None, "file", "1")
    holders = list_replica_nodes(cluster, "east-1", OLD_NAME)
    other_nodes = [node for node in all_nodes if node not in holders]
    new_name = find_name_on_nodes(cluster, other_nodes, "renamed")
    marker_name = find_name_on_nodes(cluster, other_nodes, "other")
    cluster.create_repository(marker_name)
    time.sleep(2)
    if not IS_CONTROL:
        back_up_nodes(cluster, other_nodes)
    status, body = call_until_answered(cluster, "east-1", "POST", f"repos/{OLD_NAME}/rename", {"name": new_name})
    assert status == 200, f"rename: status={status}, body={body}"
    time.sleep(2)
    if IS_CONTROL:
        back_up_nodes(cluster, other_nodes)
    # A later write in the group makes the marks reveal the rollback.
    later_oid = cluster.commit_file("east-1", marker_name, None, "file", "1")
    assert wait_until(lambda: cluster.is_converged(marker_name), 10), f"replicas lack oid={later_oid}"
    cluster.kill_nodes(other_nodes)
    for node in other_nodes:
        cluster.erase_disk(node)
        shutil.copytree(cluster.root_directory / f"backup-{node}", cluster.get_node_directory(node) / "data")
    cluster.start_nodes(other_nodes)
    time.sleep(4)
    status, body = call_until_answered(cluster, min(holders), "POST", "cluster/recover", {"accept_data_loss": True})
    assert status == 200 and len(body["groups"]) == 1, f"recover: status={status}, body={body}"
    wait_until_settled(cluster, "east-1", NODE_COUNT)
    for node in all_nodes:
        cluster.kill_nodes([node])
        cluster.start_nodes([node])
    wait_until_settled(cluster, "east-1", NODE_COUNT)
    reads = {name: cluster.read_main(min(holders), name) for name in (OLD_NAME, new_name)}
    listing = call_until_answered(cluster, "east-1", "GET", "repos")[1]["repositories"]
    undeletions = [cluster.call_api("east-1", "POST", f"repos/{name}/undelete")[0] for name in reads]
    message = f"acknowledged oid={acknowledged_oid}, reads={reads}, listing={listing}, undelete statuses={undeletions}"
    return (200, acknowledged_oid) in reads.values(), message


run_test(test_recovery, "--sites", "east=4,west=4,far=2", "--set", "group_count=2", "--set", "worker_threads=2")
