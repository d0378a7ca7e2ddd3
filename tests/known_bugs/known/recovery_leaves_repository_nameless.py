"""A repository has no name after a recovery whose only source has its refs, but not its catalog entry.

Trigger: far-1 is down while 3,000 repositories are created. Directly after its restart, a client commits to the last one, and far-1
votes for that before it has caught up with the catalog. All nodes then stop, the other four lose their disks, and the operator recovers.
Expected: the commit that far-1 has stored is the branch of some repository.
With --control far-1 first catches up.
"""

import base64
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_commit_request, call_until_answered
from support import NODES, Cluster, Verdict, run_test, wait_until

SOURCE, BACKLOG_COUNT = "far-1", 3000


def test_recovery(cluster: Cluster) -> Verdict:
    cluster.kill_nodes([SOURCE])
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(cluster.create_repository, (f"backlog/{index}" for index in range(BACKLOG_COUNT))))
    cluster.create_repository(REPOSITORY)
    # Without these two, every commit needs the vote of far-1.
    cluster.kill_nodes(["west-1", "west-2"])
    cluster.start_nodes([SOURCE])
    request = build_commit_request("refs/heads/main", None, base64.b64encode(os.urandom(30)).decode())
    status, body = call_until_answered(cluster, "east-1", "POST", f"repos/{REPOSITORY}/commits", request)
    assert status == 201, f"status={status}, body={body}"
    if IS_CONTROL:
        time.sleep(20)
    os.kill(cluster.get_pids()[SOURCE], signal.SIGSTOP)
    cluster.kill_nodes([SOURCE, "east-1", "east-2"])
    for node in NODES[:4]:
        cluster.erase_disk(node)
    cluster.start_nodes(NODES)
    time.sleep(4)
    status, report = call_until_answered(cluster, SOURCE, "POST", "cluster/recover", {"accept_data_loss": True})
    assert status == 200, f"recovery: status={status}, body={report}"
    assert wait_until(lambda: cluster.call_api(SOURCE, "GET", "cluster")[1].get("is_settled"), 90), "not settled after 90 s"
    names, cursor = [], ""
    while cursor is not None:
        page = call_until_answered(cluster, SOURCE, "GET", f"repos?limit=1000{cursor}")[1]
        names += page["repositories"]
        cursor = page["next_start_after"] and f"&start_after={page['next_start_after']}"
    candidates = [name for name in names if not name.startswith("backlog/")]
    matches = [name for name in candidates if cluster.read_main(SOURCE, name)[1] == body["oid"]]
    return bool(matches), f"repositories with the commit={matches}; the recovery kept {len(names)} names"


run_test(test_recovery, "--set", "group_count=1", *THREAD_OPTIONS)
