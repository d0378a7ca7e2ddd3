"""`repo gc --retention 0s` erases a secret, or answers 504 and names the nodes that could not.

Trigger: the refs of the repository have reached `limits.max_refs_size` (set to its minimum of 8 MiB), so that
further creations get 422. A secret is then removed by a forced update and `POST /gc` with retention 0 and `erase`.
Control: the repository has about half as many refs.

Expected: the request is answered, and the secret commit is gone.
Actual: the request is never answered. The node retries in a loop without a delay, also after the client has left.
"""

import json
import os
import time

from catalog_support import IS_CONTROL, MAIN, update_ref
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
TIMEOUT_SECONDS = 45


def read_cpu_seconds(pid: int) -> float:
    with open(f"/proc/{pid}/stat") as stat_file:
        fields = stat_file.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def create_refs(cluster: Cluster, oid: str) -> int:
    """Creates refs until a single creation gets 422 `limit_exceeded`, and returns their count."""
    ref_count, batch_size = 0, 8192
    while batch_size and not (IS_CONTROL and ref_count >= 40_000):
        names = [f"refs/heads/agents/{index:05}" for index in range(ref_count, ref_count + batch_size)]
        request = {"updates": [{"name": name, "old_oid": None, "new_oid": oid} for name in names]}
        status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)
        assert status in (200, 422, 503), f"creation of refs: status={status}, body={body}"
        if status == 200:
            ref_count += batch_size
        elif status == 422:
            batch_size //= 2
    return ref_count


def test_erasure(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    clean_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    secret_oid = cluster.commit_file("east-1", REPOSITORY, clean_oid, "secret", "password")
    ref_count = create_refs(cluster, clean_oid)
    update_ref(cluster, REPOSITORY, MAIN, secret_oid, clean_oid)

    body = json.dumps({"retention_seconds": 0, "erase": True}).encode()
    path = f"/api/v1/repos/{REPOSITORY}/gc"
    status, content = cluster.send_request("east-1", "POST", path, body, timeout_seconds=TIMEOUT_SECONDS)
    pid = cluster.get_pids()["east-1"]
    start_seconds = read_cpu_seconds(pid)
    time.sleep(5)
    cpu_seconds = read_cpu_seconds(pid) - start_seconds
    read_status = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/{secret_oid}")[0]
    message = (
        f"ref_count={ref_count}, gc status={status} {content[:80]!r} (timeout {TIMEOUT_SECONDS} s), read of the secret "
        f"commit: status={read_status}, CPU time of the node in the next 5 s={cpu_seconds:.2f} s"
    )
    return status == 200 and read_status == 404, message


run_test(test_erasure, "--set", "limits.max_refs_size=8MiB")
