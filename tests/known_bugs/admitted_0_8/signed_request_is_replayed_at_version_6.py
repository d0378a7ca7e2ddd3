"""At cluster version 6, a signed request takes effect a second time (P134).

It needs REFQUORUM_TEST_RELEASED_BINARY, the binary of release 0.6.0.
Trigger: a cluster of 0.6.0 gets the new binaries. far-1 is declared lost, returns, and stops again. The first request is
then sent again with its signature.
Expected: it has no effect. Actual: far-1 is declared lost again.
With --control, `cluster upgrade` precedes the first request.
"""

import http.client
from typing import Any

from cluster_support import IS_CONTROL
from release_support import CLUSTER_OPTIONS, raise_cluster_version, start_at_version_6
from support import Cluster, Verdict, run_test, wait_until

LOST_NODE = "far-1"
PATH = f"/api/v1/cluster/nodes/{LOST_NODE}/declare-lost"


def get_node_status(cluster: Cluster) -> Any:
    return next(node for node in cluster.call_api("east-1", "GET", "cluster")[1]["nodes"] if node["name"] == LOST_NODE)


def declare_stopped_node(cluster: Cluster, signature: str) -> None:
    cluster.kill_nodes([LOST_NODE])
    assert wait_until(lambda: not get_node_status(cluster)["is_reachable"], 20), f"{LOST_NODE} is reachable after 20 s"

    def send_declaration() -> bool:
        connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=30)
        connection.request("POST", PATH, b"", {"Authorization": f"Bearer {cluster.admin_token}", "Refquorum-Signature": signature})
        return connection.getresponse().status == 200

    assert wait_until(send_declaration, 20), "the declaration has no status 200 after 20 s"


def test_replay(cluster: Cluster) -> Verdict:
    start_at_version_6(cluster)
    if IS_CONTROL:
        raise_cluster_version(cluster)
    signature = cluster.sign_request(PATH, b"")
    declare_stopped_node(cluster, signature)
    assert wait_until(lambda: get_node_status(cluster)["state"] == "dead", 10), "the first declaration has no effect"
    cluster.start_nodes([LOST_NODE])
    is_active = lambda: get_node_status(cluster)["state"] == "active" and cluster.is_ready(LOST_NODE)
    assert wait_until(is_active, 40), f"{LOST_NODE} has not returned: {get_node_status(cluster)}"
    declare_stopped_node(cluster, signature)
    is_declared = wait_until(lambda: get_node_status(cluster)["state"] == "dead", 3)
    return not is_declared, f"state of {LOST_NODE} after the repetition={get_node_status(cluster)['state']}"


run_test(test_replay, *CLUSTER_OPTIONS)
