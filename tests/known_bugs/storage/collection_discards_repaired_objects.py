"""A damaged branch pack must be repaired even if a collection of its repository is due.

Trigger: the file of a branch pack is truncated on one node, and an automatic collection of the repository becomes due.
`retention` is shortened so that it does. The control keeps the default `retention`, so that no collection is due.
Expected: the node copies each damaged object from a peer once, and rewrites the pack.
Actual: the collection fails on the damaged pack and is repeated every few seconds. Each attempt first deletes the
repaired copies, because its trace stops at packed objects. The pack never has all copies at once, so the node keeps
downloading the same objects, and forwards all requests for the repository.
"""

import os
import time
from pathlib import Path

from storage_support import IS_CONTROL, WorkTree, list_pack_files, read_file, read_metric
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
DAMAGED_NODE = "east-1"
COMMIT_COUNT = 4000
REPAIR_TIMEOUT_SECONDS = 110


def test_pack_repair(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, content = WorkTree(cluster, REPOSITORY), os.urandom(2000)
    root_oid = work_tree.commit_files({"README": b"text\n"})
    feature_oid = work_tree.import_commits("feature", root_oid, [{"feature.bin": content}])
    work_tree.push_refs("main", "feature")
    commits = [{f"{index % 30}/file": os.urandom(100)} for index in range(COMMIT_COUNT)]
    work_tree.import_commits("feature", feature_oid, commits)
    work_tree.push_refs("feature")
    object_count = len(work_tree.run_git("rev-list", "--objects", "feature", "^main").splitlines())

    def find_branch_pack() -> Path | None:
        return next((path for path in list_pack_files(cluster, DAMAGED_NODE) if content[:32] in read_file(path)), None)

    assert wait_until(find_branch_pack, 60), "the branch is not packed after 60 s"
    time.sleep(2)
    damaged_path = find_branch_pack()
    os.truncate(damaged_path, 0)
    start_time = time.monotonic()
    is_repaired = wait_until(lambda: not damaged_path.exists(), REPAIR_TIMEOUT_SECONDS)
    message = (
        f"pack rewritten={is_repaired} after {time.monotonic() - start_time:.0f} s, objects in the pack={object_count}, "
        f"repaired objects={read_metric(cluster, DAMAGED_NODE, 'refquorum_repaired_objects_total'):.0f}, "
        f"failed collections={cluster.read_log(DAMAGED_NODE).count('background collection failed')}"
    )
    return is_repaired, message


RETENTION_OPTIONS = [] if IS_CONTROL else ["--set", "retention=1s"]
run_test(test_pack_repair, "--set", "packing.delay=3s", "--set", "scrub_interval=3s", *RETENTION_OPTIONS)
