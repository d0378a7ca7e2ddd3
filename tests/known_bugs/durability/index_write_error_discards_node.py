"""One failed write in the index directory must end the process, and must not discard the node's data.

Trigger: while two nodes are down, a commit is acknowledged. On each of the other three nodes, one `write` of the
temporary file that replaces `index/current` then fails with ENOSPC during a checkpoint. All later calls succeed, and
no stored byte is damaged. With `--control`, the failing `write` is the preceding one, of the file `index/vN`.

Expected: after all five nodes have been started again, they are ready and serve the acknowledged commit.
Actual: the three nodes report a damaged index, move all data to `damaged-TIME` and start empty. The cluster refuses
every request until `cluster recover --accept-data-loss`, after which the acknowledged commit is gone.
"""

import errno
import time

from durability_support import (
    IS_CONTROL,
    WRITE,
    FaultInjector,
    get_data_directory,
    list_stopped_nodes,
    run_fault_test,
)
from support import NODES, Cluster, Verdict, wait_until

REPOSITORY = "acme/app"
FAULTY_NODES, STOPPED_NODES = NODES[:3], NODES[3:]


def test_index_write_error(cluster: Cluster, injector: FaultInjector) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.create_repository("acme/scratch")
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 20)
    cluster.kill_nodes(STOPPED_NODES)
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")

    file_pattern = "v*" if IS_CONTROL else ".tmp*"
    patterns = [get_data_directory(cluster, node) / "index" / file_pattern for node in FAULTY_NODES]
    rules = [injector.add_rule(WRITE, pattern, error_number=errno.ENOSPC, max_count=1) for pattern in patterns]
    # A purge makes every running replica write a checkpoint, as 128 MiB of pushes would.
    cluster.call_api("east-1", "DELETE", "repos/acme/scratch?purge=true")
    has_failed_writes = wait_until(lambda: all(injector.count_matches(rule) for rule in rules), 30)
    assert has_failed_writes, f"match counts={[injector.count_matches(rule) for rule in rules]}"
    time.sleep(3)
    exited_nodes = [node for node in list_stopped_nodes(cluster) if node in FAULTY_NODES]
    cluster.start_nodes(list_stopped_nodes(cluster))
    discarded_nodes = [node for node in NODES if list(get_data_directory(cluster, node).glob("damaged-*"))]

    is_ready = cluster.wait_until_ready(NODES, 90)
    result = cluster.read_main("west-2", REPOSITORY)
    message = f"exited={exited_nodes}, discarded their data={discarded_nodes}, ready={is_ready}, read={result}"
    if is_ready and result == (200, acknowledged_oid):
        return True, message
    cluster.call_api("west-2", "POST", "cluster/recover", {"lost_nodes": [], "accept_data_loss": True})
    cluster.wait_until_ready(NODES, 40)
    result = cluster.read_main("west-2", REPOSITORY)
    return False, f"{message}; read after `cluster recover`={result}, acknowledged={acknowledged_oid}"


run_fault_test(test_index_write_error)
