"""A collection must not reject a push whose parent is a retained value.

Trigger: east-1 is down while a branch is created and deleted, so only its peers retain the commit. A client reads it by
oid through east-1, and pushes a child. A collection with the default retention runs on east-1 between the validation
and the insertion of the pack. Each attempt uses another repository, and adjusts the delay of the collection.
Expected: no push is rejected, as the parent is within `retention`.
Actual: a push is rejected with "missing object". The identical push succeeds afterwards.
Control: the same without the collections.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from disk_leads_support import IS_CONTROL, build_commit_pack, call_until_answered, push_blobs, update_ref
from support import NODES, Cluster, Verdict, encode_push, run_test

REPOSITORIES = [f"acme/app-{index}" for index in range(10 if IS_CONTROL else 60)]


def test_retained_parent(cluster: Cluster) -> Verdict:
    for repository in REPOSITORIES:
        cluster.create_repository(repository)
    cluster.kill_nodes(["east-1"])
    time.sleep(2)
    for repository in REPOSITORIES:
        parent_oid = push_blobs(cluster, "west-1", repository, "refs/heads/side", None, [b"retained"])
        assert "ok refs" in update_ref(cluster, "west-1", repository, "refs/heads/side", parent_oid, None)
    oid, _, pack = build_commit_pack([b"%d" % index for index in range(40_000)], parent_oid)
    request = encode_push("refs/heads/restored", None, oid, pack)
    time.sleep(5)
    cluster.start_nodes(["east-1"])
    assert cluster.wait_until_ready(NODES), "east-1 is not ready after its restart"
    time.sleep(3)

    delay_seconds = 0.02
    for attempt_count, repository in enumerate(REPOSITORIES, 1):
        status = call_until_answered(cluster, "east-1", "GET", f"repos/{repository}/commits/{parent_oid}")[0]
        assert status == 200, f"read of the retained commit: status={status}"
        with ThreadPoolExecutor() as executor:
            push = executor.submit(cluster.push_pack, "east-1", repository, "", request)
            time.sleep(delay_seconds)
            if not IS_CONTROL:
                is_early = cluster.call_api("east-1", "POST", f"repos/{repository}/gc")[1].get("removed_object_count")
                delay_seconds *= 1.15 if is_early else 0.87
            report = push.result()
        if "missing object" in report:
            second_report = cluster.push_pack("east-1", repository, "", request)
            return False, f"attempt {attempt_count}: report={report!r}, report of the identical push={second_report!r}"
    return True, f"no rejection in {len(REPOSITORIES)} attempts, last delay_seconds={delay_seconds:.3f}"


run_test(test_retained_parent, "--set", "group_count=8", "--set", "worker_threads=2")
