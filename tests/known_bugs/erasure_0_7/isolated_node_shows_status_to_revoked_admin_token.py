"""A revoked admin token must read nothing (P69; docs/api.md admits these routes under "Token checks").

Trigger: one node is partitioned while an admin token is revoked with 204.
Expected: that node answers 401 or 503.
Actual: it shows the cluster status and the replica states, which need no majority.
With --control, no node is partitioned.
"""

from erasure_support import IS_CONTROL, REPOSITORY, SMALL_CLUSTER, check_api, create_admin_token, wait_until_converged
from support import NODES, Cluster, Verdict, run_test, wait_until

ISOLATED_NODE = "far-1"
PATHS = ["cluster", f"repos/{REPOSITORY}/replicas"]


def check_routes(cluster: Cluster) -> Verdict:
    token = create_admin_token(cluster)
    cluster.create_repository(REPOSITORY)
    cluster.commit_file(ISOLATED_NODE, REPOSITORY, None, "file", "text")
    wait_until_converged(cluster, NODES)
    if not IS_CONTROL:
        cluster.run_dev("partition", ISOLATED_NODE)
    check_api(cluster, "POST", "tokens/revoke", {"token": token})
    get_status = lambda path: cluster.call_api(ISOLATED_NODE, "GET", path, None, token)[0]
    assert wait_until(lambda: get_status("repos") in (401, 503), 10), "the revoked token lists the repositories"
    answered_paths = [path for path in PATHS if get_status(path) == 200]
    return not answered_paths, f"routes that answer the revoked token with 200: {answered_paths}"


run_test(check_routes, *SMALL_CLUSTER)
