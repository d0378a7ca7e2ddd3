"""Directly after a suspension of all nodes, a change is dated before it, which shortens the retention of the old value.

Trigger: CLOCK_MONOTONIC of all nodes stops for 10 s, and so does CLOCK_REALTIME of west-1, which receives an update meanwhile.
With --control, the nodes are only paused.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, create_commit, update_refs
from support import NODES, Cluster, Verdict, run_test
from suspension_support import restart_with_adjustable_clocks


def test_change_time(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    old_oid = create_commit(cluster, "west-1", MAIN, None, "1")
    with restart_with_adjustable_clocks(cluster, NODES) as nodes:
        new_oid = create_commit(cluster, "west-1", "refs/heads/other", None, "2")
        for node in nodes.values():
            node.pause_process()
        time.sleep(10)
        with ThreadPoolExecutor(1) as executor:
            sent_at = time.time()
            update = executor.submit(update_refs, cluster, "west-1", [(MAIN, old_oid, new_oid)])
            for node in nodes.values():
                node.resume_process(not IS_CONTROL, not IS_CONTROL and node.name == "west-1")
            update.result()
        changes = call_until_answered(cluster, "west-1", "GET", f"repos/{REPOSITORY}/history/{MAIN}")[1]["changes"]
    error_seconds = changes[0]["unix_milliseconds"] / 1000 - sent_at
    return error_seconds > -5, f"{error_seconds=:.2f}"


run_test(test_change_time, *THREAD_OPTIONS, "--set", "group_count=8")
