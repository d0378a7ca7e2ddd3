"""A purge must remove a secret from every data file, also on a node that once crashed under load.

Trigger: 600 repositories receive one push of 120 KB each, at more than 40 MiB/s, so that the packs bypass the log. Two
nodes get SIGKILL meanwhile, are restarted, and fetch the pushes that they have missed. One acknowledged repository that
was in flight at the crash is then purged. With `--control`, no node is killed.

Expected: after status 204, no file of any node has the bytes of that repository's blob.
Actual: the pack was in the shared data file, but its log record was not. The index knows nothing of those bytes, and
the recovery does not truncate the file, so the blob stays in it.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from durability_support import IS_CONTROL, build_commit_pack, get_data_directory, list_stopped_nodes
from support import NODES, Cluster, Verdict, encode_push, run_test, wait_until

KILLED_NODES, REPOSITORY_COUNT, MAX_ROUND_COUNT = ["west-1", "west-2"], 600, 3


def read_data_files(cluster: Cluster, node: str) -> dict[str, bytes]:
    return {f"{node}/data/{path.name}": path.read_bytes() for path in (get_data_directory(cluster, node) / "data").iterdir()}


def push_burst(cluster: Cluster, round_index: int) -> dict[str, bytes]:
    """Returns the first 64 bytes of each acknowledged blob, which deflate stores unchanged, by repository."""
    blobs = {f"acme/app-{round_index}-{index}": os.urandom(120_000) for index in range(REPOSITORY_COUNT)}
    requests = []
    for repository, blob in blobs.items():
        commit_oid, _, pack = build_commit_pack([blob])
        requests.append((repository, encode_push("refs/heads/main", None, commit_oid, pack)))
    pids = cluster.get_pids()
    kill_indexes = {} if IS_CONTROL else dict(zip((450, 520), KILLED_NODES))

    def push_request(index: int) -> bool:
        if index in kill_indexes:
            os.kill(pids[kill_indexes[index]], signal.SIGKILL)
        repository, request = requests[index]
        return "ok refs/" in cluster.push_pack(NODES[index % 2], repository, cluster.admin_token, request)

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(cluster.create_repository, blobs))
        results = list(executor.map(push_request, range(REPOSITORY_COUNT)))
    assert wait_until(lambda: list_stopped_nodes(cluster) == list(kill_indexes.values()), 10)
    cluster.start_nodes(list(kill_indexes.values()))
    assert cluster.wait_until_ready(NODES, 90)
    acknowledged = {name: blob[:64] for (name, blob), is_acknowledged in zip(blobs.items(), results) if is_acknowledged}
    assert wait_until(lambda: all(map(cluster.is_converged, list(acknowledged)[400:])), 60)
    time.sleep(2)
    return acknowledged


def test_purge_after_crash(cluster: Cluster) -> Verdict:
    for round_index in range(MAX_ROUND_COUNT):
        secrets = push_burst(cluster, round_index)
        contents = [b"".join(read_data_files(cluster, node).values()) for node in KILLED_NODES]
        # The blob of a push that was in flight at the crash may be stored twice.
        repository = max(list(secrets)[300:], key=lambda name: sum(content.count(secrets[name]) for content in contents))
        purge_path = f"repos/{repository}?purge=true"
        assert wait_until(lambda: cluster.call_api("east-1", "DELETE", purge_path)[0] == 204, 30), "the purge fails"
        paths = [
            path for node in NODES for path, content in read_data_files(cluster, node).items() if secrets[repository] in content
        ]
        if paths:
            break
    return not paths, f"round_count={round_index + 1}, files with the blob of {repository} after status 204={paths}"


run_test(test_purge_after_crash)
