"""`repo verify --objects` fails a repository that the called replica cannot serve.

Trigger: a replica has acknowledged refs without their objects. The script reaches that state through another bug: one EIO
while a replaced node removes its former seat leaves removal markers, which a later restart applies to new objects. Needs `cc`.
Control: the same without the read error.

Expected: `repo verify --objects` through that node fails, or the node has the objects.
Actual: the audit takes a missing tip for a replaced value, and prints `consistent`. Reads of main there get 503.
"""

import errno
import os
import time

from api_leads_support import (
    IS_CONTROL,
    READ,
    FaultInjector,
    change_node,
    get_data_directory,
    get_member,
    list_replica_nodes,
    push_blobs,
    run_fault_test,
    run_program,
    stop_gracefully,
    wait_until_settled,
)
from support import Cluster, Verdict, wait_until

EAST_NODES = {"east-1", "east-2", "east-3"}
EMPTY_REPOSITORIES = [f"acme/new-{index}" for index in range(12)]
LARGE_REPOSITORIES = [f"acme/large-{index}" for index in range(4)]


def test_verification(cluster: Cluster, injector: FaultInjector) -> Verdict:
    wait_until_settled(cluster, "west-1", 6)
    for repository in LARGE_REPOSITORIES + EMPTY_REPOSITORIES:
        cluster.create_repository(repository)
        status, body = cluster.call_api("west-1", "PATCH", f"repos/{repository}", {"max_stored_size": 1 << 30})
        assert status == 200, f"size limit of {repository}: status={status}, body={body}"
    for repository in LARGE_REPOSITORIES:
        push_blobs(cluster, "west-1", repository, "refs/heads/main", None, [os.urandom(20) for _ in range(3500)])
    node, other_node = sorted(list_replica_nodes(cluster, "west-1", LARGE_REPOSITORIES[0]) & EAST_NODES)
    (spare_node,) = EAST_NODES - {node, other_node}
    time.sleep(2)
    stop_gracefully(cluster, node)
    change_node(cluster, "west-1", node, "replace")
    assert wait_until(lambda: get_member(cluster, "west-1", spare_node).get("voting_seat_count"), 30), "no successor"
    # The removal waits for far-1, so that the read error cannot affect the start.
    cluster.kill_nodes(["far-1"])
    cluster.start_nodes([node])
    time.sleep(4)

    index_files = [path for path in (get_data_directory(cluster, node) / "index").rglob("*") if path.is_file()]
    table = max(index_files, key=lambda path: path.stat().st_size)
    offset = table.stat().st_size // 10
    rule = injector.add_rule(
        READ, table, error_number=errno.EIO, max_count=0 if IS_CONTROL else 1, byte_range=(offset, 2 * offset)
    )
    cluster.start_nodes(["far-1"])
    assert wait_until(lambda: get_member(cluster, "west-1", node).get("retained_group_count") == 0, 30), "no removal"
    assert injector.count_matches(rule), f"the removal did not read {table}"
    injector.remove_rule(rule)
    change_node(cluster, "west-1", node, "activate")
    change_node(cluster, "west-1", spare_node, "drain")
    assert wait_until(lambda: get_member(cluster, "west-1", node).get("voting_seat_count"), 30), f"{node} has no seat"
    wait_until_settled(cluster, "west-1", 6)

    cluster.kill_nodes(["west-2", "far-1"])
    time.sleep(2)
    for repository in EMPTY_REPOSITORIES:
        cluster.commit_file("west-1", repository, None, "file", repository)
    time.sleep(1)
    cluster.kill_nodes([node])
    cluster.start_nodes([node])
    assert cluster.wait_until_ready([node]), f"{node} is not ready after its restart"
    time.sleep(5)

    cluster.start_nodes(["west-2", "far-1"])
    assert cluster.wait_until_ready(["west-2", "far-1"])
    token_file = cluster.root_directory / "admin.token"
    token_file.write_text(cluster.admin_token)
    options = ["--objects", "--json", "--url", f"http://{cluster.addresses[node]}", "--token-file", token_file]
    wrong_names = []
    for repository in EMPTY_REPOSITORIES:
        assert wait_until(lambda: cluster.is_converged(repository), 30), f"{repository} has not converged"
        result = run_program(cluster.binary, "repo", "verify", repository, *options, check=False)
        if result.returncode == 0 and cluster.call_api(node, "GET", f"repos/{repository}")[1]["stored_bytes"] == 0:
            wrong_names.append(repository)
    file_status = cluster.send_request(node, "GET", f"/api/v1/repos/{EMPTY_REPOSITORIES[0]}/files/file")
    return not wrong_names, (
        f"`repo verify --objects` through {node} passes {len(wrong_names)} of {len(EMPTY_REPOSITORIES)} repositories of "
        f"which that node stores no object; read of a file of main={file_status}"
    )


OPTIONS = ["--sites", "east=3,west=2,far=1", "--set", "group_count=1", "--set", "worker_threads=2"]
run_fault_test(test_verification, *OPTIONS)
