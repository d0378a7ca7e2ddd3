"""Shared code of the scripts that start on an earlier release. This module is not a test."""

import os
import shutil
import sys

from cluster_support import THREAD_OPTIONS, call_until_answered
from support import Cluster

CLUSTER_OPTIONS = (*THREAD_OPTIONS, "--set", "group_count=4")


def start_release(cluster: Cluster, variable: str, *options: str) -> None:
    """Replaces the cluster by a new one of the release whose binary the environment `variable` names."""
    assert variable in os.environ, f"set {variable} to the binary of the earlier release"
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = os.path.abspath(os.environ[variable])
    cluster.start_cluster(options or CLUSTER_OPTIONS)


def replace_binaries(cluster: Cluster) -> None:
    """Restarts all nodes with the binary under test, which keeps the cluster version."""
    cluster.stop_cluster()
    cluster.binary = os.path.abspath(sys.argv[1])
    cluster.start_cluster(())
    assert cluster.wait_until_ready(list(cluster.addresses), 60), "the nodes are not ready 60 s after the replacement of the binaries"


def raise_cluster_version(cluster: Cluster) -> None:
    status, body = call_until_answered(cluster, "east-1", "POST", "cluster/upgrade")
    assert status == 200, f"cluster upgrade: status={status}, body={body}"


def start_at_version_6(cluster: Cluster, *options: str) -> None:
    start_release(cluster, "REFQUORUM_TEST_RELEASED_BINARY", *options)
    replace_binaries(cluster)
