"""A request that gets 4xx did not happen.

Trigger: an admin token expires while its `POST /REPO/gc {"retention_seconds": 0, "erase": true}` runs.
Control: the token has expired before the request.

Expected: 200, or 401 with the ref history unchanged.
Actual: 401, although the history and its objects are erased for good.
"""

import subprocess
import time

from catalog_support import IS_CONTROL, MAIN, list_changes, update_ref
from support import Cluster, Verdict, run_test

ATTEMPT_COUNT = 5


def run_attempt(cluster: Cluster, repository: str) -> tuple[int, int]:
    cluster.create_repository(repository)
    first_oid = cluster.commit_file("east-1", repository, None, "file", "1")
    update_ref(cluster, repository, MAIN, cluster.commit_file("east-1", repository, first_oid, "file", "2"), first_oid)
    key_file = next((cluster.directory / "keys").glob("token*"))
    command = [cluster.binary, "keys", "admin-token", "--file", str(key_file), "--ttl", "1s"]
    token = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    time.sleep(1.1 if IS_CONTROL else 0.93)
    request = {"retention_seconds": 0, "erase": True}
    status = cluster.call_api("east-1", "POST", f"repos/{repository}/gc", request, token)[0]
    return status, len(list_changes(cluster, "east-1", repository))


def test_collection(cluster: Cluster) -> Verdict:
    results = [run_attempt(cluster, f"acme/app-{index}") for index in range(ATTEMPT_COUNT)]
    is_correct = all(status != 401 or change_count == 3 for status, change_count in results)
    return is_correct, f"(status of gc, history length of 3 afterwards)={results}"


run_test(test_collection)
