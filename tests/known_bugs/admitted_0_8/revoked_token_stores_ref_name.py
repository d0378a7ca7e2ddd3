"""A push that arrives after its token's revocation leaves its ref name on the disks of the replicas (P139).

Trigger: far-1 has just served a push of a scoped token, and is cut off during the token's revocation. After the 204, the
token creates a ref through far-1, and the partition heals.
Expected: the push is rejected, and no replica stores any part of it.
Actual: it is rejected, but the settlement of the withdrawn transaction writes a tombstone with the name.
With --control, far-1 is not cut off.
"""

import threading

from cluster_support import IS_CONTROL, REPOSITORY, build_root_pack
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, encode_push, run_test, wait_until

ATTEMPT_COUNT = 5


def push_after_revocation(cluster: Cluster, prefix: str) -> Verdict:
    token, ref_name = cluster.issue_token(REPOSITORY, [f"{prefix}/*"]), f"{prefix}/text-of-the-revoked-token"
    oid, pack = build_root_pack({"file": prefix.encode()})
    push_ref = lambda name: cluster.push_pack("far-1", REPOSITORY, token, encode_push(name, None, oid, pack))
    assert wait_until(lambda: f"ok {prefix}/first" in push_ref(f"{prefix}/first"), 20), "the valid token cannot push"
    if not IS_CONTROL:
        cluster.run_dev("partition", "far-1")
        cluster.run_dev("pause", "far-1")
    status = cluster.call_api("east-1", "POST", "tokens/revoke", {"token": token})[0]
    assert status == 204, f"revocation: status={status}"
    cluster.run_dev("resume", "far-1")
    timer = threading.Timer(0.05, cluster.run_dev, ["heal"])
    timer.start()
    report = push_ref(ref_name)
    timer.join()

    def list_nodes_with_name() -> list[str]:
        paths = cluster.directory.glob("nodes/*/data/log/*")
        return sorted({path.parents[2].name for path in paths if ref_name.encode() in path.read_bytes()})

    wait_until(list_nodes_with_name, 2)
    return not list_nodes_with_name(), f"report={report!r}, nodes whose log has the ref name={list_nodes_with_name()}"


def test_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    for index in range(ATTEMPT_COUNT):
        is_passed, message = push_after_revocation(cluster, f"refs/heads/agents/{index}")
        if not is_passed:
            break
    return is_passed, message


run_test(test_push, *CLUSTER_OPTIONS, "--far-rtt", "200ms")
