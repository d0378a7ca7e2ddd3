"""One restored disk makes an erased secret readable again, and reads copy it back to every node.

Trigger: a backup of east-2 is taken, a secret is force-pushed away and erased, and east-2 is restored from the backup.
With --vote the backup is taken between the node's vote for the forced update and its commit.
Expected: no node serves the secret to a read-only token, and no history lists its commit.
Actual: all five nodes serve it. east-2 collects it after 10 s or more, but the nodes that copied it keep it for
`retention`. With --vote the history lists it again, so east-2 keeps it too, although no client has read it.
With --control east-2 restarts with its current disk.
"""

import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, call_until_answered, update_refs
from support import NODES, Cluster, Verdict, run_test, wait_until

HAS_PENDING_VOTE = "--vote" in sys.argv[2:]
RESTORED_NODE, SECRET = "east-2", "password=3f9c1a7be2d04c55"


def take_snapshot(cluster: Cluster) -> tuple[float, Path]:
    """Copies the data directory of the paused node, and returns the time and the directory of the copy."""
    pid, snapshot_time = cluster.get_pids()[RESTORED_NODE], time.monotonic()
    output_directory = cluster.root_directory / f"snapshot-{snapshot_time}"
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.005)
    shutil.copytree(cluster.get_node_directory(RESTORED_NODE) / "data", output_directory)
    os.kill(pid, signal.SIGCONT)
    return snapshot_time, output_directory


def test_restoration_after_erasure(cluster: Cluster) -> Verdict:
    def list_serving_nodes() -> list[str]:
        path = f"/api/v1/repos/{REPOSITORY}/files/secret?revision={secret_oid}"
        return [node for node in cluster.get_pids() if SECRET.encode() in cluster.send_request(node, "GET", path, token=token)[1]]

    def rewind_main() -> float:
        update_refs(cluster, "east-1", [(MAIN, secret_oid, base_oid)])
        return time.monotonic()

    cluster.create_repository(REPOSITORY)
    token = cluster.issue_token(REPOSITORY, [])
    base_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    secret_oid = cluster.commit_file("east-1", REPOSITORY, base_oid, "secret", SECRET)
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10)
    time.sleep(1)
    snapshots = [take_snapshot(cluster)]
    if HAS_PENDING_VOTE:
        # Without the site west, the commit follows the vote of east-2 by the far round trip of 200 ms.
        cluster.kill_nodes(["west-1", "west-2"])
        time.sleep(2)
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(rewind_main)
            while not future.done():
                time.sleep(0.04)
                snapshots.append(take_snapshot(cluster))
        snapshots.sort(key=lambda snapshot: abs(future.result() - 0.1 - snapshot[0]))
        cluster.start_nodes(["west-1", "west-2"])
        assert cluster.wait_until_ready(NODES, 30)
    else:
        rewind_main()
    time.sleep(3)
    status, body = call_until_answered(cluster, "east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0, "erase": True})
    assert status == 200, f"erasure: status={status}, body={body}"
    assert not list_serving_nodes(), "the secret is readable directly after the erasure"

    cluster.kill_nodes([RESTORED_NODE])
    if not IS_CONTROL:
        cluster.erase_disk(RESTORED_NODE)
        shutil.copytree(snapshots[0][1], cluster.get_node_directory(RESTORED_NODE) / "data")
    cluster.run_dev("start", RESTORED_NODE, "--reboot")
    assert cluster.wait_until_ready(NODES, 60), f"{RESTORED_NODE} is not ready after 60 s"
    time.sleep(25 if HAS_PENDING_VOTE else 0)
    initial_nodes = list_serving_nodes()
    time.sleep(30)
    histories = {node: call_until_answered(cluster, node, "GET", f"repos/{REPOSITORY}/history/{MAIN}", token=token) for node in NODES}
    listing_nodes = [node for node, history in histories.items() if secret_oid in str(history)]
    cluster.kill_nodes([RESTORED_NODE])
    time.sleep(2)
    final_nodes = list_serving_nodes()
    return not (initial_nodes or listing_nodes or final_nodes), (
        f"nodes that serve the secret after the restoration={initial_nodes}; 30 s later, nodes that list it in the "
        f"history={listing_nodes}, that serve it with {RESTORED_NODE} stopped={final_nodes}"
    )


run_test(test_restoration_after_erasure, *THREAD_OPTIONS, "--far-rtt", "200ms" if HAS_PENDING_VOTE else "25ms")
