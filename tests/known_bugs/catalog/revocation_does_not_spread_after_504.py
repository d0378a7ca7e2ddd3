"""After a 504, a revocation keeps spreading (docs/membership.md, "Routes").

Trigger: far-1 reaches only east-1, and proxies through it. east-1 hangs and is restarted while a revocation is sent
to far-1. In a cluster of more than five nodes, one crash of the node that coordinates the revocation suffices, with a
window of about a millisecond.
Control: east-1 keeps running.

Expected: a token whose revocation got 204 or 504 gets 401 on every node once the cluster is healthy.
Actual: after a 504 it stays valid on every node, because the revocation was never proposed.
"""

import time

from catalog_support import IS_CONTROL, MAIN, KeepAliveClient
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_revocation(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    token = cluster.issue_token(REPOSITORY, [])
    cluster.run_dev("partition", "far-1", "--except", "east-1")
    time.sleep(3)
    client = KeepAliveClient(cluster, "far-1")
    assert wait_until(lambda: client.call_api("GET", "repos")[0] == 200, 20), "far-1 does not proxy"
    stopped_nodes = [] if IS_CONTROL else ["east-1"]
    for node in stopped_nodes:
        cluster.run_dev("pause", node)
    client.send_request("POST", "tokens/revoke", {"token": token})
    time.sleep(0.2)
    cluster.kill_nodes(stopped_nodes)
    status, body = client.read_response()
    cluster.start_nodes(stopped_nodes)
    cluster.run_dev("heal")
    assert cluster.wait_until_ready(NODES, 60)
    read_main = lambda: [cluster.call_api(node, "GET", f"repos/{REPOSITORY}/{MAIN}", token=token)[0] for node in NODES]
    is_correct = status == 503 or wait_until(lambda: set(read_main()) == {401}, 20)
    return is_correct, f"revocation: status={status} {str(body)[:90]}; later reads with the token by node={read_main()}"


run_test(test_revocation)
