"""Requests stay within `memory_budget`, which includes a generated response until it is sent.

Trigger: the nodes have memory_budget=256MiB. 12 pushes arrive one after the other, each with 100,000 commands, which is
the limit. One name has more than max_ref_name_depth components. The clients are slow to read the report.
Expected: the resident size of the node grows by less than three times the budget.
Actual: the report repeats the reason, which quotes the long name, for each command. It has 110 MB for a body of 10 MB,
and is charged to no budget while it waits for the client, so each connection adds that much.
Control: the name that is too deep is short.
"""

import time

from stress_support import IS_CONTROL, MIB, MemoryWatchdog, open_request, read_metrics, read_resident_mib
from support import NULL_OID, Cluster, PackEncoder, Verdict, encode_packet, run_test

BUDGET_MIB = 256
PUSH_COUNT = 12


def test_report_memory(cluster: Cluster) -> Verdict:
    cluster.create_repository("acme/app")
    oid, token = cluster.commit_file("east-1", "acme/app", None, "file", "1"), cluster.issue_token("acme/app", ["refs/heads/*"])
    deep_name = "refs/heads" + ("/" + "a" * (1 if IS_CONTROL else 29)) * 33
    names = [f"{deep_name}\0report-status", *(f"refs/heads/{index}" for index in range(99_999))]
    body = b"".join(encode_packet(f"{NULL_OID} {oid} {name}") for name in names) + b"0000" + PackEncoder().finish_pack()
    watchdog, connections = MemoryWatchdog(cluster.get_pids(), max_resident_mib=3072), []
    for _ in range(PUSH_COUNT):
        connections.append(open_request(cluster, "east-1", "POST", "/acme/app.git/git-receive-pack", token, len(body)))
        connections[-1].sendall(body)
        time.sleep(1)
    time.sleep(3)
    growth_mib = read_resident_mib(watchdog.pids["east-1"]) - watchdog.initial_mib["east-1"]
    reserved_size = read_metrics(cluster, "east-1")['refquorum_http_reserved_bytes{budget="request_memory"}']
    message = f"resident growth={growth_mib} MiB, reserved={reserved_size / MIB:.0f} MiB, memory_budget={BUDGET_MIB} MiB"
    return growth_mib < 3 * BUDGET_MIB, message


run_test(test_report_memory, "--set", f"limits.memory_budget={BUDGET_MIB}MiB")
