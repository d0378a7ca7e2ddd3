"""`dev up` cannot reopen a cluster from which a node was removed.

Trigger: `dev add-node east`, `cluster drain east-1`, `cluster remove east-1`, Ctrl-C, and `dev up` again.
Expected: `cluster.json` appears, and the repository is readable.
Actual: `dev up` starts the removed node too and waits for it, so `cluster.json` is never written.
With --control east-1 is drained, and not removed.
"""

import subprocess

from operator_support import IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test, wait_until


def test_reopening_after_removal(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/app")
    oid = cluster.commit_file("west-1", "acme/app", None, "file", "1")
    cluster.run_dev("add-node", "east")
    check_admin(cluster, "cluster", "wait", "east-3", "--timeout", "40s")
    for command in ["drain"] if IS_CONTROL else ["drain", "remove"]:
        check_admin(cluster, "cluster", command, "east-1", "--timeout", "40s")
    cluster.stop_cluster()
    log_file, description_file = cluster.root_directory / "dev.log", cluster.directory / "cluster.json"
    with open(log_file, "w") as output:
        command = [cluster.binary, "dev", "up", "--dir", str(cluster.directory)]
        process = cluster.process = subprocess.Popen(command, stdout=output, stderr=output)
    wait_until(lambda: description_file.exists() or process.poll() is not None, 45)
    is_passed = description_file.exists() and cluster.read_main("west-1", "acme/app") == (200, oid)
    return is_passed, f"exit_code={process.poll()}, has cluster.json={description_file.exists()}, output={log_file.read_text()[:400]!r}"


run_test(test_reopening_after_removal, "--set", "worker_threads=2", "--set", "group_count=16")
