"""After a divergence that a later update had replaced, the history lists a change that never happened.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: on release 0.1.0, one majority commits main=A. After an image is restored, another majority commits main=B and
main=C. The cluster is upgraded, and the divergence is resolved with --keep west-2, of the second majority.
Expected: the history of every node has the acknowledged change from B to C.
Actual: a node that has the entry of A lists a change from A to C in its place, and omits B.
With --control the first majority commits nothing.
"""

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
    write_through_two_majorities(cluster, [] if IS_CONTROL else [[(MAIN, base_oid, first_oid)]], second_writes)
    upgrade_cluster(cluster)
    assert IS_CONTROL or wait_until(lambda: resolve_divergence(cluster), 90), "no divergence was found and resolved"

    labels = {None: "absent", base_oid: "base", first_oid: "A", second_oid: "B", third_oid: "C"}
    histories = {}
    for node in NODES:
        status, body = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/{MAIN}")
        assert status == 200, f"history through {node}: status={status}, body={body}"
        histories[node] = [f"{labels[change['old_oid']]}>{labels[change['new_oid']]}" for change in body["changes"]]
    return all("B>C" in changes for changes in histories.values()), f"histories={histories}"


run_test(test_history, *THREAD_OPTIONS)
