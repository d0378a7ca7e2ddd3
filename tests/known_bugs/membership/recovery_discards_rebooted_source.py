"""`cluster recover` must keep the updates of a source that reboots while the command runs.

Trigger: east-1, east-2 and west-1 acknowledge a commit, and east-2, west-1 and far-1 then lose their disks. east-1,
which has the only copy, reboots between its answer to `cluster recover` and its adoption of the new map. A short pause
of far-1 widens that interval. The group does not restart, so the operator repeats the command, as documented.
Expected: the commit survives, because east-1 runs with its intact disk during both commands.
Actual: the first recovery names the previous storage id of east-1, so its data becomes obsolete. The second one omits
it from the sources, and east-1 deletes the only copy. `main` returns to its older value.
Control: east-1 restarts its process instead of rebooting.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, call_until_answered, wait_until_settled
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
ERASED_NODES = ["east-2", "west-1", "far-1"]
REQUEST = {"accept_data_loss": True}


def test_rebooted_source(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    time.sleep(2)
    cluster.kill_nodes(["west-2", "far-1"])
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")
    cluster.kill_nodes(["east-1", "east-2", "west-1"])
    for node in ERASED_NODES:
        cluster.erase_disk(node)
    cluster.run_dev("start", "east-1", "--reboot")
    cluster.start_nodes([*ERASED_NODES, "west-2"])
    time.sleep(5)

    pids = cluster.get_pids()
    with ThreadPoolExecutor() as executor:
        os.kill(pids["far-1"], signal.SIGSTOP)
        first_recovery = executor.submit(cluster.call_api, "west-2", "POST", "cluster/recover", REQUEST)
        time.sleep(0.3)
        os.kill(pids["east-1"], signal.SIGSTOP)
        os.kill(pids["far-1"], signal.SIGCONT)
        status, body = first_recovery.result()
    assert status == 200 and body["map_version"], f"first recovery: status={status}, body={body}"
    first_sources = body["groups"][0]["sources"]
    cluster.kill_nodes(["east-1"])
    cluster.run_dev("start", "east-1", *([] if IS_CONTROL else ["--reboot"]))
    second_sources = None
    if not cluster.wait_until_ready(NODES, 15):
        status, body = call_until_answered(cluster, "west-2", "POST", "cluster/recover", REQUEST)
        assert status == 200, f"second recovery: status={status}, body={body}"
        second_sources = [group["sources"] for group in body["groups"][:1]]
    wait_until_settled(cluster, "west-2", len(NODES))
    reads = {cluster.read_main(node, REPOSITORY) for node in NODES}
    return reads == {(200, acknowledged_oid)}, (
        f"acknowledged oid={acknowledged_oid}, its parent={first_oid}, reads={reads}, "
        f"sources of the first recovery={first_sources}, of the second={second_sources}"
    )


run_test(test_rebooted_source, "--set", "group_count=8", "--set", "worker_threads=2")
