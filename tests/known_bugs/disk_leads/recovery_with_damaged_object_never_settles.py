"""After `cluster recover`, one damaged object must not make its whole repository unusable for ever.

Trigger: four disks are lost. On the remaining one, one byte of a blob of a side branch is damaged. The operator runs
`cluster recover --accept-data-loss`, twice.
Expected: the intact `main` can be read, or at least the repository can be purged or restored under its name, and the
cluster settles.
Actual: four nodes cannot copy the repository, so it has one voter. Reads of the intact branch, the deletion of the
damaged branch, the deletion and the purge get 503, the name stays in use, and the cluster never settles.
Control: the same without the damage.
"""

import os
import time

from disk_leads_support import (
    IS_CONTROL,
    call_until_answered,
    damage_blob,
    get_status,
    push_blobs,
    run_command,
    stop_gracefully,
    update_ref,
)
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def is_settled(cluster: Cluster) -> bool:
    return bool((get_status(cluster, "east-1") or {}).get("is_settled"))


def test_damaged_source(cluster: Cluster) -> Verdict:
    content = os.urandom(2000)
    for repository in [REPOSITORY, "acme/other"]:
        cluster.create_repository(repository)
    other_oid = cluster.commit_file("east-1", "acme/other", None, "file", "1")
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    side_oid = push_blobs(cluster, "east-1", REPOSITORY, "refs/heads/side", None, [content])
    time.sleep(1)
    stop_gracefully(cluster, "east-1")
    cluster.kill_nodes(NODES[1:])
    for node in NODES[1:]:
        cluster.erase_disk(node)
    if not IS_CONTROL:
        damage_blob(cluster, "east-1", content)
    cluster.start_nodes(NODES)
    time.sleep(5)
    for _ in range(2):
        status, body = call_until_answered(cluster, "east-1", "POST", "cluster/recover", {"accept_data_loss": True})
        assert status == 200, f"recovery: status={status}, body={body}"
        if wait_until(lambda: is_settled(cluster), 20):
            break
    assert cluster.read_main("east-1", "acme/other") == (200, other_oid), "the other repository is not readable"

    read_statuses = [cluster.read_main(node, REPOSITORY)[0] for node in NODES]
    report = update_ref(cluster, "east-1", REPOSITORY, "refs/heads/side", side_oid, None)
    purge = run_command(cluster, "east-1", "repo", "purge", REPOSITORY)
    creation_status = cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}")[0]
    has_settled = wait_until(lambda: is_settled(cluster), 30)
    return creation_status == 201 and has_settled, (
        f"reads of main={read_statuses}, deletion of the branch={report[:110]!r}, purge exit code={purge.returncode} "
        f"{purge.stderr.strip()[:150]!r}, creation after the purge={creation_status}, is_settled={has_settled}"
    )


run_test(test_damaged_source, "--set", "group_count=8", "--set", "worker_threads=2")
