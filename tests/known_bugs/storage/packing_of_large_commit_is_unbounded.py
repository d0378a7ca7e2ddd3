"""`packing.max_object_count` bounds the memory of a packing.

Trigger: one commit adds 600,000 objects, with packing.max_object_count=16384. The default branch reaches it after its push is packed.
Expected: the node's anonymous memory grows by less than 128 MiB while it writes the segments.
Actual: a segment cannot end within a commit, so its plan has all objects at once.
Control: 60 commits add the same number of objects.
"""

import time
from pathlib import Path

from disk_support import IS_CONTROL, build_commit_pack, push_commit
from support import Cluster, PackEncoder, Verdict, run_test, wait_until

REPOSITORY, NODE, OBJECT_COUNT, MAX_GROWTH_MIB = "acme/app", "east-1", 600_000, 128


def read_anonymous_mib(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.get_pids()[NODE]}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) >> 10


def test_packing(cluster: Cluster) -> Verdict:
    cluster.kill_nodes(["west-2", "far-1"])
    cluster.create_repository(REPOSITORY)
    step, oid = OBJECT_COUNT // (60 if IS_CONTROL else 1), None
    for start in range(0, OBJECT_COUNT, step):
        new_oid, _, pack = build_commit_pack([b"%d" % index for index in range(start, start + step)], oid)
        assert "ok refs" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/topic", oid, new_oid, pack)
        oid = new_oid

    def read_data_bytes() -> int:
        return sum(path.stat().st_size for path in (cluster.get_node_directory(NODE) / "data/data").iterdir())

    time.sleep(30)
    # The restart returns the memory of the push to the system.
    cluster.kill_nodes([NODE])
    cluster.start_nodes([NODE])
    assert cluster.wait_until_ready([NODE], 60), f"{NODE} is not ready"
    initial_bytes, samples = read_data_bytes(), [read_anonymous_mib(cluster)]
    assert "ok refs" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/main", None, oid, PackEncoder().finish_pack())
    # New objects make the packing examine the default branch.
    new_oid, _, pack = build_commit_pack([b"new %d" % index for index in range(5000)], oid)
    assert "ok refs" in push_commit(cluster, NODE, REPOSITORY, "refs/heads/topic", oid, new_oid, pack)

    def is_packed() -> bool:
        samples.append(read_anonymous_mib(cluster))
        return read_data_bytes() > 1.5 * initial_bytes

    assert wait_until(is_packed, 90), "the default branch is not packed"
    growth_mib = max(samples) - samples[0]
    return growth_mib < MAX_GROWTH_MIB, f"growth_mib={growth_mib}"


run_test(test_packing, "--set", "worker_threads=2", "--set", "packing.max_object_count=16384", "--set", 'packing.delay="1s"')
