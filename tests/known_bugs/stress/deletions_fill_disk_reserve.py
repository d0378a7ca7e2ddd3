"""Near the reserve, objects are refused, while reads, deletions and collection continue. Deleting refs is the
documented way to free space.

Trigger: each node has a file system of 128 MiB, which pushes fill until they are refused with `low disk space`. One
client then deletes branches one at a time, about 20 per second. The test needs the permission to mount a tmpfs.
Expected: every node keeps running.
Actual: a checkpoint is due after 1/16 of the reserve in record bytes, but each sync takes a padded frame of 4 KiB.
One deletion adds about 550 record bytes and 12 KiB of log, so the log outgrows the reserve, and nodes exit with ENOSPC.
They exit again at a restart. The ratio of the checkpoint interval to the reserve is the same on a large disk (128 MiB and 2 GiB).
Control: the same branches are deleted in transactions of 100.
"""

import os
import time

from stress_support import IS_CONTROL, MIB, build_file_push, find_error_line, is_running, mount_small_disks, read_free_mib
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
BRANCH_COUNT = 3300
DELETION_INTERVAL_SECONDS = 0.042


def update_branches(cluster: Cluster, indexes: range, old_oid: str | None, new_oid: str | None) -> int:
    """Sends one ref transaction to the first node that answers, and returns its status."""
    updates = [{"name": f"refs/heads/agents/{index}/w", "old_oid": old_oid, "new_oid": new_oid} for index in indexes]
    statuses = (cluster.call_api(node, "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": updates})[0] for node in NODES)
    return next((status for status in statuses if status), 0)


def fill_disks(cluster: Cluster) -> None:
    """Pushes to new repositories until the first push to one is refused."""
    for repository_index in range(40):
        repository, push_count = f"acme/large-{repository_index}", 0
        cluster.create_repository(repository)
        while True:
            request = build_file_push(f"refs/heads/b{push_count}", "file", os.urandom(MIB // 4))[1]
            report = cluster.push_pack("east-1", repository, "", request)
            if "low disk space" in report:
                break
            push_count += 1
            assert push_count < 2000, f"pushes are not refused: {report}"
        if push_count == 0:
            return


def test_deletions(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, dict.fromkeys(NODES, 128)):
        cluster.create_repository(REPOSITORY)
        oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        assert update_branches(cluster, range(BRANCH_COUNT), None, oid) == 200, "cannot create the branches"
        time.sleep(2)
        fill_disks(cluster)
        pids, initial_free_mib = cluster.get_pids(), min(read_free_mib(cluster, node) for node in NODES)
        batch_length = 100 if IS_CONTROL else 1
        for start in range(0, BRANCH_COUNT, batch_length):
            update_branches(cluster, range(start, start + batch_length), oid, None)
            time.sleep(DELETION_INTERVAL_SECONDS)
            if sum(not is_running(pid) for pid in pids.values()) >= 3:
                break
        errors = {node: find_error_line(cluster, node) for node, pid in pids.items() if not is_running(pid)}
        message = f"free space={initial_free_mib:.0f} MiB before {start + batch_length} deletions; exited nodes={errors}"
        if errors:
            cluster.start_nodes(list(errors))
            time.sleep(10)
            message += f"; nodes that run 10 s after a restart={sorted(errors.keys() & cluster.get_pids().keys())}"
        return not errors, message


run_test(test_deletions)
