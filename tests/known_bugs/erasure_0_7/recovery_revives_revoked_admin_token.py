"""A revoked admin token must stay invalid through `cluster recover` (P69, P133).

Trigger: two nodes are down while an admin token is revoked with 204. The other three then lose their disks, and
`cluster recover --accept-data-loss` restarts the groups from the first two. The operator does not replace the token key yet.
Expected: the token gets 401.
Actual: it writes again. The recovery ends only the tokens that nodes have issued.
With --control, the two nodes run during the revocation.
"""

from erasure_support import (
    IS_CONTROL, REPOSITORY, SMALL_CLUSTER, check_api, create_admin_token, recover_cluster, run_admin, wait_until_converged,
)
from support import NODES, Cluster, Verdict, run_test, wait_until

SOURCES, LOST_NODES = ["east-1", "far-1"], ["east-2", "west-1", "west-2"]


def check_token(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "text")
    token = create_admin_token(cluster)
    wait_until_converged(cluster, NODES)
    if not IS_CONTROL:
        cluster.kill_nodes(SOURCES)
    assert wait_until(lambda: cluster.call_api("west-1", "POST", "tokens/revoke", {"token": token})[0] == 204, 20)
    assert cluster.call_api("west-1", "GET", f"repos/{REPOSITORY}/refs", token=token)[0] == 401
    if IS_CONTROL:
        check_api(cluster, "GET", "tokens/revocations", node="far-1")
        cluster.kill_nodes(SOURCES)
    cluster.kill_nodes(LOST_NODES)
    for node in LOST_NODES:
        cluster.erase_disk(node)
    cluster.start_nodes(NODES)
    assert wait_until(lambda: "group" in run_admin(cluster, "cluster", "recover").stdout.lower(), 30), "no group is listed"
    recover_cluster(cluster, [])
    update = {"updates": [{"name": "refs/heads/new", "old_oid": None, "new_oid": oid}]}
    write_ref = lambda: cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", update, token)[0]
    statuses = []
    assert wait_until(lambda: statuses.append(write_ref()) or statuses[-1] in (200, 401), 30), f"statuses={statuses}"
    return statuses[-1] == 401, f"write_status={statuses[-1]}"


run_test(check_token, *SMALL_CLUSTER)
