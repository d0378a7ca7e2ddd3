"""B1060: after the clocks are set back, `import --fast-forward` creates a branch whose deletion has left the ref history.

It needs libfaketime. The nodes have a `retention` of 5 s, and restart with clocks that are 60 s behind.
With --control, they restart with correct clocks.
"""

from __future__ import annotations

import glob
import shlex

from cluster_support import REPOSITORY, list_refs, update_refs
from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, describe_result, run_admin
from support import NODES, Cluster, Verdict, run_test, wait_until

BRANCH = "refs/heads/topic"


def restart_with_clock_offset(cluster: Cluster, offset_seconds: int) -> None:
    libraries = glob.glob("/usr/lib/*-linux-*/faketime/libfaketimeMT.so.1")
    assert libraries, "libfaketime is not installed"
    variables = f"LD_PRELOAD={libraries[0]} FAKETIME={offset_seconds:+d} FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1 NO_FAKE_STAT=1"
    wrapper = cluster.root_directory / "start-with-offset"
    wrapper.write_text(f'#!/bin/sh\nexec env {variables} {shlex.quote(cluster.binary)} "$@"\n')
    wrapper.chmod(0o755)
    cluster.kill_nodes(NODES)
    for node in NODES:
        cluster.run_dev("start", node, "--binary", str(wrapper))
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"


def test_import(cluster: Cluster) -> Verdict:
    source = str(cluster.root_directory / "source")
    cluster.run_git("init", "--initial-branch=main", source)
    cluster.run_git("-C", source, "-c", "user.name=A", "-c", "user.email=a@example.com", "commit", "--allow-empty", "--message=Change")
    cluster.run_git("-C", source, "branch", "topic")
    check_admin(cluster, "repo", "import", REPOSITORY, source)
    update_refs(cluster, "east-1", [(BRANCH, list_refs(cluster)[BRANCH], None)])

    def collect_history() -> bool:
        run_admin(cluster, "repo", "gc", REPOSITORY)
        return not check_admin(cluster, "repo", "history", REPOSITORY, BRANCH)

    assert wait_until(collect_history, 60), "the ref history is not empty after 60 s"
    restart_with_clock_offset(cluster, 0 if IS_CONTROL else -60)
    result = run_admin(cluster, "repo", "import", REPOSITORY, source, "--fast-forward")
    names = list(list_refs(cluster))
    return BRANCH not in names, f"refs={names} after the import: {describe_result(result)}"


run_test(test_import, *CLUSTER_OPTIONS, "--set", "retention=5s")
