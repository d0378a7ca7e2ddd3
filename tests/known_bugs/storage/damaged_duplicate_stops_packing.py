"""A pack whose damaged entry duplicates an object of an older pack must be repaired, and must not stop packing.

Trigger: a branch is packed, and then merged into the default branch, so that its objects are stored twice. One byte of
the copy in the branch pack is inverted. The control inverts the same byte of the copy in the segment. Only timers are
shortened: `packing.delay` and `scrub_interval`.
Expected: the scrub finds the damage, the node replaces the damaged file, and packs later pushes.
Actual: the repair of the object checks only its oldest copy and stores nothing, while the repair of the pack waits for a
stored copy. The damaged file stays, and the node packs nothing of the repository until its next collection.
"""

import os
import time

from storage_support import IS_CONTROL, WorkTree, find_marker, invert_byte, list_pack_files, read_file, read_metric
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
DAMAGED_NODE = "east-1"
REPAIR_TIMEOUT_SECONDS = 40


def generate_commits(prefix: str, commit_count: int, file_size: int) -> list[dict[str, bytes]]:
    return [{f"{prefix}/{index}/{name}": os.urandom(file_size) for name in range(100)} for index in range(commit_count)]


def is_packed(cluster: Cluster, node: str, marker: bytes, copy_count: int = 1) -> bool:
    return len([path for path in list_pack_files(cluster, node) if marker in read_file(path)]) == copy_count


def test_damaged_duplicate(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    work_tree, content = WorkTree(cluster, REPOSITORY), os.urandom(2000)
    marker = content[1000:1032]
    root_oid = work_tree.commit_files({"README": b"text\n"})
    feature_oid = work_tree.import_commits("feature", root_oid, [{"feature.bin": content}])
    work_tree.import_commits("other", root_oid, generate_commits("other", 45, 100))
    work_tree.push_refs("main", "feature")
    work_tree.push_refs("other")
    assert wait_until(lambda: is_packed(cluster, DAMAGED_NODE, marker), 60), "the branch is not packed after 60 s"
    time.sleep(2)
    branch_pack = next(path for path in list_pack_files(cluster, DAMAGED_NODE) if marker in read_file(path))

    work_tree.import_commits("main", feature_oid, generate_commits("first", 45, 100))
    work_tree.push_refs("main")
    assert wait_until(lambda: is_packed(cluster, DAMAGED_NODE, marker, 2), 60), "no segment has the object after 60 s"
    time.sleep(2)
    packs = list_pack_files(cluster, DAMAGED_NODE)
    copies = [copy for copy in find_marker(cluster, DAMAGED_NODE, marker, "data/*") if copy[0] in packs]
    damaged_path, offset = next(copy for copy in copies if (copy[0] == branch_pack) != IS_CONTROL)
    invert_byte(damaged_path, offset)
    damaged_marker = read_file(damaged_path)[offset : offset + len(marker)]
    is_repaired = wait_until(
        lambda: not find_marker(cluster, DAMAGED_NODE, damaged_marker, "data/*"), REPAIR_TIMEOUT_SECONDS
    )

    later_content = os.urandom(2000)
    main_oid = work_tree.run_git("rev-parse", "main")
    main_oid = work_tree.import_commits("main", main_oid, [{"later.bin": later_content}])
    work_tree.push_refs("main")
    work_tree.import_commits("main", main_oid, generate_commits("second", 45, 100))
    work_tree.push_refs("main")
    later_marker = later_content[1000:1032]
    assert wait_until(lambda: is_packed(cluster, "west-1", later_marker), 60), "west-1 has not packed after 60 s"
    has_packed = wait_until(lambda: is_packed(cluster, DAMAGED_NODE, later_marker), 20)
    message = (
        f"damaged file replaced within {REPAIR_TIMEOUT_SECONDS} s={is_repaired}, later push packed={has_packed}, "
        f"reported corruptions={read_metric(cluster, DAMAGED_NODE, 'refquorum_corruptions_total'):.0f}, "
        f"repaired objects={read_metric(cluster, DAMAGED_NODE, 'refquorum_repaired_objects_total'):.0f}"
    )
    return is_repaired and has_packed, message


run_test(test_damaged_duplicate, "--set", "packing.delay=3s", "--set", "scrub_interval=3s")
