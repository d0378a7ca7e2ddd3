"""The response to a ref transaction must count its refs, also if the proxying node had to learn the outcome itself.

Trigger: a transaction of 1,000 refs, which is above 64 KiB, goes to a far node without a seat. The far replica to
which that node proxies it is paused while the transaction is in flight. With --control, no node is paused.
Expected: "updated_ref_count": 1000.
Actual: 1001, because the internal register refs/.lock is counted.
"""

import time
from typing import Iterator

from core_support import (
    IS_CONTROL,
    THREAD_OPTIONS,
    Connection,
    build_transaction,
    list_replica_nodes,
    pause_process,
    resume_process,
)
from support import Cluster, Verdict, run_test

REF_COUNT = 1000
# The far round trip is 100 ms. The replica takes the lock and reads all refs before it proposes the transaction.
PAUSE_DELAYS_SECONDS = [0.37, 0.33, 0.41, 0.45, 0.29, 0.5, 0.55]


def create_repositories(cluster: Cluster) -> Iterator[str]:
    """Yields new repositories that have one replica at the far site."""
    for index in range(100):
        repository = f"acme/app-{index}"
        cluster.create_repository(repository)
        if sum(node.startswith("far") for node in list_replica_nodes(cluster, repository)) == 1:
            yield repository


def test_settlement(cluster: Cluster) -> Verdict:
    nodes = list(cluster.addresses)
    assert cluster.wait_until_ready(nodes)
    counts = []
    for delay_seconds, repository in zip(PAUSE_DELAYS_SECONDS, create_repositories(cluster)):
        oid = cluster.commit_file("east-1", repository, None, "file", "0")
        replica = next(node for node in list_replica_nodes(cluster, repository) if node.startswith("far"))
        proxy = next(node for node in nodes if node.startswith("far") and node != replica)
        assert cluster.read_main(proxy, repository) == (200, oid)
        connection, pid = Connection(cluster, proxy), cluster.get_pids()[replica]
        transaction = build_transaction([(f"refs/heads/batch/{ref}", None, oid) for ref in range(REF_COUNT)])
        connection.send_request("POST", f"repos/{repository}/ref-transactions", transaction)
        time.sleep(delay_seconds)
        if not IS_CONTROL:
            pause_process(pid)
        try:
            counts.append(connection.read_response()[1].get("updated_ref_count"))
        finally:
            resume_process(pid)
        if counts[-1] not in (None, REF_COUNT):
            return False, f"ref_count={REF_COUNT}, updated_ref_count of each attempt={counts}"
        assert cluster.wait_until_ready(nodes)
        time.sleep(1)
    return True, f"ref_count={REF_COUNT}, updated_ref_count of each attempt={counts}"


run_test(test_settlement, "--sites", "east=3,west=3,far=2", "--far-rtt", "100ms", *THREAD_OPTIONS)
