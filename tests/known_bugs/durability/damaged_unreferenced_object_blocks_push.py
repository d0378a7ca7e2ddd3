"""A damaged object that no peer has must not block the pushes that contain a good copy.

Trigger: a push of 300 KB is rejected, so only the node that received it keeps its objects. One byte of one of them is
then damaged on that node. The client pushes the same commit to a valid branch through the same node, and repeats each
refused push for 30 s. With `--control`, no byte is damaged.

Expected: a repeated push is acknowledged, and the repository can be cloned.
Actual: every push is refused with "no quorum". The node drops the pushed copy as a duplicate of the damaged one, cannot
send that to its peers, and ends each repair without a change because a majority lacks the object.
"""

import os
import time

from durability_support import IS_CONTROL, build_commit_pack, get_data_directory
from support import Cluster, Verdict, encode_push, run_test, wait_until

REPOSITORY, NODE, TIMEOUT_SECONDS = "acme/app", "east-1", 30


def test_push_of_damaged_object(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    blob = os.urandom(300_000)
    commit_oid, blob_oids, pack = build_commit_pack([blob])

    def push_ref(oid: str) -> str:
        return cluster.push_pack(NODE, REPOSITORY, cluster.admin_token, encode_push("refs/heads/main", None, oid, pack))

    # A branch must point to a commit.
    report = push_ref(blob_oids[0])
    assert "ng refs/heads/main" in report, report
    time.sleep(1)
    paths = [path for path in (get_data_directory(cluster, NODE) / "data").iterdir() if blob[:64] in path.read_bytes()]
    assert paths, "the node has not stored the rejected push"
    if not IS_CONTROL:
        with paths[0].open("r+b") as file:
            file.seek(paths[0].read_bytes().index(blob[:64]))
            file.write(bytes([blob[0] ^ 1]))

    reports, deadline = [push_ref(commit_oid)], time.monotonic() + TIMEOUT_SECONDS
    while "ok refs/" not in reports[-1] and time.monotonic() < deadline:
        time.sleep(1)
        reports.append(push_ref(commit_oid))
    is_acknowledged = "ok refs/" in reports[-1]
    is_clonable = is_acknowledged and wait_until(lambda: not cluster.find_clone_error(NODE, REPOSITORY), 20)
    return is_clonable, f"attempts={len(reports)}, acknowledged={is_acknowledged}, last report={reports[-1]!r}"


run_test(test_push_of_damaged_object)
