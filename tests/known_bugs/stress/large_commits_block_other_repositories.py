"""The queue delays and refusals of one repository do not reach others.

Trigger: a directory has 100,000 files. 16 agents each send a `POST /commits` of 3.5 MB that rewrites these files,
without `mode`, and disconnect after 10 s. The node has worker_threads=4, so it runs 16 such tasks at a time.
Expected: a one-file commit to another repository through that node succeeds.
Actual: each change scans the directory to find its old mode, so one request takes about a minute of CPU time and is not
cancelled. The tasks hold all permits of a queue that the whole node shares, and other repositories get 503.
Control: each change has `mode`.
"""

import json
import os
import time

from stress_support import IS_CONTROL, open_request
from support import Cluster, Verdict, run_test

FILE_COUNT = 100_000
AGENT_COUNT = 16


def encode_request(ref_name: str, parent_oid: str | None, content: str, has_mode: bool) -> bytes:
    mode = {"mode": "100644"} if has_mode else {}
    request = {
        "ref": ref_name,
        "old_oid": None,
        "parent_oid": parent_oid,
        "message": "Rewrite the files",
        "author": {"name": "A", "email": "a@example.com"},
        "changes": [{"path": f"d/{index}", "content": content, **mode} for index in range(FILE_COUNT)],
    }
    return json.dumps(request).encode()


def test_large_commits(cluster: Cluster) -> Verdict:
    for repository in ["acme/app", "other/app"]:
        cluster.create_repository(repository)
    path = "/api/v1/repos/acme/app/commits"
    status, content = cluster.send_request("east-1", "POST", path, encode_request("refs/heads/main", None, "0", True))
    assert status == 201, f"status={status}, body={content[:200]!r}"
    token, connections = cluster.issue_token("acme/app", ["refs/heads/agents/*"]), []
    for index in range(AGENT_COUNT):
        body = encode_request(f"refs/heads/agents/{index}", json.loads(content)["oid"], "1", IS_CONTROL)
        connections.append(open_request(cluster, "east-1", "POST", path, token, len(body)))
        connections[-1].sendall(body)
    time.sleep(10)
    for connection in connections:
        connection.close()
    start_time = time.monotonic()
    while (result := cluster.try_commit("east-1", "other/app", None, "file", "1"))[0] == 503 and time.monotonic() - start_time < 15:
        time.sleep(1)
    return result[0] == 201, f"{time.monotonic() - start_time:.0f} s after the clients disconnected, a commit to another repository={result}"


# The cluster inherits these cores, which bounds the load on the machine.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
run_test(test_large_commits, "--set", "worker_threads=4")
