"""One inverted byte in a pack index discards a whole node, and three such bytes stop unrelated repositories.

Trigger: three nodes each have one inverted byte in the pack index of a different repository, which the scrub finds. Every
pack, log and ref is intact on five nodes, and every pack index on four.
Expected: 40 unrelated small repositories are readable within 80 s.
Actual: each node moves all of its data to `damaged-*`. Most repositories answer 503 until `cluster recover --accept-data-loss`.
With --control no byte is inverted. With --single only one node is damaged, and must not copy the unrelated repositories.
"""

import hashlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_support import IS_CONTROL, THREAD_OPTIONS, invert_byte, push_root_commit, read_metric
from support import NODES, Cluster, Verdict, compute_oid, run_test, wait_until

DAMAGED_NODES = NODES[:1] if "--single" in sys.argv[2:] else NODES[:3]
SMALL_REPOSITORIES = [f"acme/small-{index}" for index in range(40)]


def find_pack_index(cluster: Cluster, node: str, oid: str) -> Path | None:
    """Returns the file that follows a complete Git pack and lists `oid`."""
    for path in (cluster.get_node_directory(node) / "data" / "data").iterdir():
        try:
            pack, index_path = path.read_bytes(), path.with_name(str(int(path.name) + 1))
            index = index_path.read_bytes()
        except (FileNotFoundError, ValueError):
            continue
        is_pack = pack[:4] == b"PACK" and hashlib.sha1(pack[:-20]).digest() == pack[-20:]
        if is_pack and index[:4] != b"PACK" and bytes.fromhex(oid) in index:
            return index_path
    return None


def test_damaged_pack_indexes(cluster: Cluster) -> Verdict:
    def count_unreadable_repositories() -> int:
        with ThreadPoolExecutor(len(SMALL_REPOSITORIES)) as executor:
            return sum(status != 200 for status, _ in executor.map(lambda name: cluster.read_main("west-2", name), SMALL_REPOSITORIES))

    for repository in SMALL_REPOSITORIES:
        cluster.create_repository(repository)
        cluster.commit_file("east-1", repository, None, "file", os.urandom(10_000).hex())
    blob_oids = {node: compute_oid("blob", f"{node} 0".encode()) for node in DAMAGED_NODES}
    for node in DAMAGED_NODES:
        cluster.create_repository(f"acme/{node}")
        push_root_commit(cluster, {f"f{index}": f"{node} {index}".encode() for index in range(4200)}, f"acme/{node}")
    assert wait_until(lambda: all(find_pack_index(cluster, *item) for item in blob_oids.items()), 60), "no pack after 60 s"
    time.sleep(3)
    for node, oid in {} if IS_CONTROL else blob_oids.items():
        path = find_pack_index(cluster, node, oid)
        invert_byte(path, path.read_bytes().index(bytes.fromhex(oid)))
    time.sleep(20)
    is_readable = wait_until(lambda: count_unreadable_repositories() == 0, 60)
    if len(DAMAGED_NODES) == 1:
        assert cluster.wait_until_ready(NODES, 60)
        copied_count = read_metric(cluster, NODES[0], "refquorum_copied_repositories_total")
        is_discarded = "damaged-" in cluster.read_log(NODES[0])
        return not is_discarded, f"the node discarded its data={is_discarded}, repositories and names copied={copied_count:.0f}"
    discarding_nodes = [node for node in NODES if "damaged-" in cluster.read_log(node)]
    lost_group_count = len(cluster.call_api("west-2", "POST", "cluster/recover", {})[1].get("groups", []))
    return is_readable, (
        f"nodes that discarded their data={discarding_nodes}, unreadable unrelated repositories="
        f"{count_unreadable_repositories()} of {len(SMALL_REPOSITORIES)}, groups that need a recovery={lost_group_count}"
    )


# The low `copy_rate` gives these few bytes a rebuild time of seconds; docs/operations.md estimates hours for a real node.
run_test(test_damaged_pack_indexes, *THREAD_OPTIONS, "--set", "scrub_interval=2s", "--set", "copy_rate=64KiB")
