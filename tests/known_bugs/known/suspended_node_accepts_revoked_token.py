"""A node whose clocks stop during a pause, as in a suspended VM, commits a write with a revoked token.

Needs libfaketime; REFQUORUM_TEST_LIBFAKETIME may name the library.
Trigger: west-2 is cut off and paused, and its clocks do not advance meanwhile. The token is revoked with 204. A write with
the token is then sent to west-2, which resumes 0.2 s before its peer links do.
Expected: the write gets 401 or 503, and its ref does not exist.
Actual: the write is acknowledged, and the ref exists on the other nodes.
With --control the clocks of west-2 advance during the pause.
"""

import glob
import http.client
import json
import os
import signal
import subprocess
import time

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_transaction, call_until_answered, list_refs
from support import NODES, Cluster, Verdict, run_test


def test_write_after_suspension(cluster: Cluster) -> Verdict:
    library = os.environ.get("REFQUORUM_TEST_LIBFAKETIME") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    offset_file = cluster.root_directory / "clock-offset"
    offset_file.write_text("+0\n")
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    token = cluster.issue_token(REPOSITORY, ["refs/heads/agent/*"])
    cluster.kill_nodes(["west-2"])
    environment = {
        **os.environ,
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
    }
    command = [cluster.binary, "node", "--config", str(cluster.get_node_directory("west-2") / "node.toml")]
    process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        assert cluster.wait_until_ready(NODES, 40), "west-2 is not ready under libfaketime"
        time.sleep(2)
        connection = http.client.HTTPConnection(cluster.addresses["west-2"], timeout=30)

        def send_creation(name: str) -> None:
            body = json.dumps(build_transaction([(f"refs/heads/agent/{name}", None, oid)]))
            connection.request("POST", f"/api/v1/repos/{REPOSITORY}/ref-transactions", body, {"Authorization": f"Bearer {token}"})

        send_creation("before")
        response = connection.getresponse()
        assert response.status == 200, f"write before the revocation: status={response.status}"
        response.read()
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        pause_time = time.monotonic()
        cluster.run_dev("partition", "west-2")
        assert call_until_answered(cluster, "east-1", "POST", "tokens/revoke", {"token": token})[0] == 204
        time.sleep(2)
        send_creation("after")
        if not IS_CONTROL:
            offset_file.write_text(f"-{time.monotonic() - pause_time:.3f}\n")
        process.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        cluster.run_dev("heal")
        status = connection.getresponse().status
        time.sleep(2)
        has_ref = "refs/heads/agent/after" in list_refs(cluster)
        return not has_ref and status != 200, f"write sent 2 s after the revocation's 204: status={status}, ref exists={has_ref}"
    finally:
        process.kill()
        process.wait()


run_test(test_write_after_suspension, *THREAD_OPTIONS)
