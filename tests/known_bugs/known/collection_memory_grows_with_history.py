"""The memory of a collection is proportional to the ref history, and outside `memory_budget`.

Trigger: 20,000 refs alternate between two commits. After 1, 2 and 3 million updates, east-1 restarts and runs one
collection with the default retention. The repository has six objects, and `memory_budget` is 64 MiB.
Expected: the growth of the peak resident set during a collection rises by less than 8 bytes per history entry.
Actual: it rises by 62 to 72 bytes per entry, twice the 33 of docs/operations.md, which gives 30 to 35 GB for that monorepo.
With --control the cluster has `retention=0s`, so the same updates leave no history.
"""

import re
import time
from pathlib import Path

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, create_commit, list_refs, update_refs
from support import NODES, Cluster, Verdict, run_test

REF_COUNT, ROUND_COUNT, TRANSACTIONS_PER_ROUND = 20_000, 3, 50


def read_memory_bytes(pid: int, field: str) -> int:
    return 1024 * int(re.findall(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def measure_collection(cluster: Cluster) -> tuple[int, float]:
    """Returns the growth of the peak resident set in bytes, and the duration in seconds."""
    time.sleep(2)
    cluster.kill_nodes(["east-1"])
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES, 60), "east-1 is not ready after 60 s"
    list_refs(cluster)
    time.sleep(12)
    pid = cluster.get_pids()["east-1"]
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    initial_bytes, start_time = read_memory_bytes(pid, "VmRSS"), time.monotonic()
    status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc")
    assert status == 200, f"collection: status={status}, body={body}"
    return read_memory_bytes(pid, "VmHWM") - initial_bytes, time.monotonic() - start_time


def test_collection_memory(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oids = [create_commit(cluster, "east-1", name, None, name) for name in (MAIN, "refs/heads/other")]
    names, old_oid, growths = [f"refs/heads/a/{index}" for index in range(REF_COUNT)], None, []
    for round_index in range(1, ROUND_COUNT + 1):
        for index in range(TRANSACTIONS_PER_ROUND):
            update_refs(cluster, "east-2", [(name, old_oid, oids[index % 2]) for name in names])
            old_oid = oids[index % 2]
        growth_bytes, duration_seconds = measure_collection(cluster)
        growths.append(growth_bytes)
        update_count = round_index * TRANSACTIONS_PER_ROUND * REF_COUNT
        print(f"updates={update_count}: growth={growth_bytes / 1e6:.0f} MB, duration={duration_seconds:.1f} s", flush=True)
    bytes_per_entry = (growths[-1] - growths[0]) / ((ROUND_COUNT - 1) * TRANSACTIONS_PER_ROUND * REF_COUNT)
    return bytes_per_entry < 8, (
        f"growth in MB={[round(growth / 1e6) for growth in growths]}, {bytes_per_entry:.0f} bytes per history entry, "
        f"extrapolated to 400 updates/s and 14 days={bytes_per_entry * 400 * 14 * 86400 / 1e9:.0f} GB"
    )


OPTIONS = ("--set", "cache.index_size=8MiB", "--set", "limits.memory_budget=64MiB")
run_test(test_collection_memory, *THREAD_OPTIONS, *OPTIONS, *(("--set", "retention=0s") if IS_CONTROL else ()))
