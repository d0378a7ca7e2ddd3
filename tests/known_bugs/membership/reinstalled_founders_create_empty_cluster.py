"""Reinstalled founders must not answer for a cluster that still exists on later members.

Trigger: a cluster of five founders grows by three nodes, and three founders are drained, so that the founders hold
two replicas of each group. The three later members are paused while all founders are reinstalled, initialized and
started with the default `founding_delay`. The later members then resume.
Expected: no node answers 404 for the repository or creates it again, and all nodes serve its commit in the end.
Actual: the founders create an empty cluster, answer 404, and acknowledge a second creation. The two clusters then
refuse each other permanently.
Control: the same sequence without `init`.
"""

import signal
import time

from membership_support import IS_CONTROL, DeployedCluster, run_deployed_test, wait_until_settled
from support import NODES, Verdict, wait_until

REPOSITORY = "acme/app"
LATER_MEMBERS = ["east-3", "east-4", "west-3"]
DRAINED_FOUNDERS = ["east-1", "east-2", "west-1"]


def test_reinstalled_founders(cluster: DeployedCluster) -> Verdict:
    cluster.found_cluster(NODES)
    cluster.create_repository(REPOSITORY)
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    for node in LATER_MEMBERS:
        cluster.install_machine(node)
        cluster.write_configuration(node, NODES)
    cluster.start_nodes(LATER_MEMBERS)
    all_nodes = NODES + LATER_MEMBERS
    wait_until_settled(cluster, "east-1", len(all_nodes))
    for node in DRAINED_FOUNDERS:
        status, body = cluster.call_api("east-1", "POST", f"cluster/nodes/{node}/drain")
        assert status == 200, f"drain of {node}: status={status}, body={body}"
    wait_until_settled(cluster, "east-1", len(all_nodes))

    for node in LATER_MEMBERS:
        cluster.processes[node].send_signal(signal.SIGSTOP)
    cluster.power_off(NODES)
    for node in NODES:
        cluster.erase_disk(node)
        (cluster.get_node_directory(node) / f"{node}.mark").unlink()
        if not IS_CONTROL:
            cluster.initialize_node(node)
    cluster.start_nodes(NODES)
    cluster.wait_until_ready(NODES, 20)
    read_status = cluster.read_main("east-1", REPOSITORY)[0]
    creation_status = cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}")[0]
    for node in LATER_MEMBERS:
        cluster.processes[node].send_signal(signal.SIGCONT)
    time.sleep(2)
    expected = (200, acknowledged_oid)
    is_recovered = wait_until(lambda: all(cluster.read_main(node, REPOSITORY) == expected for node in all_nodes), 30)
    reads = {node: cluster.read_main(node, REPOSITORY)[0] for node in all_nodes}
    return read_status != 404 and creation_status != 201 and is_recovered, (
        f"while the later members are paused: read status={read_status}, creation status={creation_status}; "
        f"read statuses afterwards={reads}"
    )


run_deployed_test(test_reinstalled_founders)
