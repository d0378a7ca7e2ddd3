"""An erasure names no relative although a restored fork still serves the secret.

Trigger: a fork is exported by release 0.7.0, purged and restored. With `--existing`, the current release exports it, and the
restore finds an empty repository of that name. The secret is then erased in the source.
Expected: the erasure names all forks (P123).
Actual: all four lists are empty. This is the remainder of B503.
Control: the current release exports the fork, and the restore creates it.
"""

import sys

from catalog_support import CLUSTER_OPTIONS, IS_CONTROL, MAIN, REPOSITORY, call_expecting, get_released_binary, run_command, update_refs
from support import Cluster, Verdict, run_test

FORK = "acme/fork"
IS_EXISTING = "--existing" in sys.argv[2:]


def test_erasure(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    base_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "base")
    oid = cluster.commit_file("east-1", REPOSITORY, base_oid, "secret", "password")
    call_expecting(cluster, 201, "PUT", f"repos/{FORK}", {"source": {"repository": REPOSITORY}})
    export_directory = cluster.root_directory / "export"
    run_command(cluster, "repo", "export", export_directory, FORK, binary="" if IS_CONTROL or IS_EXISTING else get_released_binary())
    run_command(cluster, "repo", "purge", FORK)
    if IS_EXISTING and not IS_CONTROL:
        cluster.create_repository(FORK)
    run_command(cluster, "repo", "restore", export_directory, FORK)
    update_refs(cluster, [(MAIN, oid, base_oid)])
    result = call_expecting(cluster, 200, "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0, "erase": True})
    assert cluster.read_main("east-1", FORK)[1] == oid, "the restored fork lacks the secret"
    names = result["forks"] + result.get("relatives", [])
    return FORK in names, f"{FORK} serves the secret, and the erasure of its source has {names=}"


run_test(test_erasure, *CLUSTER_OPTIONS)
