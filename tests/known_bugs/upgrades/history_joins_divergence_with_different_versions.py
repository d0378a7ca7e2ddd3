"""The history lists a change that never happened if the two sides of a divergence wrote different versions of a ref.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: on release 0.1.0, one majority commits main=A. After an image is restored, another majority commits main=B
together with a ref that has a higher version. The cluster is upgraded.
Expected: a divergence is reported, or no history has a change from A to B.
Actual: nothing is reported, and the history lists a change from A to B.
With --control the first majority commits nothing.
"""

import time

from cluster_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, create_commit, start_old_release, update_refs,
    upgrade_cluster, write_through_two_majorities,
)
from support import NODES, Cluster, Verdict, run_test

OTHER = "refs/heads/other"


def test_history(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    base_oid = create_commit(cluster, "east-1", MAIN, None, "base")
    first_oid, second_oid = (create_commit(cluster, "east-1", f"refs/heads/{name}", None, name) for name in "ab")
    for old_oid, new_oid in [(None, base_oid), (base_oid, first_oid), (first_oid, base_oid)]:
        update_refs(cluster, "east-1", [(OTHER, old_oid, new_oid)])
    second_writes = [[(MAIN, base_oid, second_oid), (OTHER, base_oid, second_oid)]]
    write_through_two_majorities(cluster, [] if IS_CONTROL else [[(MAIN, base_oid, first_oid)]], second_writes)
    upgrade_cluster(cluster)
    time.sleep(5)
    if call_until_answered(cluster, "east-1", "GET", "cluster/divergences")[1]["divergences"]:
        return True, "the divergence is reported"

    labels = {None: "absent", base_oid: "base", first_oid: "A", second_oid: "B"}
    histories = {}
    for node in NODES:
        status, body = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/{MAIN}")
        assert status == 200, f"history through {node}: status={status}, body={body}"
        histories[node] = [f"{labels[change['old_oid']]}>{labels[change['new_oid']]}" for change in body["changes"]]
    return not any("A>B" in changes for changes in histories.values()), f"histories={histories}"


run_test(test_history, *THREAD_OPTIONS)
