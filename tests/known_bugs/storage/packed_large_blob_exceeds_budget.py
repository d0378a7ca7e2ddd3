"""A file that a node has accepted and served must stay fetchable after the node has packed it.

Trigger: `limits.memory_budget=128MiB`, and two similar versions of a 30 MiB file on the default branch. The control
uses a 33 MiB file, which packing never stores as a delta.
Expected: a depth-1 clone and a file read succeed before and after the background packing.
Actual: packing stores the second version as a delta, although readers stream only whole blobs above 16 MiB. Each read
then needs four times the size in memory, and every node rejects the depth-1 clone and the file read permanently.
"""

import os
import shutil

from storage_support import IS_CONTROL, WorkTree, build_url, list_pack_files, list_stored_files, read_file
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
FILE_SIZE = (33 if IS_CONTROL else 30) << 20


def list_read_errors(cluster: Cluster, node: str, content: bytes) -> list[str]:
    output_directory = cluster.root_directory / "clone"
    result = cluster.run_git(
        "clone", "--quiet", "--bare", "--depth=1", build_url(cluster, node, REPOSITORY), str(output_directory)
    )
    shutil.rmtree(output_directory, ignore_errors=True)
    errors = [f"clone through {node}: {result.stderr.splitlines()[0]}"] if result.returncode else []
    status, body = cluster.send_request(node, "GET", f"/api/v1/repos/{REPOSITORY}/files/model.bin")
    return errors + ([] if body == content else [f"file read through {node}: status={status}, body={body[:200]!r}"])


def test_large_blob(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, content = WorkTree(cluster, REPOSITORY), os.urandom(FILE_SIZE)
    work_tree.run_git("config", "core.compression", "0")
    work_tree.commit_files({"model.bin": content})
    work_tree.push_refs("main")
    errors = list_read_errors(cluster, "east-1", content)
    assert not errors, f"the first version is unreadable: {errors}"
    content += b"second version"
    work_tree.commit_files({"model.bin": content})
    work_tree.push_refs("main")

    def is_packed(node: str) -> bool:
        other_files = set(list_stored_files(cluster, node, "data/*")) - set(list_pack_files(cluster, node))
        return sum(len(read_file(path)) for path in other_files) < 1 << 20

    assert wait_until(lambda: all(is_packed(node) for node in NODES), 90), "the file is not packed after 90 s"
    errors = [error for node in NODES for error in list_read_errors(cluster, node, content)]
    return not errors, f"{len(errors)} of {2 * len(NODES)} reads failed after packing: {errors[:2]}"


run_test(test_large_blob, "--set", "limits.memory_budget=128MiB")
