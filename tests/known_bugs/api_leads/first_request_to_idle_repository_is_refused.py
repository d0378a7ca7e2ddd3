"""Without a fault or overload, reads and small uncontended writes succeed.

Trigger: a repository with 1.8 million branches, which `max_refs_size` permits, has no request for 80 s, so every replica
is unloaded. One client then reads main, or with `--write` commits to it.
With `--repeat`, that happens three times.
Control: the repository gets a read every 10 s meanwhile.

Expected: the request succeeds, however long it takes.
Actual: the time in which the peers load the repository counts against the quorum timeout, and the answer is 503 `no quorum`.
"""

import sys
import time

from api_leads_support import IS_CONTROL, MAIN, call_expecting
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY, BATCH_COUNT, BATCH_SIZE = "acme/monorepo", 90, 20_000
ROUND_COUNT = 3 if "--repeat" in sys.argv else 1


def test_idle_repository(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "README", "text")
    for batch_index in range(BATCH_COUNT):
        names = [f"refs/heads/a/{batch_index}/{index}" for index in range(BATCH_SIZE)]
        request = {"updates": [{"name": name, "old_oid": None, "new_oid": oid} for name in names]}
        call_expecting(cluster, 200, "east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60)
    results = []
    for round_index in range(ROUND_COUNT):
        for _ in range(8):
            if IS_CONTROL:
                cluster.read_main("east-1", REPOSITORY)
            time.sleep(10)
        started_at = time.monotonic()
        if "--write" in sys.argv:
            status, body = cluster.try_commit("east-1", REPOSITORY, oid, "README", str(round_index))
            oid = body.get("oid", oid)
        else:
            status, body = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/{MAIN}")
        results.append((status, f"{time.monotonic() - started_at:.1f} s", body.get("error")))
    return all(result[0] in (200, 201) for result in results), f"status, duration and error of each request={results}"


run_test(test_idle_repository, "--set", "worker_threads=2")
