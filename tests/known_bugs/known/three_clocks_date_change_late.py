"""Two clocks that are ahead date changes late from the first measurement of a starting node until it reads all five.

Trigger: the clocks of east-1 and east-2 are 3 hours ahead. east-1 restarts, and gets a push as soon as it is ready.
Expected: the history has the time of that push.
Actual: its time is 3 hours later.
With `--control` the push follows the restart by 7 s.
"""

import os
import struct
import subprocess
import time
from pathlib import Path

import support
from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_root_pack, call_until_answered, check_program
from support import NODES, Cluster, Verdict, encode_push, run_test, wait_until

PRELOAD_SOURCE = Path(support.__file__).resolve().parents[1] / "integration/harness/preload.c"
SHIFTED_NODES = ["east-1", "east-2"]
OFFSET_SECONDS = 3 * 3600
MAX_ROUND_COUNT = 3 if IS_CONTROL else 30


def test_restart(cluster: Cluster) -> Verdict:
    library_path, fault_path = cluster.root_directory / "preload.so", cluster.root_directory / "faults"
    check_program("cc", "-shared", "-fPIC", PRELOAD_SOURCE, "-o", library_path)
    fault_path.write_bytes(struct.pack("4q", OFFSET_SECONDS, 0, 0, 0))
    environment = {**os.environ, "LD_PRELOAD": str(library_path), "FAULT_FILE": str(fault_path)}
    processes = {}

    def restart_node(node: str) -> None:
        if node in processes:
            processes[node].terminate()
            processes[node].wait()
        else:
            cluster.kill_nodes([node])
        command = [cluster.binary, "node", "--config", cluster.get_node_directory(node) / "node.toml"]
        processes[node] = subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL)
        assert cluster.wait_until_ready(NODES, 90), "the nodes are not ready after 90 s"

    def push_root_commit(node: str, ref_name: str, old_oid: str | None) -> str:
        oid, pack = build_root_pack({"file": os.urandom(100)})
        request = encode_push(ref_name, old_oid, oid, pack)
        assert wait_until(lambda: "ok refs" in cluster.push_pack(node, REPOSITORY, "", request), 30), f"{node} took no push"
        return oid

    def call_repository(node: str, method: str, path: str, body: object = None) -> tuple:
        return call_until_answered(cluster, node, method, f"repos/{REPOSITORY}/{path}", body)

    cluster.create_repository(REPOSITORY)
    try:
        for node in SHIFTED_NODES:
            restart_node(node)
        time.sleep(7)
        for round_index in range(MAX_ROUND_COUNT):
            ref_name = f"refs/heads/work-{round_index}"
            old_oid = push_root_commit("west-1", ref_name, None)
            restart_node("east-1")
            time.sleep(7 if IS_CONTROL else 0)
            push_root_commit("east-1", ref_name, old_oid)
            change = call_repository("west-1", "GET", f"history/{ref_name}")[1]["changes"][0]
            error_seconds = round(change["unix_milliseconds"] / 1000 - time.time())
            if abs(error_seconds) > 60:
                for node in reversed(NODES):
                    assert call_repository(node, "POST", "gc", {"retention_seconds": 3600})[0] == 200
                statuses = [call_repository(node, "GET", f"commits/{old_oid}")[0] for node in NODES]
                return False, f"{round_index=}, {error_seconds=}, the replaced value after gc: {statuses=}"
        return True, f"the pushes of {MAX_ROUND_COUNT} rounds have correct dates"
    finally:
        for process in processes.values():
            process.kill()
            process.wait()


run_test(test_restart, *THREAD_OPTIONS)
