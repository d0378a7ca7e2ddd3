"""A collection frees space, and `max_stored_size` bounds the bytes that a repository stores.

Trigger (default): main has a file of 1 MiB. Each of 60 branches edits it in two commits, and is then squashed. The
repository is packed before the collection. The final version of each branch is a delta against its own removed base.
Trigger (--truncated): the branches are deltas against one removed base, and are packed. The first branch keeps only the first 1 KiB of the file.
Trigger (--halves): the same without packing, and each branch keeps either the first or the second half of the file.
Expected: `stored_bytes` stays below max_stored_size=10 MiB.
Control (--control): the default without packing, --truncated without the short file, --halves with one half.
"""

import contextlib
import os
import sys
import time

from support import (
    NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry,
    encode_varint, run_test, wait_until,
)

REPOSITORY, MIB, BRANCH_COUNT = "acme/app", 1 << 20, 60
IS_CONTROL, IS_TRUNCATED, IS_HALVES = (option in sys.argv for option in ["--control", "--truncated", "--halves"])


def push_file(cluster: Cluster, branch: str, old_oid, parents: list[str], content: bytes, base=None, delta=None) -> str:
    pack, tree = PackEncoder(), encode_tree_entry("100644", "data", compute_oid("blob", content))
    commit = encode_commit(compute_oid("tree", tree), parents, branch)
    pack.add_object("commit", commit)
    pack.add_object("tree", tree)
    if delta:
        pack.add_ref_delta(compute_oid("blob", base), delta)
    elif base is None:
        pack.add_object("blob", content)
    oid = compute_oid("commit", commit)
    report = cluster.push_pack("east-1", REPOSITORY, "", encode_push(f"refs/heads/{branch}", old_oid, oid, pack.finish_pack()))
    assert "ok refs" in report, report
    return oid


def push_edit(cluster: Cluster, branch: str, old_oid, parents, base: bytes, start: int, length: int, suffix: bytes):
    content = base[start : start + length] + suffix
    delta = encode_varint(len(base)) + encode_varint(len(content)) + b"\xff" + start.to_bytes(4, "little")
    delta += length.to_bytes(3, "little") + bytes([len(suffix)]) + suffix
    return push_file(cluster, branch, old_oid, parents, content, base, delta), content


def read_stored_mib(cluster: Cluster) -> float:
    return round(cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"] / MIB, 1)


def enable_packing(cluster: Cluster) -> None:
    for node in NODES:
        cluster.kill_nodes([node])
        with open(cluster.get_node_directory(node) / "node.toml", "a") as configuration:
            configuration.write('\n[packing]\nmin_object_count = 100\ndelay = "1s"\n')
        cluster.start_nodes([node])
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready after 60 s"


def is_packed(cluster: Cluster) -> bool:
    for path in (cluster.get_node_directory("east-1") / "data").glob("*/[0-9]*"):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if file.read(4) == b"PACK" and int.from_bytes(file.read(8)[4:], "big") > 100:
                return True
    return False


def test_collection(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    assert cluster.call_api("east-1", "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": 10 * MIB})[0] == 200
    base, is_squashed = os.urandom(MIB), not (IS_TRUNCATED or IS_HALVES)
    base_oid = push_file(cluster, "main" if is_squashed else "base", None, [], base)
    for index in range(BRANCH_COUNT):
        branch, suffix = f"agents/{index}", b"edit %d\n" % index
        if is_squashed:
            oid, first = push_edit(cluster, branch, None, [base_oid], base, 0, MIB, suffix)
            oid, second = push_edit(cluster, branch, oid, [oid], first, 0, len(first), b"second edit\n")
            push_file(cluster, branch, oid, [base_oid], second, second)
        elif IS_TRUNCATED:
            push_edit(cluster, branch, None, [], base, 0, 1024 if index == 0 and not IS_CONTROL else MIB, suffix)
        else:
            push_edit(cluster, branch, None, [], base, 0 if IS_CONTROL else index % 2 * MIB // 2, MIB // 2, suffix)
    if IS_TRUNCATED or (is_squashed and not IS_CONTROL):
        enable_packing(cluster)
        push_file(cluster, "unrelated", None, [], b"1")
        assert wait_until(lambda: is_packed(cluster), 90), "east-1 has no pack after 90 s"
        time.sleep(2)
    if not is_squashed:
        request = {"updates": [{"name": "refs/heads/base", "old_oid": base_oid, "new_oid": None}]}
        assert cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0] == 200
    initial_mib = read_stored_mib(cluster)
    result = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})
    time.sleep(5)
    final_mib = read_stored_mib(cluster)
    status = cluster.try_commit("east-1", REPOSITORY, base_oid if is_squashed else None, "next", "1")[0]
    message = f"stored size={initial_mib} MiB before and {final_mib} MiB after the collection {result}, next commit={status}"
    return final_mib <= 10, message


run_test(test_collection)
