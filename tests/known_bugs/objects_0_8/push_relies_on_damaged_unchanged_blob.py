"""A push is acknowledged with two readable copies of one of its files, so the loss of two replicas loses it (rest of B435).

Trigger: west-2 and far-1 are down, and keep their disks. A push adds `models/model.bin`, and one byte of it is then damaged
on east-1. A second stock `git push` renames the directory. With `--unchanged` it adds another file to the directory, and
with `--tag` it creates a tag without a pack. The disks of the two other voters are then lost.
Expected: the second push was refused, or its value survives the loss of any two replicas (P1, P3).
Actual: no node has a readable copy.
Control: the second push renames the file itself, which the fix of B435 verifies.
"""

import os
import sys
import time

from objects_support import CLUSTER_OPTIONS, IS_CONTROL, REPOSITORY, build_url, commit_files, create_work_tree
from objects_support import damage_data_files, replace_disks, run_git, run_program, wait_until_converged
from support import NODES, Cluster, Verdict, run_test, wait_until

STOPPED_NODES, LOST_NODES = ["west-2", "far-1"], ["east-2", "west-1"]


def test_durability(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, url = create_work_tree(cluster.root_directory / "work"), build_url(cluster, "east-2")
    commit_files(work_tree, "Add a readme", {"README": b"text\n"})
    run_git(work_tree, "push", url, "main")
    wait_until_converged(cluster)
    cluster.kill_nodes(STOPPED_NODES)
    time.sleep(3)
    content, path, refspec = os.urandom(1 << 20), "models/model.bin", "main"
    commit_files(work_tree, "Add a model", {path: content})
    run_git(work_tree, "push", url, "main")
    damage_data_files(cluster, "east-1", content[100:132])

    if IS_CONTROL:
        run_git(work_tree, "mv", path, "models/renamed.bin")
        path = "models/renamed.bin"
    elif "--unchanged" in sys.argv:
        (work_tree / "models/notes.txt").write_text("notes\n")
    elif "--tag" in sys.argv:
        refspec = "main:refs/tags/v1"
    else:
        run_git(work_tree, "mv", "models", "weights")
        path = "weights/model.bin"
    oid = run_git(work_tree, "rev-parse", "HEAD") if "--tag" in sys.argv else commit_files(work_tree, "Change the tree", {})
    if run_program("git", "-C", work_tree, "push", url, refspec).returncode != 0:
        return True, "the second push was not acknowledged"
    time.sleep(1)
    replace_disks(cluster, LOST_NODES)
    cluster.start_nodes(STOPPED_NODES)

    def read_file(node: str) -> tuple[int, bytes]:
        return cluster.send_request(node, "GET", f"/api/v1/repos/{REPOSITORY}/files/{path}?revision={oid}")

    if wait_until(lambda: any(read_file(node) == (200, content) for node in NODES), 40):
        return True, "the file is readable after the loss of two disks"
    return False, f"the acknowledged {path} is unreadable after 40 s; statuses={[read_file(node)[0] for node in NODES]}"


run_test(test_durability, *CLUSTER_OPTIONS)
