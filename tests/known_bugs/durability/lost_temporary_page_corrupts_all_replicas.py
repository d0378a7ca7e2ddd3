"""A failed disk write on one node must not corrupt an acknowledged object on all five.

Trigger: stock Git pushes a new version of a 20 MiB file, which it sends as a delta. On the node that receives the push,
one 4 KiB page of one temporary file in `spool/` reads back as zeros. That is the effect of a writeback error, which
Linux reports only to `fsync`, and of a corrupt disk. With `--control`, no page is lost.

Expected: the push is refused, or every node serves the pushed bytes.
Actual: the push is acknowledged, and all five replicas store wrong content under the blob's oid with a valid CRC.
`GET .../files/PATH` returns the wrong bytes with status 200, every clone fails, and the scrub cannot repair it.
"""

import os
import time

from durability_support import (
    IS_CONTROL,
    LOSE_RANGE,
    WRITE,
    FaultInjector,
    get_data_directory,
    get_metric,
    run_fault_test,
)
from support import NODES, Cluster, Verdict, wait_until

REPOSITORY, COORDINATOR, FILE_SIZE = "acme/app", "east-1", 20 << 20


def test_lost_temporary_page(cluster: Cluster, injector: FaultInjector) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree = cluster.root_directory / "work"
    url = f"http://git:{cluster.admin_token}@{cluster.addresses[COORDINATOR]}/{REPOSITORY}.git"
    git_options = ("-C", str(work_tree), "-c", "user.name=A", "-c", "user.email=a@example.com")
    cluster.run_git("init", "--quiet", "--initial-branch=main", str(work_tree))

    def push_content(content: bytes) -> bool:
        (work_tree / "model.bin").write_bytes(content)
        cluster.run_git(*git_options, "add", "model.bin")
        cluster.run_git(*git_options, "commit", "--message=Update model.bin")
        return cluster.run_git(*git_options, "push", url, "main").returncode == 0

    old_content = os.urandom(FILE_SIZE)
    assert push_content(old_content), "the first push failed"
    if not IS_CONTROL:
        pattern = get_data_directory(cluster, COORDINATOR) / "spool" / "*"
        page = (FILE_SIZE + 8192, FILE_SIZE + 12288)
        injector.add_rule(WRITE, pattern, LOSE_RANGE, max_count=1, byte_range=page)
    new_content = old_content + os.urandom(32 << 10)
    is_acknowledged = push_content(new_content)
    expected_content = new_content if is_acknowledged else old_content
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30)
    # Every node completes at least one scrub pass over both versions in this time.
    time.sleep(25)

    responses = {node: cluster.send_request(node, "GET", f"/api/v1/repos/{REPOSITORY}/files/model.bin") for node in NODES}
    wrong_nodes = [node for node, (status, body) in responses.items() if status == 200 and body != expected_content]
    clone_errors = {node: error for node in NODES if (error := cluster.find_clone_error(node, REPOSITORY))}
    repair_count = sum(get_metric(cluster, node, "refquorum_repaired_objects") for node in NODES)
    message = (
        f"acknowledged={is_acknowledged}, wrong bytes with status 200 from {wrong_nodes}, "
        f"failed clones={len(clone_errors)} of {len(NODES)} {list(clone_errors.values())[:1]}, repairs={repair_count:.0f}"
    )
    return not wrong_nodes and not clone_errors, message


run_fault_test(test_lost_temporary_page, "--set", "scrub_interval=2s")
