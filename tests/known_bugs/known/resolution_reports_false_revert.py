"""`cluster divergence resolve --related-refs revert` prints `reverted refs/heads/topic`, but the ref stays deleted.

Trigger: on release 0.1.0 (REFQUORUM_TEST_OLD_BINARY), one majority commits an atomic update of main that deletes topic,
and then creates topic/next. After an image is restored, another majority commits main. The resolution keeps that one.
Expected: the output names a ref as reverted only if it has its previous value.
With --control, the later ref is named other/next.
"""

import os
import shutil
import subprocess
import sys
import time
from typing import Any

from support import NODES, Cluster, Verdict, run_test, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
OLD_BINARY = os.environ["REFQUORUM_TEST_OLD_BINARY"]
OPTIONS = ("--set", "worker_threads=2", "--set", "group_count=8")
REPOSITORY, MAIN = "acme/app", "refs/heads/main"


def call_until_answered(cluster: Cluster, node: str, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    deadline = time.monotonic() + 30
    while True:
        status, response = cluster.call_api(node, method, path, body)
        if status not in (0, 503) or time.monotonic() > deadline:
            return status, response
        time.sleep(0.2)


def run_admin(cluster: Cluster, node: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, *arguments, "--url", f"http://{cluster.addresses[node]}"]
    environment = {**os.environ, "REFQUORUM_TOKEN": cluster.admin_token}
    return subprocess.run(command, capture_output=True, text=True, env=environment, timeout=120)


def create_commit(cluster: Cluster, node: str, ref_name: str, old_oid: str | None, content: str) -> str:
    request = {
        "ref": ref_name, "old_oid": old_oid, "message": content, "author": {"name": "A", "email": "a@example.com"},
        "changes": [{"path": "file", "content": content}],
    }
    status, body = call_until_answered(cluster, node, "POST", f"repos/{REPOSITORY}/commits", request)
    assert status == 201, f"commit through {node}: status={status}, body={body}"
    return str(body["oid"])


def start_old_release(cluster: Cluster, *options: str) -> None:
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = OLD_BINARY
    cluster.start_cluster(OPTIONS + options)


def update_refs(cluster: Cluster, node: str, *updates: tuple[str, str | None, str | None]) -> None:
    body = {"updates": [{"name": name, "old_oid": old, "new_oid": new} for name, old, new in updates]}
    status, response = call_until_answered(cluster, node, "POST", f"repos/{REPOSITORY}/ref-transactions", body)
    assert status == 200, f"transaction through {node}: status={status}, body={response}"


def write_through_two_majorities(cluster: Cluster, write_first: Any, write_second: Any) -> None:
    """Calls `write_first` with east-1, east-2 and west-1 running, restores an earlier image of east-1, and calls
    `write_second` with east-1, west-2 and far-1 running."""
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 10), "the replicas have not converged"
    time.sleep(1)
    node_directory, image_directory = cluster.get_node_directory("east-1"), cluster.root_directory / "image"
    cluster.kill_nodes(["west-2", "far-1", "east-1"])
    shutil.copytree(node_directory, image_directory)
    cluster.start_nodes(["east-1"])
    time.sleep(3)
    write_first()
    time.sleep(1)
    cluster.kill_nodes(["east-1", "east-2", "west-1"])
    shutil.rmtree(node_directory)
    shutil.copytree(image_directory, node_directory)
    cluster.start_nodes(["east-1", "west-2", "far-1"])
    time.sleep(3)
    write_second()
    time.sleep(1)


def test_resolution(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    topic, later_name = "refs/heads/topic", f"refs/heads/{'other' if IS_CONTROL else 'topic'}/next"
    base_oid, topic_oid = (create_commit(cluster, "east-1", name, None, name) for name in (MAIN, topic))

    def write_discarded_side() -> None:
        update_refs(cluster, "east-1", (MAIN, base_oid, topic_oid), (topic, topic_oid, None))
        update_refs(cluster, "east-1", (later_name, None, base_oid))

    write_through_two_majorities(cluster, write_discarded_side, lambda: create_commit(cluster, "west-2", MAIN, base_oid, "kept"))
    cluster.stop_cluster()
    cluster.binary = os.path.abspath(sys.argv[1])
    cluster.start_cluster(())
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the upgrade"

    def list_divergences() -> Any:
        return call_until_answered(cluster, "east-1", "GET", "cluster/divergences")[1]["divergences"]

    assert wait_until(lambda: any(len(item["replicas"]) == 5 for item in list_divergences()), 30), "no divergence"
    options = ["--keep", "west-2", "--related-refs", "revert"]
    result = run_admin(cluster, "east-1", "cluster", "divergence", "resolve", list_divergences()[0]["id"], *options)
    assert result.returncode == 0, result.stderr
    entries = call_until_answered(cluster, "east-1", "GET", f"repos/{REPOSITORY}/refs")[1]["refs"]
    refs = {entry["name"]: entry["oid"] for entry in entries}
    is_report_correct = (f"\nreverted {topic}," in result.stdout) == (refs.get(topic) == topic_oid)
    return is_report_correct and (later_name in refs or later_name in result.stdout), f"refs={list(refs)}, output={result.stdout!r}"


run_test(test_resolution, *OPTIONS)
