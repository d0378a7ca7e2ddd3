"""The audit does not restore a blob that only the ref history reaches, so the loss of one disk loses it (rest of B436).

Trigger: on release 0.2.0 (REFQUORUM_TEST_0_2_BINARY), one flipped bit in a spooled manifest removes a blob from four
replicas (B17). A forced push replaces `main`. The cluster is upgraded, and the disk of the fifth replica is replaced.
An admin then returns `main` to the value that its history lists.
Expected: that value can be restored and cloned after the loss of one replica (P54, P3).
Actual: no node has the blob.
Control: `main` is not replaced, so the audit restores the blob.
"""

import os
import time

from objects_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, NodeProcess, call_expecting
from objects_support import compile_library, describe_result, push_pack, replace_binaries, replace_disks, run_command
from objects_support import start_released_cluster, update_refs, wait_until_converged
from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_tree_entry, run_test

# Inverts one bit of byte 16, which is in the first oid, in the first write to an unnamed file of `spool/`.
FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_flipped;
static const void *flip_bit(int descriptor, const void *buffer, size_t size, off64_t offset) {
    char link[64], path[1024] = {0};
    if (has_flipped || offset != 0 || size <= 16) return buffer;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/spool/#")) return buffer;
    char *copy = memcpy(malloc(size), buffer, size);
    copy[16] ^= has_flipped = 1;
    return copy;
}
ssize_t write(int descriptor, const void *buffer, size_t size) {
    return syscall(SYS_write, descriptor, flip_bit(descriptor, buffer, size, lseek(descriptor, 0, SEEK_CUR)), size);
}
ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
    return syscall(SYS_pwrite64, descriptor, flip_bit(descriptor, buffer, size, offset), size, offset);
}
"""


def test_durability(cluster: Cluster) -> Verdict:
    start_released_cluster(cluster, *CLUSTER_OPTIONS, "--set", "scrub_interval=2s", variable="REFQUORUM_TEST_0_2_BINARY")
    encoder, blobs = PackEncoder(), [os.urandom(200) for _ in range(3000)]
    tree = b"".join(encode_tree_entry("100644", f"f{index:04}", compute_oid("blob", blob)) for index, blob in enumerate(blobs))
    commit = encode_commit(compute_oid("tree", tree), [], "Add files")
    for kind, content in [*(("blob", blob) for blob in blobs), ("tree", tree), ("commit", commit)]:
        encoder.add_object(kind, content)
    node = NodeProcess(cluster, "east-1", LD_PRELOAD=compile_library(cluster, FAULT_SOURCE))
    try:
        assert cluster.wait_until_ready(NODES), "east-1 is not ready"
        cluster.create_repository(REPOSITORY)
        report = push_pack(cluster, "east-1", (MAIN, None, compute_oid("commit", commit)), encoder)
        assert f"ok {MAIN}" in report, f"{report=}"
        wait_until_converged(cluster)
        time.sleep(1)
        results = [cluster.call_api(name, "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0}) for name in NODES[1:]]
        assert sum(body.get("removed_object_count", 0) for _, body in results) >= 3, f"collections: {results}"
        old_oid, new_oid = compute_oid("commit", commit), None
        if not IS_CONTROL:
            encoder, new_commit = PackEncoder(), encode_commit(compute_oid("tree", b""), [], "Start again")
            encoder.add_object("tree", b"")
            encoder.add_object("commit", new_commit)
            new_oid = compute_oid("commit", new_commit)
            report = push_pack(cluster, "east-1", (MAIN, old_oid, new_oid), encoder)
            assert f"ok {MAIN}" in report, f"{report=}"
        time.sleep(2)
    finally:
        node.kill_process()
    replace_binaries(cluster)
    call_expecting(cluster, 200, "east-1", "POST", "cluster/upgrade")
    time.sleep(20)
    verification = run_command(cluster, "repo", "verify", REPOSITORY)
    replace_disks(cluster, ["east-1"])
    cluster.wait_until_ready(NODES, 30)
    if new_oid:
        history = call_expecting(cluster, 200, "east-2", "GET", f"repos/{REPOSITORY}/history/{MAIN}")
        assert old_oid in str(history), f"{history=}"
        update_refs(cluster, [(MAIN, new_oid, old_oid)], "east-2")
    errors = [cluster.find_clone_error(name, REPOSITORY) and cluster.find_clone_error(name, REPOSITORY) for name in NODES]
    message = f"verify: {describe_result(verification)[:120]}; {sum(map(bool, errors))} of 5 nodes cannot be cloned: {errors[1]}"
    return not any(errors), message


run_test(test_durability, *CLUSTER_OPTIONS)
