"""A purge leaves the bytes of a repository of that name which has expired on release 0.2.0 (P61, P62).

It needs REFQUORUM_TEST_0_2_BINARY, the binary of release 0.2.0.
Trigger: a deleted repository with a secret expires on that release. After the upgrade, the operator purges the name.
Expected: 204, and no file of a node has the secret. Actual: 404, and the files of all nodes have it.
With --control, the repository is deleted after the upgrade, and expires then.
"""

import os
import time

from cluster_support import IS_CONTROL, REPOSITORY, build_root_pack, call_until_answered
from release_support import CLUSTER_OPTIONS, raise_cluster_version, replace_binaries, start_release
from support import NODES, Cluster, Verdict, encode_push, run_test

EXPIRY_SECONDS = 15


def push_random_file(cluster: Cluster, repository: str, size: int) -> bytes:
    """Returns the content, which is stored uncompressed because it is random."""
    content = os.urandom(size)
    oid, pack = build_root_pack({"file": content})
    cluster.create_repository(repository)
    report = cluster.push_pack("east-1", repository, cluster.admin_token, encode_push("refs/heads/main", None, oid, pack))
    assert "ok refs/heads/main" in report, f"push to {repository}: {report!r}"
    return content


def expire_repository(cluster: Cluster) -> None:
    assert call_until_answered(cluster, "east-1", "DELETE", f"repos/{REPOSITORY}")[0] == 204, "the deletion has failed"
    time.sleep(EXPIRY_SECONDS)
    status = call_until_answered(cluster, "east-1", "POST", f"repos/{REPOSITORY}/undelete")[0]
    assert status == 404, f"the repository has not expired: undeletion status={status}"


def test_purge(cluster: Cluster) -> Verdict:
    start_release(cluster, "REFQUORUM_TEST_0_2_BINARY", *CLUSTER_OPTIONS, "--set", "retention=2s")
    push_random_file(cluster, "acme/other", 100_000)
    secret = push_random_file(cluster, REPOSITORY, 64)
    if not IS_CONTROL:
        expire_repository(cluster)
    replace_binaries(cluster)
    raise_cluster_version(cluster)
    if IS_CONTROL:
        expire_repository(cluster)
    status = call_until_answered(cluster, "east-1", "DELETE", f"repos/{REPOSITORY}?purge=true")[0]
    assert status in (204, 404), f"purge: status={status}"
    cluster.kill_nodes(NODES)
    paths = [path for path in cluster.directory.glob("nodes/*/data/**/*") if path.is_file() and secret in path.read_bytes()]
    return not paths, f"purge status={status}, count of files with the secret={len(paths)}"


run_test(test_purge, *CLUSTER_OPTIONS)
