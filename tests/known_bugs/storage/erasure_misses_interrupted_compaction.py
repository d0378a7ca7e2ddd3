"""A successful erasure must also remove the copy that an interrupted compaction has written.

Trigger: default settings. Several small repositories share a data file, and one of them has a secret. A node is killed
while it compacts that file, after it has recorded the first moved entries, and is started again. Later the secret is
force-pushed away and erased. The control kills the node after the compaction has ended.
Expected: the erasure fails, or afterwards no file of any node has the secret.
Actual: the erasure succeeds, and the secret stays in the output file of the interrupted compaction. The index counts only
the recorded part of that file, so the file has no dead bytes and no extent of the secret's repository.
"""

import os
import signal
import threading
import time

from storage_support import IS_CONTROL, WorkTree, find_marker, find_marker_on_all_nodes, run_command
from support import NODES, Cluster, Verdict, run_test, wait_until

SECRET_REPOSITORY = "acme/app"
GARBAGE_REPOSITORY = "acme/scratch"
# Each node is killed this long after its output file has appeared.
KILL_DELAYS_SECONDS = dict(zip(NODES, [0.004, 0.01, 0.02, 0.04, 0.08]))


def kill_during_compaction(cluster: Cluster, node: str) -> None:
    data_directory, pid = cluster.get_node_directory(node) / "data" / "data", cluster.get_pids()[node]
    old_files = set(os.listdir(data_directory))
    arguments = (node, "POST", f"repos/{GARBAGE_REPOSITORY}/gc", {"retention_seconds": 0})
    request = threading.Thread(target=cluster.call_api, args=arguments)
    request.start()
    deadline = time.monotonic() + 20
    while set(os.listdir(data_directory)) <= old_files:
        assert time.monotonic() < deadline, f"{node} has written no compacted file after 20 s"
        time.sleep(0.0005)
    if IS_CONTROL:
        request.join()
    time.sleep(KILL_DELAYS_SECONDS[node])
    os.kill(pid, signal.SIGKILL)
    request.join()
    assert wait_until(lambda: node not in cluster.get_pids(), 10), f"{node} still runs after SIGKILL"
    cluster.start_nodes([node])
    assert cluster.wait_until_ready(NODES, 60), f"{node} is not ready 60 s after its start"


def test_erasure(cluster: Cluster) -> Verdict:
    cluster.create_repository(GARBAGE_REPOSITORY)
    scratch = WorkTree(cluster, GARBAGE_REPOSITORY)
    scratch_root_oid = scratch.commit_files({"README": b"text\n"})
    for _ in range(16):
        scratch.commit_files({"data.bin": os.urandom(100_000)})
        scratch.push_refs("main")
    for index in range(8):
        cluster.create_repository(f"acme/library-{index}")
        library, parent_oid = WorkTree(cluster, f"acme/library-{index}"), None
        for directory in range(3):
            files = {f"{directory}/{name}": os.urandom(40) for name in range(1000)}
            parent_oid = library.import_commits("main", parent_oid, [files])
            library.push_refs("main")
    cluster.create_repository(SECRET_REPOSITORY)
    work_tree, secret = WorkTree(cluster, SECRET_REPOSITORY), os.urandom(200)
    clean_oid, marker = work_tree.commit_files({"README": b"text\n"}), secret[50:82]
    work_tree.commit_files({"secret.key": secret})
    work_tree.push_refs("main")
    assert wait_until(lambda: all(find_marker(cluster, node, marker, "data/*") for node in NODES), 10)

    scratch.push_refs(f"+{scratch_root_oid}:refs/heads/main")
    for node in NODES:
        kill_during_compaction(cluster, node)
    time.sleep(5)

    work_tree.push_refs(f"+{clean_oid}:refs/heads/main")
    result = run_command(cluster, "repo", "gc", SECRET_REPOSITORY, "--retention", "0s")
    assert result.returncode == 0, f"the erasure failed: {result.stderr}"
    files_after_erasure = find_marker_on_all_nodes(cluster, marker)
    purge_exit_code = run_command(cluster, "repo", "purge", SECRET_REPOSITORY).returncode
    message = (
        f"files with the secret after a successful erasure={files_after_erasure}, "
        f"after a purge with exit code {purge_exit_code}={find_marker_on_all_nodes(cluster, marker)}"
    )
    return not files_after_erasure, message


run_test(test_erasure)
