"""With one replica down, reads and small uncontended writes must succeed through the others.

Trigger: a repository has REF_COUNT refs. far-1 coordinates a write of the repository's root register
(PATCH of max_stored_size; a rename or deletion is the same), and is paused 150 to 450 ms after it got the request.
With --control, far-1 is paused in the same way but has received no request.
Expected: the four other nodes keep acknowledging updates of an unrelated branch, and keep answering reads.
Actual: every write to the repository is refused for about 50 microseconds per ref, 10 s with 200,000 refs, although
the other nodes know after 0.2 s that far-1 does not answer.
"""

import os
import time

from core_support import (
    IS_CONTROL,
    THREAD_OPTIONS,
    Connection,
    build_transaction,
    create_root_commit,
    pause_process,
    resume_process,
    update_refs,
)
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
REF_COUNT = int(os.environ.get("REF_COUNT", 200_000))
# The request first checks the token and resolves the name, which takes three far round trips.
PAUSE_DELAYS_SECONDS = [0.15, 0.2, 0.3, 0.45]
BATCH_SIZE = 20_000
# Allows for the time in which a busy machine processes the messages that far-1 has already sent.
MAX_OUTAGE_SECONDS = 4


def measure_outage(cluster: Cluster, oid: str, delay_seconds: float) -> tuple[float, set[tuple[str, int, str]]]:
    """Returns the time from the pause of far-1 to the last failed request, and the errors."""
    pid, far_connection = cluster.get_pids()["far-1"], Connection(cluster, "far-1")
    if not IS_CONTROL:
        far_connection.send_request("PATCH", f"repos/{REPOSITORY}", {"max_stored_size": time.time_ns()})
    time.sleep(delay_seconds)
    pause_process(pid)
    paused_at, errors, outage_seconds, index = time.monotonic(), set(), 0.0, 0
    try:
        while time.monotonic() - paused_at < min(outage_seconds + 2, 40):
            index += 1
            transaction = build_transaction([(f"refs/heads/new/{time.time_ns()}", None, oid)])
            for method, path, body in [("POST", "ref-transactions", transaction), ("GET", "refs/heads/main", None)]:
                status, response = cluster.call_api(NODES[index % 4], method, f"repos/{REPOSITORY}/{path}", body)
                if status != 200:
                    outage_seconds = time.monotonic() - paused_at
                    errors.add((method, status, response["error"]["message"]))
            time.sleep(0.05)
    finally:
        resume_process(pid)
    if not IS_CONTROL:
        far_connection.read_response()
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60) and cluster.wait_until_ready(NODES)
    return outage_seconds, errors


def test_paused_coordinator(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    oid = create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", "content")
    for start in range(0, REF_COUNT, BATCH_SIZE):
        names = (f"refs/heads/agents/{index}" for index in range(start, start + BATCH_SIZE))
        update_refs(cluster, "east-1", REPOSITORY, [(name, None, oid) for name in names])
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60)
    outages = {}
    for delay_seconds in PAUSE_DELAYS_SECONDS:
        time.sleep(2)
        outage_seconds, errors = measure_outage(cluster, oid, delay_seconds)
        outages[delay_seconds] = round(outage_seconds, 1)
        if outage_seconds > MAX_OUTAGE_SECONDS:
            return False, f"ref_count={REF_COUNT}, seconds of failures by delay of the pause={outages}, errors={errors}"
    return True, f"ref_count={REF_COUNT}, seconds of failures by delay of the pause={outages}"


run_test(test_paused_coordinator, *THREAD_OPTIONS)
