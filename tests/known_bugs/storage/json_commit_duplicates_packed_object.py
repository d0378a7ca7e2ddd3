"""A JSON commit stores a packed object again, and `stored_bytes` counts both copies.

Trigger: the repository is packed, and a commit writes the content of an existing file to another path.
Expected: `stored_bytes` grows only by the new tree and commit.
With --control the repository has too few objects to be packed.
"""

import random
import time

from cluster_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_root_pack
from support import NODES, Cluster, Verdict, encode_push, run_test, wait_until

RANDOM_BYTE_COUNT = 1 << 20


def test_duplicate(cluster: Cluster) -> Verdict:
    def get_stored_bytes() -> int:
        time.sleep(2)
        return int(cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"])

    def is_packed() -> bool:
        """Returns whether east-1 has deleted the data file of the pushed pack."""
        paths = (cluster.get_node_directory("east-1") / "data/data").iterdir()
        try:
            return not any(path.read_bytes().startswith(pack[:-20]) for path in paths)
        except FileNotFoundError:
            return False

    assert cluster.wait_until_ready(NODES, 60)
    cluster.create_repository(REPOSITORY)
    content = random.Random(1).randbytes(RANDOM_BYTE_COUNT).hex()
    files = {f"file-{index:04}": b"%d" % index for index in range(10 if IS_CONTROL else 5000)}
    oid, pack = build_root_pack({**files, "original": content.encode()})
    assert "ok refs/" in cluster.push_pack("east-1", REPOSITORY, "", encode_push("refs/heads/main", None, oid, pack))
    assert wait_until(lambda: is_packed() != IS_CONTROL, 100), f"{is_packed()=} after 100 s"
    previous_bytes = get_stored_bytes()
    cluster.commit_file("east-1", REPOSITORY, oid, "copy", content)
    stored_bytes = get_stored_bytes()
    return stored_bytes - previous_bytes < RANDOM_BYTE_COUNT // 2, f"{previous_bytes=}, {stored_bytes=}"


run_test(test_duplicate, *THREAD_OPTIONS, "--set", "packing.delay=1s")
