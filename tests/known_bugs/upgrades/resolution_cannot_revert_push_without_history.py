"""`cluster divergence resolve` leaves half of an atomic update whose diverged ref was replaced, if no history has it.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: on release 0.1.0 with a retention of 0, one majority commits {main=A, release=A} atomically and then main=D. After
an image is restored, another majority commits main=B and main=C. The divergence is resolved with --keep west-2.
Expected: main=C and release=base.
Actual: main=C and release=A. The command only names release, because no replica shows that one push wrote both.
With --control the cluster has the default retention.
"""

import os
import shutil

from cluster_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, create_commit, list_refs, run_admin, update_refs,
    upgrade_cluster, write_through_two_majorities,
)
from support import Cluster, Verdict, run_test, wait_until

RELEASE = "refs/heads/release"


def test_resolution(cluster: Cluster) -> Verdict:
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = os.path.abspath(os.environ["REFQUORUM_TEST_OLD_BINARY"])
    cluster.start_cluster(THREAD_OPTIONS + (() if IS_CONTROL else ("--set", "retention=0s")))
    cluster.create_repository(REPOSITORY)
    oids = {name: create_commit(cluster, "east-1", f"refs/heads/{name}", None, name) for name in ["base", *"ABCD"]}
    update_refs(cluster, "east-1", [(MAIN, None, oids["base"]), (RELEASE, None, oids["base"])])
    first_writes = [[(MAIN, oids["base"], oids["A"]), (RELEASE, oids["base"], oids["A"])], [(MAIN, oids["A"], oids["D"])]]
    write_through_two_majorities(cluster, first_writes, [[(MAIN, oids["base"], oids["B"])], [(MAIN, oids["B"], oids["C"])]])
    upgrade_cluster(cluster)

    def find_divergence_id() -> str | None:
        divergences = call_until_answered(cluster, "east-1", "GET", "cluster/divergences")[1]["divergences"]
        return next((item["id"] for item in divergences if len(item["replicas"]) == 5), None)

    assert wait_until(find_divergence_id, 30), "no divergence is reported after 30 s"
    options = ["--keep", "west-2", "--related-refs", "revert"]
    result = run_admin(cluster, "cluster", "divergence", "resolve", find_divergence_id(), *options)
    assert result.returncode == 0, result.stderr
    labels, refs = {oid: name for name, oid in oids.items()}, list_refs(cluster)
    is_passed = refs[RELEASE] == oids["base"]
    return is_passed, f"main={labels[refs[MAIN]]}, release={labels[refs[RELEASE]]}; output={result.stdout!r}"


run_test(test_resolution, *THREAD_OPTIONS)
