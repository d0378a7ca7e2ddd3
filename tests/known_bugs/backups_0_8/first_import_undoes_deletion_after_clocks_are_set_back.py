"""B1160: clocks that are set back to the creation of a repository without a checkpoint let an import undo an expired deletion.

It needs libfaketime. The nodes have a `retention` of 15 s, and their clocks are set to 4 s before the creation.
The import starts once the repository counts as young again. With --control, the clocks stay correct.
"""

from __future__ import annotations

import glob
import shlex
import time

from cluster_support import REPOSITORY, create_commit, list_refs, update_refs
from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, check_program, describe_result, run_admin
from support import NODES, Cluster, Verdict, run_test, wait_until

BRANCH = "refs/heads/topic"


def set_clocks(cluster: Cluster, unix_time: float) -> None:
    """Restarts the nodes with one clock offset, which they read again at each access."""
    libraries = glob.glob("/usr/lib/*-linux-*/faketime/libfaketimeMT.so.1")
    assert libraries, "libfaketime is not installed"
    offset_file = cluster.root_directory / "clock-offset"
    offset_file.write_text("+0")
    variables = (
        f"LD_PRELOAD={libraries[0]} FAKETIME_TIMESTAMP_FILE={shlex.quote(str(offset_file))} FAKETIME_CACHE_DURATION=1 "
        "FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1 NO_FAKE_STAT=1"
    )
    wrapper = cluster.root_directory / "start-with-offset"
    wrapper.write_text(f'#!/bin/sh\nexec env {variables} {shlex.quote(cluster.binary)} "$@"\n')
    wrapper.chmod(0o755)
    cluster.kill_nodes(NODES)
    for node in NODES:
        cluster.run_dev("start", node, "--binary", str(wrapper))
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"
    # A node must not read the truncated file.
    temporary_file = offset_file.with_suffix(".new")
    temporary_file.write_text(f"{round(unix_time - time.time()):+d}")
    temporary_file.replace(offset_file)


def test_import(cluster: Cluster) -> Verdict:
    source = cluster.root_directory / "source"
    check_program("git", "init", "--initial-branch=main", source)
    check_program("git", "-C", source, "commit", "--allow-empty", "--message=Change")
    check_program("git", "-C", source, "branch", "topic")
    creation_time = time.time()
    cluster.create_repository(REPOSITORY)
    update_refs(cluster, "east-1", [(BRANCH, create_commit(cluster, "east-1", BRANCH, None, "text"), None)])

    def collect_history() -> bool:
        run_admin(cluster, "repo", "gc", REPOSITORY)
        return not check_admin(cluster, "repo", "history", REPOSITORY, BRANCH)

    def is_within_retention() -> bool:
        status, body = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}?write_versions=true")
        return bool(status == 200 and body["import_checkpoint"]["is_within_retention"])

    assert wait_until(collect_history, 60), "the ref history is not empty after 60 s"
    if not IS_CONTROL:
        set_clocks(cluster, creation_time - 4)
        wait_until(is_within_retention, 15)
    result = run_admin(cluster, "repo", "import", REPOSITORY, source, node="east-1")
    names = list(list_refs(cluster))
    return BRANCH not in names, f"refs={names} after the import: {describe_result(result)}"


run_test(test_import, *CLUSTER_OPTIONS, "--set", "group_count=4", "--set", "retention=15s")
