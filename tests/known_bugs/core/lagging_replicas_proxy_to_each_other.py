"""While two replicas catch up, reads through a healthy node must succeed, as they did while the two were down.

Trigger: ten nodes. The two east replicas are down during one large push to main, and then start again. A client reads
main through an east node that has no seat and had no fault. With --control, only one east replica was down.
Expected: every read gets 200 and the new oid.
Actual: the first lagging replica proxies to the second one, because that is nearest. The second may not proxy again,
so reads get 503 "this replica is catching up" until the objects have been copied.
"""

import os
import time

from core_support import IS_CONTROL, THREAD_OPTIONS, list_replica_nodes
from support import Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, run_test

REPOSITORY = "acme/app"
BLOB_COUNT = int(os.environ.get("BLOB_COUNT", 400))
BLOB_SIZE = 1 << 20


def build_pack(parent_oid: str) -> tuple[str, bytes]:
    encoder, tree = PackEncoder(), b""
    for index in range(BLOB_COUNT):
        blob = os.urandom(BLOB_SIZE)
        encoder.add_object("blob", blob)
        tree += encode_tree_entry("100644", f"{index:06}", compute_oid("blob", blob))
    commit = encode_commit(compute_oid("tree", tree), [parent_oid], "Add large files")
    encoder.add_object("tree", tree)
    encoder.add_object("commit", commit)
    return compute_oid("commit", commit), encoder.finish_pack()


def test_catch_up(cluster: Cluster) -> Verdict:
    nodes = list(cluster.addresses)
    assert cluster.wait_until_ready(nodes)
    cluster.create_repository(REPOSITORY)
    old_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    new_oid, pack = build_pack(old_oid)
    replicas = list_replica_nodes(cluster, REPOSITORY)
    proxy = next(node for node in nodes if node.startswith("east") and node not in replicas)
    writer = next(node for node in replicas if node.startswith("west"))
    stopped_nodes = [node for node in replicas if node.startswith("east")][: 1 if IS_CONTROL else 2]
    cluster.kill_nodes(stopped_nodes)
    report = cluster.push_pack(writer, REPOSITORY, "", encode_push("refs/heads/main", old_oid, new_oid, pack))
    assert "ok refs/heads/main" in report, report
    assert cluster.read_main(proxy, REPOSITORY) == (200, new_oid)

    cluster.start_nodes(stopped_nodes)
    started_at, failures, read_count = time.monotonic(), [], 0
    while time.monotonic() - started_at < 3 or not cluster.is_converged(REPOSITORY):
        assert time.monotonic() - started_at < 90, "the replicas differ after 90 s"
        status, body = cluster.call_api(proxy, "GET", f"repos/{REPOSITORY}/refs/heads/main")
        read_count += 1
        if (status, body.get("oid")) != (200, new_oid):
            failures.append((round(time.monotonic() - started_at, 1), status, body["error"]["message"]))
        time.sleep(0.05)
    duration = time.monotonic() - started_at
    return not failures, f"{len(failures)} of {read_count} reads through {proxy} failed in {duration:.1f} s: {failures}"


run_test(test_catch_up, "--sites", "east=4,west=4,far=2", *THREAD_OPTIONS)
