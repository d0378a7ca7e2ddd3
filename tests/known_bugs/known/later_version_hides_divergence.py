"""The upgrade silently discards an acknowledged update if the other side of a divergence has a later version.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: on release 0.1.0, one majority commits main=A. After an image is restored, another majority commits main=B and
main=C. Both sides are intact on disk when the cluster is upgraded.
Expected: the divergence is reported.
Actual: none is reported, `repo verify` succeeds, and every node answers C. The history lists a change from A to C, which
never happened, and omits B.
With --control the second majority commits only B.
"""

import time

from known_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, create_commit, run_admin, start_old_release,
    upgrade_cluster, write_through_two_majorities,
)
from support import NODES, Cluster, Verdict, run_test, wait_until


def test_detection(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    base_oid = create_commit(cluster, "east-1", MAIN, None, "base")
    first_oid, second_oid, third_oid = (create_commit(cluster, "east-1", f"refs/heads/{name}", None, name) for name in "abc")
    second_writes = [[(MAIN, base_oid, second_oid)], [(MAIN, second_oid, third_oid)]]
    write_through_two_majorities(cluster, [[(MAIN, base_oid, first_oid)]], second_writes[: 1 if IS_CONTROL else 2])
    upgrade_cluster(cluster)
    if wait_until(lambda: REPOSITORY in run_admin(cluster, "cluster", "divergence", "list").stdout, 20):
        return True, "the divergence is reported"
    labels = {None: "absent", base_oid: "base", first_oid: "A", second_oid: "B", third_oid: "C"}
    values = [labels[cluster.read_main(node, REPOSITORY)[1]] for node in NODES]
    time.sleep(1)
    histories = {}
    for node in NODES:
        changes = call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/{MAIN}")[1].get("changes", [])
        histories[node] = "<".join(labels[change["new_oid"]] for change in changes)
    exit_code = run_admin(cluster, "repo", "verify", REPOSITORY).returncode
    return False, f"no divergence after 20 s; main={values}, histories={histories}, exit code of verify={exit_code}"


run_test(test_detection, *THREAD_OPTIONS)
