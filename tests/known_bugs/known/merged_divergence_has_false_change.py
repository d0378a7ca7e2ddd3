"""If release 0.1.0 has run with all nodes after a divergence, the history lists A>C and omits B>C.

Trigger: under 0.1.0, a restored image lets two sides write A and B as one version of a ref, and C replaces B. east-2 and west-1
return and catch up before the upgrade.
After the resolution, west-2 and far-1 stop, so that each listing combines the same three replicas.
Expected: the history of every node has the acknowledged change from B to C.
With --control these nodes return only with the upgrade. Needs REFQUORUM_TEST_OLD_BINARY.
"""

import time

from known_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, create_commit, run_admin, start_old_release,
    upgrade_cluster, write_through_two_majorities,
)
from support import NODES, Cluster, Verdict, run_test, wait_until


def resolve_divergence(cluster: Cluster) -> bool:
    divergences = call_until_answered(cluster, "east-1", "GET", "cluster/divergences")[1].get("divergences")
    if not divergences:
        return False
    return run_admin(cluster, "cluster", "divergence", "resolve", divergences[0]["id"], "--keep", "west-2").returncode == 0


def test_history(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    base_oid = create_commit(cluster, "east-1", MAIN, None, "base")
    first_oid, second_oid, third_oid = (create_commit(cluster, "east-1", f"refs/heads/{name}", None, name) for name in "abc")
    second_writes = [[(MAIN, base_oid, second_oid)], [(MAIN, second_oid, third_oid)]]
    write_through_two_majorities(cluster, [[(MAIN, base_oid, first_oid)]], second_writes)
    if not IS_CONTROL:
        cluster.start_nodes(["east-2", "west-1"])
        time.sleep(4)
        for node in NODES:
            cluster.call_api(node, "GET", f"repos/{REPOSITORY}/refs")
    upgrade_cluster(cluster)
    assert wait_until(lambda: resolve_divergence(cluster), 90), "no divergence was found and resolved"

    labels = {None: "absent", base_oid: "base", first_oid: "A", second_oid: "B", third_oid: "C"}
    histories = {}
    time.sleep(2)
    cluster.kill_nodes(NODES[3:])
    for node in NODES[:3]:
        status, body = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/{MAIN}")
        assert status == 200, f"history through {node}: status={status}, body={body}"
        histories[node] = [f"{labels[change['old_oid']]}>{labels[change['new_oid']]}" for change in body["changes"]]
    return all("B>C" in changes for changes in histories.values()), f"histories={histories}"


run_test(test_history, *THREAD_OPTIONS)
