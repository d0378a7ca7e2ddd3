"""On a full disk, deleting refs and running `gc` frees space. It must at least not use more.

Trigger: one node has a file system of 1,000 MiB, so its reserve is 125 MiB. A file beside its data stands for other
repositories. One push stores two branches of 130 MiB each, and leaves 135 MiB free. One branch is deleted, and `gc`
with retention 0 runs on that node. The test needs the permission to mount a tmpfs.
Expected: the node has about 130 MiB more free space, or at least no less.
Actual: compaction copies the live half of the data file in parts of 64 MiB, and deletes the file only after the last
part. It stops at a quarter of the reserve and keeps the copied parts. `gc` fails with 503, and the node stays at
69 MiB, deep in its reserve, where it refuses objects from peers and ref updates of all repositories.
Control: the two branches arrive in separate pushes.
"""

import os
import time

from stress_support import IS_CONTROL, MIB, mount_small_disks, read_free_mib
from support import (
    NULL_OID, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_packet, encode_tree_entry, run_test,
    wait_until,
)

REPOSITORY = "acme/app"
SMALL_NODE = "west-2"
BRANCH_MIB = 130
FILE_SIZE = 16 << 10
INITIAL_FREE_MIB = 135


def push_branches(cluster: Cluster, names: list[str]) -> dict[str, str]:
    pack, oids = PackEncoder(), {}
    for name in names:
        blobs = [os.urandom(FILE_SIZE) for _ in range(BRANCH_MIB * MIB // FILE_SIZE)]
        tree = b"".join(encode_tree_entry("100644", f"{index:05}", compute_oid("blob", blob)) for index, blob in enumerate(blobs))
        commit = encode_commit(compute_oid("tree", tree), [], name)
        for kind, data in [("commit", commit), ("tree", tree), *(("blob", blob) for blob in blobs)]:
            pack.add_object(kind, data)
        oids[name] = compute_oid("commit", commit)
    commands = b"".join(encode_packet(f"{NULL_OID} {oid} {name}\0report-status") for name, oid in oids.items())
    report = cluster.push_pack("east-1", REPOSITORY, "", commands + b"0000" + pack.finish_pack())
    assert report.count("ok refs") == len(names), report
    return oids


def update_ref(cluster: Cluster, name: str, old_oid: str | None, new_oid: str | None) -> int:
    request = {"updates": [{"name": name, "old_oid": old_oid, "new_oid": new_oid}]}
    return cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)[0]


def test_collection(cluster: Cluster) -> Verdict:
    with mount_small_disks(cluster, {SMALL_NODE: 1000}):
        cluster.create_repository(REPOSITORY)
        ballast_mib = int(read_free_mib(cluster, SMALL_NODE)) - INITIAL_FREE_MIB - 2 * BRANCH_MIB
        with open(cluster.get_node_directory(SMALL_NODE) / "data" / "ballast", "wb") as ballast_file:
            os.posix_fallocate(ballast_file.fileno(), 0, ballast_mib * MIB)
        names, oids = ["refs/heads/kept", "refs/heads/deleted"], {}
        for batch in [[name] for name in names] if IS_CONTROL else [names]:
            oids |= push_branches(cluster, batch)
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas differ after 60 s"
        initial_free_mib = read_free_mib(cluster, SMALL_NODE)
        assert update_ref(cluster, names[1], oids[names[1]], None) == 200, "cannot delete the branch"
        results = [cluster.call_api(SMALL_NODE, "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0}) for _ in range(2)]
        time.sleep(15)
        final_free_mib = read_free_mib(cluster, SMALL_NODE)
        message = f"free space={initial_free_mib:.0f} MiB before and {final_free_mib:.0f} MiB after two collections {results}"
        return final_free_mib > initial_free_mib - 10, message


run_test(test_collection)
