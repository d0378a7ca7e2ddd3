"""Background packing counts objects twice, so pushes far below `max_stored_size` are rejected.

Trigger: a repository with a limit of 64 MiB gets 40 MiB in 4,000 files, and then small commits for 25 s.
Expected: every commit is acknowledged, and `stored_bytes` stays below the limit.
With --control it gets 28 MiB, which is below the thresholds of packing, and the limit is 45 MiB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_root_pack
from support import NODES, Cluster, Verdict, encode_push, run_test

CONTENT_SIZE, MAX_STORED_SIZE = (28 << 20, 45 << 20) if IS_CONTROL else (40 << 20, 64 << 20)
FILE_COUNT, DURATION_SECONDS = 4000, 25


def test_packing(cluster: Cluster) -> Verdict:
    def repeat_small_push(node: str) -> list[str]:
        errors, old_oid = [], None
        while time.monotonic() < deadline and not errors:
            oid, pack = build_root_pack({"file": os.urandom(8)})
            report = cluster.push_pack(node, REPOSITORY, "", encode_push(f"refs/heads/{node}", old_oid, oid, pack))
            old_oid = oid if "ok refs/" in report else old_oid
            errors += [f"{time.monotonic() - deadline + DURATION_SECONDS:.1f} s: {report[-95:-5]}"] if "exceeds the limit" in report else []
            time.sleep(0.01)
        return errors

    def find_max_stored_bytes() -> int:
        sizes = []
        while time.monotonic() < deadline:
            sizes += [cluster.call_api(node, "GET", f"repos/{REPOSITORY}")[1].get("stored_bytes", 0) for node in NODES[:4]]
        return max(sizes)

    assert cluster.wait_until_ready(NODES, 60)
    cluster.create_repository(REPOSITORY)
    files = {f"file-{index}": os.urandom(CONTENT_SIZE // FILE_COUNT) for index in range(FILE_COUNT)}
    assert "ok refs/" in cluster.push_pack("east-1", REPOSITORY, "", encode_push("refs/heads/main", None, *build_root_pack(files)))
    assert cluster.call_api("east-1", "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": MAX_STORED_SIZE})[0] == 200
    deadline = time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(6) as executor:
        max_stored_bytes = executor.submit(find_max_stored_bytes)
        errors = [error for result in executor.map(repeat_small_push, NODES) for error in result]
    final_size = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"]
    return not errors and max_stored_bytes.result() <= MAX_STORED_SIZE, (
        f"nodes that rejected a push={len(errors)} {errors[:2]}, max stored_bytes={max_stored_bytes.result()}, final stored_bytes={final_size}"
    )


run_test(test_packing, *THREAD_OPTIONS)
