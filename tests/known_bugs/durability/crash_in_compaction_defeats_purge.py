"""A purge must remove a secret from every data file, also on a node that once crashed.

Trigger: many small repositories share a data file, and one of them has a secret. The purge of an unrelated repository
makes the nodes compact that file. Two nodes get SIGKILL just after their compaction has created its output file, and
are restarted. Later the repository with the secret is purged. With `--control`, no node is killed.

Expected: after status 204, no file of any node has the bytes of the secret.
Actual: the output file has copies of all objects, but the index knows only those whose records preceded the crash. The
file appears to have no dead bytes and nothing of that repository, so the secret stays in it.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from durability_support import IS_CONTROL, build_commit_pack, get_data_directory, list_stopped_nodes, push_commit
from support import NODES, Cluster, Verdict, run_test, wait_until

KILL_DELAY_SECONDS_BY_NODE = {"west-1": 0.03, "west-2": 0.08}


def create_with_blobs(cluster: Cluster, repository: str, blobs: list[bytes]) -> None:
    cluster.create_repository(repository)
    commit_oid, _, pack = build_commit_pack(blobs)
    report = push_commit(cluster, "east-1", repository, "refs/heads/main", None, commit_oid, pack)
    assert "ok refs/heads/main" in report, report


def purge_repository(cluster: Cluster, repository: str) -> int:
    return cluster.call_api("east-1", "DELETE", f"repos/{repository}?purge=true")[0]


def kill_during_compaction(cluster: Cluster, node: str) -> None:
    directory, pid = get_data_directory(cluster, node) / "data", cluster.get_pids()[node]
    old_names, deadline = set(os.listdir(directory)), time.monotonic() + 30
    while set(os.listdir(directory)) <= old_names:
        assert time.monotonic() < deadline, f"{node} has not compacted within 30 s"
        time.sleep(0.001)
    time.sleep(KILL_DELAY_SECONDS_BY_NODE[node])
    os.kill(pid, signal.SIGKILL)


def list_files_with_secret(cluster: Cluster, secret: bytes) -> list[str]:
    paths = [path for node in NODES for path in get_data_directory(cluster, node).rglob("*") if path.is_file()]
    return ["/".join(path.parts[-4:]) for path in paths if secret in path.read_bytes()]


def test_purge_after_crash(cluster: Cluster) -> Verdict:
    # Deflate stores random bytes unchanged.
    secret = os.urandom(256)
    create_with_blobs(cluster, "acme/unrelated", [os.urandom(1000)])
    for index in range(50):
        create_with_blobs(cluster, f"acme/app-{index}", [os.urandom(16) for _ in range(1200)])
    create_with_blobs(cluster, "acme/leak", [secret])
    time.sleep(2)
    assert list_files_with_secret(cluster, secret), "no file has the bytes of the secret before the purge"

    killed_nodes = [] if IS_CONTROL else list(KILL_DELAY_SECONDS_BY_NODE)
    with ThreadPoolExecutor() as executor:
        kills = [executor.submit(kill_during_compaction, cluster, node) for node in killed_nodes]
        time.sleep(0.2)
        purge_repository(cluster, "acme/unrelated")
        for kill in kills:
            kill.result()
    assert wait_until(lambda: list_stopped_nodes(cluster) == killed_nodes, 10)
    cluster.start_nodes(killed_nodes)
    assert cluster.wait_until_ready(NODES, 90)
    time.sleep(3)

    assert wait_until(lambda: purge_repository(cluster, "acme/leak") == 204, 30), "the purge does not return 204"
    time.sleep(3)
    paths = list_files_with_secret(cluster, secret)
    return not paths, f"files with the secret after status 204={paths}"


run_test(test_purge_after_crash)
