"""Sequential pushes exceed `max_stored_size` through a replica that missed an overwritten value.

Trigger: the limit is 10 MiB. While far-1 is down, a branch of 8 MiB is pushed and deleted. far-1 returns, converges,
and gets another push of 8 MiB.
Expected: it is rejected, as it is through the other nodes.
With --control far-1 stays up.
"""

import os
import time

from cluster_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_root_pack, update_refs
from support import NODES, Cluster, Verdict, encode_push, run_test, wait_until

MAX_STORED_SIZE, PUSH_SIZE = 10 << 20, 8 << 20


def test_limit(cluster: Cluster) -> Verdict:
    def list_stored_bytes() -> list[int]:
        return [cluster.call_api(node, "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"] for node in NODES]

    assert cluster.wait_until_ready(NODES, 60)
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    assert cluster.call_api("east-1", "PATCH", f"repos/{REPOSITORY}", {"max_stored_size": MAX_STORED_SIZE})[0] == 200
    cluster.kill_nodes([] if IS_CONTROL else ["far-1"])
    oid, pack = build_root_pack({"file": os.urandom(PUSH_SIZE)})
    assert "ok refs/" in cluster.push_pack("east-1", REPOSITORY, "", encode_push("refs/heads/first", None, oid, pack))
    time.sleep(2)
    update_refs(cluster, "east-1", [("refs/heads/first", oid, None)])
    time.sleep(2)
    cluster.start_nodes([] if IS_CONTROL else ["far-1"])
    assert cluster.wait_until_ready(NODES, 60) and wait_until(lambda: cluster.is_converged(REPOSITORY), 30)
    time.sleep(15)
    previous_sizes = list_stored_bytes()
    request = encode_push("refs/heads/second", None, *build_root_pack({"file": os.urandom(PUSH_SIZE)}))
    is_acknowledged = "ok refs/" in cluster.push_pack("far-1", REPOSITORY, "", request)
    time.sleep(2)
    sizes = list_stored_bytes()
    return max(sizes) <= MAX_STORED_SIZE, f"acknowledged={is_acknowledged}, stored_bytes before={previous_sizes}, after={sizes}"


run_test(test_limit, *THREAD_OPTIONS)
