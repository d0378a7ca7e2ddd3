"""An incomplete erasure can be repeated, and after a successful purge no node holds the name's objects.

Trigger: with `retention=5s`, a purge gets 504 because far-1 is down. The name is created, deleted and created
again, and the deleted repository expires. far-1 returns, and the operator repeats the purge as the 504 says.
Control: the second repository is not deleted.

Expected: the repeated purge erases the first repository from far-1.
Actual: the expiry has removed the only link to the purged repository. The repetition gets 404, and far-1 keeps the secret.
"""

import os
import time

from api_leads_support import IS_CONTROL, SMALL_CLUSTER, call_expecting, find_files_containing
from support import NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry
from support import run_test, wait_until

REPOSITORY = "acme/app"


def test_repeated_purge(cluster: Cluster) -> Verdict:
    # Random bytes stay verbatim in a zlib stream.
    secret, encoder = os.urandom(4000), PackEncoder()
    tree = encode_tree_entry("100644", "secret", compute_oid("blob", secret))
    commit = encode_commit(compute_oid("tree", tree), [], "Add a secret")
    for kind, data in [("blob", secret), ("tree", tree), ("commit", commit)]:
        encoder.add_object(kind, data)
    cluster.create_repository(REPOSITORY)
    request = encode_push("refs/heads/main", None, compute_oid("commit", commit), encoder.finish_pack())
    assert "ok refs/" in cluster.push_pack("east-1", REPOSITORY, "", request)
    assert wait_until(lambda: find_files_containing(cluster.get_node_directory("far-1"), secret[100:164]), 10)

    cluster.kill_nodes(["far-1"])
    call_expecting(cluster, 504, "east-1", "DELETE", f"repos/{REPOSITORY}?purge=true")
    cluster.create_repository(REPOSITORY)
    if not IS_CONTROL:
        call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
        cluster.create_repository(REPOSITORY)
    time.sleep(10)
    cluster.start_nodes(["far-1"])
    assert cluster.wait_until_ready(NODES)
    time.sleep(2)
    status = cluster.call_api("east-1", "DELETE", f"repos/{REPOSITORY}?purge=true&deleted_only=true")[0]
    wait_until(lambda: not find_files_containing(cluster.directory / "nodes", secret[100:164]), 30)
    files = find_files_containing(cluster.directory / "nodes", secret[100:164])
    return not files, f"repeated purge: status={status}; files with the secret 30 s later={files}"


run_test(test_repeated_purge, *SMALL_CLUSTER, "--set", "retention=5s")
