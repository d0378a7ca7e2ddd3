"""Three or four running replicas with intact disks serve nothing until an operator acts.

Trigger: the site west is down, and east-1 reboots. With --power-loss, all machines reboot and only far-1 stays down.
Expected: a read succeeds within 90 s.
Actual: every read gets 503, also after `replacement_timeout`, until `cluster declare-lost` is run for each absent node.
With --control the processes restart without a reboot.
"""

import sys
import time

from cluster_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, run_admin
from support import NODES, Cluster, Verdict, run_test, wait_until

ABSENT_NODES, REBOOTED_NODES = (["far-1"], NODES[:4]) if "--power-loss" in sys.argv[2:] else (["west-1", "west-2"], ["east-1"])


def test_reboot(cluster: Cluster) -> Verdict:
    key_file = cluster.directory / "keys" / "token-keys.toml"
    def is_readable() -> bool:
        return cluster.read_main("east-2", REPOSITORY) == (200, oid)

    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    time.sleep(2)
    cluster.kill_nodes(ABSENT_NODES + REBOOTED_NODES)
    for node in REBOOTED_NODES:
        cluster.run_dev("start", node, *([] if IS_CONTROL else ["--reboot"]))
    if wait_until(is_readable, 95):
        return True, "the repository is readable without an operator"
    commands = []
    for node in ABSENT_NODES:
        for options in ([], ["--accept-data-loss"]):
            if run_admin(cluster, "cluster", "declare-lost", node, "--token-key-file", key_file, *options).returncode == 0:
                commands.append(" ".join(["declare-lost", node, *options]))
                break
    running_count = len(NODES) - len(ABSENT_NODES)
    return False, f"no read in 95 s with {running_count} intact replicas; after {commands}: readable={wait_until(is_readable, 30)}"


run_test(test_reboot, *THREAD_OPTIONS, "--set", "replacement_timeout=20s")
