"""A repository stays unreadable after a successful `cluster recover`, until the command is repeated.

Trigger: an object is damaged on both sources, and neither has read it. With `--control`, the object is intact.
"""

import os
import subprocess

from disk_support import IS_CONTROL, MIB, damage_blob, push_blobs
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
LOST_NODES, SOURCE_NODES = ["east-1", "west-1", "far-1"], ["east-2", "west-2"]


def run_recovery(cluster: Cluster) -> None:
    command = [cluster.binary, "cluster", "recover", "--accept-data-loss", "--dir", str(cluster.directory)]
    assert wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 90), "no recovery started"


def test_recovery(cluster: Cluster) -> Verdict:
    def is_readable() -> bool:
        return cluster.read_main("east-1", REPOSITORY)[0] == 200

    cluster.create_repository(REPOSITORY)
    blob = os.urandom(10 * MIB)
    first_oid = push_blobs(cluster, "east-2", REPOSITORY, "refs/heads/main", None, [b"first"])
    push_blobs(cluster, "east-2", REPOSITORY, "refs/heads/main", first_oid, [blob])
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas have not converged"
    cluster.kill_nodes(LOST_NODES)
    for node in LOST_NODES:
        cluster.erase_disk(node)
    for node in [] if IS_CONTROL else SOURCE_NODES:
        damage_blob(cluster, node, blob)
    cluster.start_nodes(LOST_NODES)
    run_recovery(cluster)
    if wait_until(is_readable, 40):
        return True, "the repository is readable after one recovery"
    run_recovery(cluster)
    return False, f"unreadable 40 s after one recovery; readable after a second: {wait_until(is_readable, 40)}"


run_test(test_recovery, "--set", "worker_threads=2", "--set", "group_count=4")
