"""A short write, which POSIX permits, must not make a node discard its intact data.

Trigger: on one node, each `write` to an index table stores only a part of its buffer and returns that length, as on a
disk that is full for a moment. The caller writes the remainder, so every file has the right content. With `--control`,
no write is short.

Expected: the node keeps its data.
Actual: the recorded checksum of the table covers the remainder twice. The next scrub reports a damaged index, and the
node moves all of its data to `damaged-TIME`.
"""

import os

from durability_support import (
    IS_CONTROL,
    SHORTEN_WRITE,
    WRITE,
    FaultInjector,
    build_commit_pack,
    get_data_directory,
    push_commit,
    run_fault_test,
)
from support import Cluster, Verdict, wait_until

REPOSITORY, FAULTY_NODE = "acme/app", "west-1"


def test_short_write(cluster: Cluster, injector: FaultInjector) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.create_repository("acme/scratch")
    # The filter block of a table with this many keys exceeds the write buffer of 64 KiB.
    commit_oid, _, pack = build_commit_pack([os.urandom(20) for _ in range(40_000)])
    assert "ok refs/" in push_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", None, commit_oid, pack)
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30)
    if not IS_CONTROL:
        injector.add_rule(WRITE, get_data_directory(cluster, FAULTY_NODE) / "index" / "tables" / "*", SHORTEN_WRITE)
    # A purge makes every replica write a checkpoint, as 128 MiB of pushes would.
    cluster.call_api("east-1", "DELETE", "repos/acme/scratch?purge=true")
    is_discarded = wait_until(lambda: "moving it aside" in cluster.read_log(FAULTY_NODE), 25)
    errors = [line.split("ERROR")[1] for line in cluster.read_log(FAULTY_NODE).splitlines() if "ERROR" in line]
    result = cluster.read_main("east-1", REPOSITORY)
    message = f"{FAULTY_NODE} discarded its data={is_discarded}, read={result}, first error={errors[:1]}"
    return not is_discarded and result == (200, commit_oid), message


run_fault_test(test_short_write, "--set", "scrub_interval=2s", "--set", "packing.min_object_count=100000")
