"""An unreadable index table must lead to a rebuild, and must not end the verification of objects. Needs `strace`.

Trigger: reads of one index table fail with EIO on a running node, as on a bad sector, and one byte of an object is
inverted. The control injects no read error. Only `scrub_interval` is shortened.
Expected: the node rebuilds itself, or at least the scrub repairs the object.
Actual: each scrub pass ends at the table, before its first object. The node counts no corruption, stays ready, and the
damaged object is never found. A start with the same error ends with `cannot open storage`.
"""

import os
import subprocess

from storage_support import IS_CONTROL, WorkTree, find_marker, invert_byte, list_stored_files, read_metric
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
DAMAGED_NODE = "east-2"
REPAIR_TIMEOUT_SECONDS = 30


def test_unreadable_table(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, content = WorkTree(cluster, REPOSITORY), os.urandom(2000)
    work_tree.commit_files({"data.bin": content})
    work_tree.push_refs("main")
    # An erasure makes each node write a checkpoint, and with it an index table.
    assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"erase": True})[0] == 200
    table, pid = list_stored_files(cluster, DAMAGED_NODE, "index/tables/*")[0], cluster.get_pids()[DAMAGED_NODE]
    injection = [] if IS_CONTROL else ["-e", "inject=read,pread64:error=EIO"]
    command = ["strace", "-f", "-o", os.devnull, "-P", str(table), "-e", "trace=read,pread64", *injection, "-p", str(pid)]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    try:
        assert "attached" in tracer.stderr.readline(), "strace cannot attach to the node"
        marker = content[1000:1032]
        invert_byte(*find_marker(cluster, DAMAGED_NODE, marker, "data/*")[0])
        is_repaired = wait_until(lambda: find_marker(cluster, DAMAGED_NODE, marker, "data/*"), REPAIR_TIMEOUT_SECONDS)
        message = (
            f"object repaired within {REPAIR_TIMEOUT_SECONDS} s={is_repaired}, ready={cluster.is_ready(DAMAGED_NODE)}, "
            f"failed scrub passes={cluster.read_log(DAMAGED_NODE).count('cannot finish a scrub pass')}, "
            f"reported corruptions={read_metric(cluster, DAMAGED_NODE, 'refquorum_corruptions_total'):.0f}"
        )
    finally:
        tracer.terminate()
        tracer.communicate()
    return is_repaired, message


run_test(test_unreadable_table, "--set", "scrub_interval=2s")
