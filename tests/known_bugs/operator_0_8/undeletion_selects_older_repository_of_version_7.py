"""After a recovery, `repo undelete` restores the older of two repositories that were deleted at cluster version 7.

Trigger: release 0.7.0 deletes four repositories in turn under each of 16 names. The first and third are in the group of
the name. The second and fourth were renamed from another group. After `cluster upgrade`, the group of the name loses all
five disks, and `cluster recover` runs.
Expected: each undeletion restores the fourth repository.
Actual: some restore the second, because neither root has a `deletion_position`.
With --control, the upgrade precedes the deletions. It needs REFQUORUM_TEST_0_7_BINARY and the package `xxhash`.
"""

import itertools
import os
import shutil
import sys
import time

import xxhash
from cluster_support import IS_CONTROL, THREAD_OPTIONS, call_until_answered, describe_result, run_admin
from support import Cluster, Verdict, run_test, wait_until

NAME_COUNT = 16
CLUSTER_OPTIONS = ("--sites", "east=4,west=4,far=2", "--far-rtt", "2ms", "--set", "group_count=12", *THREAD_OPTIONS)


def raise_cluster_version(cluster: Cluster) -> None:
    cluster.stop_cluster()
    cluster.binary = os.path.abspath(sys.argv[1])
    cluster.start_cluster(())
    assert cluster.wait_until_ready(list(cluster.addresses), 60), "the nodes are not ready 60 s after their restart"
    assert wait_until(lambda: run_admin(cluster, "cluster", "upgrade").returncode == 0, 30), "the upgrade has failed for 30 s"


def test_undeletion(cluster: Cluster) -> Verdict:
    def call_api(method: str, path: str, body: object = None) -> dict:
        status, response = call_until_answered(cluster, "east-1", method, path, body)
        assert 200 <= status < 300, f"{method} {path}: status={status}, body={response}"
        return response

    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = os.path.abspath(os.environ["REFQUORUM_TEST_0_7_BINARY"])
    cluster.start_cluster(CLUSTER_OPTIONS)
    if IS_CONTROL:
        raise_cluster_version(cluster)
    groups = call_api("GET", "cluster/routes")["groups"]
    lost_nodes = groups[1]

    def is_lost(name: str) -> bool:
        return set(groups[xxhash.xxh3_64_intdigest(name.encode()) % len(groups)]) == set(lost_nodes)

    lost_names = filter(is_lost, (f"acme/r{index}" for index in itertools.count()))
    intact_names = itertools.filterfalse(is_lost, (f"acme/s{index}" for index in itertools.count()))
    expected_ids = {}
    for name in itertools.islice(lost_names, NAME_COUNT):
        for source_name in itertools.islice(intact_names, 2):
            call_api("PUT", f"repos/{name}")
            call_api("DELETE", f"repos/{name}")
            call_api("PUT", f"repos/{source_name}")
            call_api("POST", f"repos/{source_name}/rename", {"name": name})
            expected_ids[name] = call_api("GET", f"repos/{name}")["id"]
            call_api("DELETE", f"repos/{name}")
    if not IS_CONTROL:
        raise_cluster_version(cluster)
    time.sleep(3)
    cluster.kill_nodes(lost_nodes)
    for node in lost_nodes:
        cluster.erase_disk(node)
    cluster.start_nodes(lost_nodes)
    time.sleep(4)
    arguments = ["cluster", "recover", "--accept-data-loss", "--token-key-file", cluster.get_token_key_file()]
    assert wait_until(lambda: run_admin(cluster, *arguments).returncode == 0, 30), "the recovery has failed for 30 s"
    result = run_admin(cluster, "cluster", "wait", "--timeout", "80s")
    assert result.returncode == 0, describe_result(result)
    wrong_count = 0
    for name, expected_id in expected_ids.items():
        call_api("POST", f"repos/{name}/undelete")
        wrong_count += call_api("GET", f"repos/{name}")["id"] != expected_id
    return wrong_count == 0, f"{wrong_count} of {NAME_COUNT} undeletions restored an older repository"


run_test(test_undeletion, *THREAD_OPTIONS)
