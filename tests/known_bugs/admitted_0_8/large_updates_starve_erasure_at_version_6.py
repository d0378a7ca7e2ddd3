"""At cluster version 6, continuous large transactions make a distant node refuse every erasure (P17).

It needs REFQUORUM_TEST_RELEASED_BINARY, the binary of release 0.6.0.
Trigger: a cluster of 0.6.0 gets the new binaries. Three clients send transactions above 64 KiB without pause, while an
erasure goes to far-1, which is 100 ms away. No fault.
Expected: it succeeds. Actual: it gets 503 after 32 attempts, because its transaction rewrites the lock of large updates.
With --control, `cluster upgrade` precedes the transactions.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL, REPOSITORY, try_update_refs
from release_support import CLUSTER_OPTIONS, raise_cluster_version, start_at_version_6
from support import Cluster, Verdict, run_test

WRITER_NODES = ["east-1", "east-2", "west-1"]
REF_COUNT = 250


def test_erasure(cluster: Cluster) -> Verdict:
    start_at_version_6(cluster, *CLUSTER_OPTIONS, "--far-rtt", "100ms", "--near-rtt", "10ms")
    if IS_CONTROL:
        raise_cluster_version(cluster)
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    stop_event, commit_event = threading.Event(), threading.Event()

    def run_writer(node: str) -> None:
        names, old_oid, new_oid = [f"refs/heads/{node}/{index:0200}" for index in range(REF_COUNT)], None, oid
        while not stop_event.is_set():
            if try_update_refs(cluster, node, [(name, old_oid, new_oid) for name in names])[0] == 200:
                commit_event.set()
            old_oid, new_oid = new_oid, old_oid

    with ThreadPoolExecutor(len(WRITER_NODES)) as executor:
        executor.map(run_writer, WRITER_NODES)
        try:
            assert commit_event.wait(20), "no large transaction has committed after 20 s"
            status, body = cluster.call_api("far-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0, "erase": True})
        finally:
            stop_event.set()
    return status == 200, f"erasure: status={status}, body={str(body)[:200]}"


run_test(test_erasure, *CLUSTER_OPTIONS)
