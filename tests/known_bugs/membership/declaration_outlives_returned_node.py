"""A `declare-lost` must end when the declared node has returned and votes again.

Trigger: three node processes are down, and the operator declares west-1 lost. All three return with their disks, and
`cluster status` shows five active, ready nodes, of which none is declared lost. Later, east-1, east-2 and west-1
acknowledge a commit. east-1 and east-2 are then restored from older machine images while west-1 is down.
Expected: the group refuses requests and names west-1 as awaited. It serves the commit once west-1 is back.
Actual: the declaration is still stored on every node, because only a new map version clears it. The group restarts
without west-1, returns the older value, and acknowledges a second update from that value.
Control: the same sequence without the `declare-lost` call.
"""

import shutil
import time

from membership_support import IS_CONTROL, get_status, wait_until_settled
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
RESTORED_NODES = ["east-1", "east-2"]


def test_stale_declaration(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    stopped_nodes = ["west-1", "west-2", "far-1"]
    cluster.kill_nodes(stopped_nodes)
    time.sleep(2)
    if not IS_CONTROL:
        status, body = cluster.call_api("east-1", "POST", "cluster/nodes/west-1/declare-lost")
        assert status in (200, 422, 503), f"declare-lost: status={status}, body={body}"
    # west-1 returns first, so that no majority exists while it is unreachable.
    cluster.start_nodes(["west-1"])
    time.sleep(3)
    cluster.start_nodes(["west-2", "far-1"])
    time.sleep(5)
    wait_until_settled(cluster, "east-1", len(NODES))
    states = {(node["state"], node["is_declared_lost"]) for node in get_status(cluster, "east-1")["nodes"]}
    assert states == {("active", False)}, f"states after the return of all nodes={states}"

    cluster.kill_nodes(["west-2", "far-1"])
    time.sleep(1)
    for node in RESTORED_NODES:
        cluster.run_dev("pause", node)
        shutil.copytree(cluster.get_node_directory(node), cluster.root_directory / f"image-{node}")
        cluster.run_dev("resume", node)
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")
    cluster.kill_nodes(["west-1", *RESTORED_NODES])
    for node in RESTORED_NODES:
        shutil.rmtree(cluster.get_node_directory(node))
        shutil.copytree(cluster.root_directory / f"image-{node}", cluster.get_node_directory(node))
        cluster.run_dev("start", node, "--reboot")
    cluster.start_nodes(["west-2", "far-1"])
    wait_until(lambda: cluster.read_main("west-2", REPOSITORY)[0] == 200, 15)
    read_result = cluster.read_main("west-2", REPOSITORY)
    write_status = cluster.try_commit("west-2", REPOSITORY, first_oid, "file", "3")[0]
    awaited_nodes = get_status(cluster, "west-2")["awaited_nodes"]
    cluster.start_nodes(["west-1"])
    cluster.wait_until_ready(NODES, 60)
    final_result = cluster.read_main("west-1", REPOSITORY)
    message = (
        f"acknowledged oid={acknowledged_oid}, its parent={first_oid}; while west-1 is down: read={read_result}, "
        f"status of an update from the parent={write_status}, awaited_nodes={awaited_nodes}; "
        f"after its return: read={final_result}"
    )
    return read_result[1] != first_oid and write_status != 201 and final_result == (200, acknowledged_oid), message


run_test(test_stale_declaration, "--set", "group_count=8", "--set", "worker_threads=2")
