"""A `git revert` must be pushable with stock Git.

Trigger: default settings, no fault. Case 1: `.gitattributes` is changed twice and the last change is reverted. Case 2: a
commit that changes 150 directories is reverted. Git sends each restored object as a thin delta against its successor,
which the replicas store as a delta against that same object. The control pushes a further change instead.
Expected: both pushes succeed.
Actual: validation reads the pushed entry in front of the stored one, finds a delta cycle, and reports an intact object as
damaged. Every attempt is refused with `overloaded: stored object OID is corrupt`, in case 2 by every node.
"""

import hashlib
import time

from storage_support import IS_CONTROL, WorkTree, build_url, read_metric
from support import NODES, Cluster, Verdict, run_test

ATTEMPT_COUNT = 15


def generate_attributes(line_count: int) -> dict[str, bytes]:
    extensions = [hashlib.sha1(b"%d" % index).hexdigest()[:6] for index in range(line_count)]
    return {".gitattributes": "".join(f"*.{name} binary\n" for name in extensions).encode()}


def generate_packages(version: int) -> dict[str, bytes]:
    files = {f"package-{index}/file-{name}": b"%d %d\n" % (index, name) for index in range(150) for name in range(8)}
    return files | {f"package-{index}/VERSION": b"%d.%d\n" % (index, version) for index in range(150)}


def push_revert(cluster: Cluster, repository: str, versions: list[dict[str, bytes]], nodes: list[str]) -> list[str]:
    """Pushes the first three `versions` and a revert. Returns the errors of the attempts before the first success."""
    cluster.create_repository(repository)
    work_tree, errors = WorkTree(cluster, repository), []
    for files in versions[:3]:
        work_tree.commit_files(files)
        work_tree.push_refs("main")
    if IS_CONTROL:
        work_tree.commit_files(versions[3])
    else:
        work_tree.run_git("revert", "--no-edit", "HEAD")
    for node in nodes:
        url = build_url(cluster, node, repository)
        result = cluster.run_git("-C", str(work_tree.directory), "push", "--quiet", url, "main")
        if result.returncode == 0:
            break
        errors.append(next((line.strip() for line in result.stderr.splitlines() if "rejected" in line), result.stderr))
        time.sleep(0.3)
    return errors


def test_revert(cluster: Cluster) -> Verdict:
    attribute_versions = [generate_attributes(line_count) for line_count in range(30, 34)]
    attribute_errors = push_revert(cluster, "acme/attributes", attribute_versions, ["east-1"] * ATTEMPT_COUNT)
    package_versions = [generate_packages(version) for version in range(4)]
    tree_errors = push_revert(cluster, "acme/packages", package_versions, (NODES * ATTEMPT_COUNT)[:ATTEMPT_COUNT])
    corruption_count = sum(read_metric(cluster, node, "refquorum_corruptions_total") for node in NODES)
    message = (
        f"refused attempts of {ATTEMPT_COUNT}: .gitattributes={len(attribute_errors)}, "
        f"directories={len(tree_errors)}; reported corruptions={corruption_count:.0f}; "
        f"errors={attribute_errors[:1] + tree_errors[:1]}"
    )
    return not attribute_errors and not tree_errors and corruption_count == 0, message


run_test(test_revert)
