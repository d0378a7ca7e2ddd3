"""A refused write must name the node for which its group waits.

Trigger: west-1 and west-2 are down, and far-1 reboots. A client sends a ref transaction to east-1.
Expected: the 503 names west-1, as `cluster status` does.
Actual: the message is only "no quorum: fewer than 3 of 5 replicas answered".
Control: the client sends a read.
"""

import time

from membership_support import IS_CONTROL, get_status
from support import Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_refusal(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    cluster.kill_nodes(["west-1", "west-2", "far-1"])
    cluster.run_dev("start", "far-1", "--reboot")
    assert wait_until(lambda: "west-1" in get_status(cluster, "east-1")["awaited_nodes"], 20), "west-1 is not awaited"
    time.sleep(3)
    if IS_CONTROL:
        status, body = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/refs/heads/main")
    else:
        request = {"updates": [{"name": "refs/heads/topic", "old_oid": None, "new_oid": oid}]}
        status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)
    assert status == 503, f"status={status}, body={body}"
    return "west-1" in body["error"]["message"], f"message={body['error']['message']!r}"


run_test(test_refusal, "--set", "group_count=8", "--set", "worker_threads=2")
