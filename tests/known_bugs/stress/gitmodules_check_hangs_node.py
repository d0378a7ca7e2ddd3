"""Overload is refused with 503, and the requests of one repository do not stop those of others.

Trigger: pushes of 17 KB with ref-scoped tokens. Each has a `.gitmodules` file of 3.6 MB, below max_gitmodules_size,
with one submodule name of 1.8 MB and 900,000 settings. The node has worker_threads=2 and gets two such pushes, whose
clients disconnect after 10 s.
Expected: the pushes are accepted or rejected promptly, and the node keeps answering.
Actual: validation scans the name again for each setting, on an asynchronous worker. Each push occupies one worker for
tens of minutes, also after its client has gone. The node answers no request, not even `/healthz`.
Control: a file of the same size with a short submodule name.
"""

import time

from stress_support import IS_CONTROL, build_file_push, open_request, read_cpu_seconds
from support import Cluster, Verdict, run_test

WORKER_COUNT = 2
OBSERVATION_SECONDS = 45


def test_gitmodules_validation(cluster: Cluster) -> Verdict:
    for repository in ["acme/app", "other/app"]:
        cluster.create_repository(repository)
    oid = cluster.commit_file("east-1", "other/app", None, "file", "1")
    name_length, setting_count = (1, 1_800_000) if IS_CONTROL else (1_800_000, 900_000)
    content = b'[submodule "' + b"a" * name_length + b'"]\n' + b"k\n" * setting_count
    tokens = [cluster.issue_token("acme/app", [f"refs/heads/agents/{index}/*"]) for index in range(WORKER_COUNT)]
    connections = []
    for index, token in enumerate(tokens):
        body = build_file_push(f"refs/heads/agents/{index}/work", ".gitmodules", content)[1]
        connections.append(open_request(cluster, "east-1", "POST", "/acme/app.git/git-receive-pack", token, len(body)))
        connections[-1].sendall(body)
        time.sleep(1)
    time.sleep(10)
    for connection in connections:
        connection.close()

    pid = cluster.get_pids()["east-1"]
    start_cpu_seconds, start_time = read_cpu_seconds(pid), time.monotonic()
    paths = ["/healthz", "/api/v1/repos/other/app/refs/heads/main"]
    while True:
        statuses = [cluster.send_request("east-1", "GET", path, timeout_seconds=5)[0] for path in paths]
        if statuses == [200, 200] or time.monotonic() - start_time > OBSERVATION_SECONDS:
            break
    time.sleep(1)
    elapsed_seconds = time.monotonic() - start_time
    busy_core_count = (read_cpu_seconds(pid) - start_cpu_seconds) / elapsed_seconds
    assert cluster.read_main("west-1", "other/app") == (200, oid), "the read through west-1 failed"
    message = (
        f"push size={len(body)} bytes; {elapsed_seconds:.0f} s after the clients disconnected, statuses of /healthz "
        f"and of a read of another repository={statuses} (0 is a timeout), busy cores={busy_core_count:.1f}"
    )
    return statuses == [200, 200], message


run_test(test_gitmodules_validation, "--set", f"worker_threads={WORKER_COUNT}")
