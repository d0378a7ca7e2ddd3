"""`init` of 0.2.0 irreversibly upgrades the data directory of a 0.1.0 member, and prints that it is unchanged.

Usage: init_upgrades_disk_format.py BINARY [--old-binary=PATH] [--control]

Trigger: the new binary's `init` runs on a stopped node of a 0.1.0 cluster. The upgrade is then postponed.
Expected: release 0.1.0 starts on that directory.
Actual: `init` prints "is unchanged" and exits with 0, but has written format 3. Release 0.1.0 exits at its start.
With --control `init` does not run.
"""

import os
import sys

from operator_support import IS_CONTROL, check_program, start_old_release
from support import Cluster, Verdict, run_test


def test_init_on_old_member(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.kill_nodes(["east-1"])
    config_file = cluster.get_node_directory("east-1") / "node.toml"
    output = "" if IS_CONTROL else check_program(os.path.abspath(sys.argv[1]), "init", "--config", config_file)
    cluster.start_nodes(["east-1"])
    is_ready = cluster.wait_until_ready(["east-1"], 15)
    last_line = cluster.read_log("east-1").splitlines()[-1]
    return is_ready, f"output of init={output!r}, is_ready={is_ready}, last log line of 0.1.0={last_line!r}"


run_test(test_init_on_old_member, "--set", "worker_threads=2")
