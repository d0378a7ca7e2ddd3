"""A node that is restored from a backup after it has lost its seat keeps the bytes of an erased object.

Trigger: east-1 is backed up, and drained. A secret is erased. east-1 is then restored from the backup.
Expected: 30 s after it has removed the group, no file of east-1 has the secret.
Actual: its log or a data file still has the bytes, until the erasure is repeated.
With --control the erasure is repeated after the restoration.
"""

import os
import shutil
import subprocess

from known_support import IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, build_root_pack, create_commit
from support import Cluster, Verdict, encode_push, run_test, wait_until

NODE = "east-1"


def test_restoration(cluster: Cluster) -> Verdict:
    data_directory, backup_directory = cluster.get_node_directory(NODE) / "data", cluster.root_directory / "backup"

    def has_secret() -> bool:
        try:
            return any(secret in path.read_bytes() for path in data_directory.rglob("*") if path.is_file())
        except FileNotFoundError:
            return True

    def has_no_group() -> bool:
        status = cluster.call_api("west-1", "GET", "cluster")[1]
        node = next(node for node in status["nodes"] if node["name"] == NODE)
        is_current = node.get("map_version") == status["map_version"] and node.get("is_ready")
        return bool(status["is_settled"] and is_current and node["seat_count"] == 0 and node["retained_group_count"] == 0)

    def erase_garbage() -> None:
        status, body = cluster.call_api("west-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0, "erase": True})
        assert status == 200, f"erasure: status={status}, body={body}"

    cluster.create_repository(REPOSITORY)
    secret = os.urandom(200)
    oid, pack = build_root_pack({"secret": secret})
    assert "ok refs" in cluster.push_pack(NODE, REPOSITORY, "", encode_push(MAIN, None, oid, pack))
    cluster.kill_nodes([NODE])
    shutil.copytree(data_directory, backup_directory)
    cluster.start_nodes([NODE])
    assert has_secret(), "the backup lacks the secret"
    subprocess.run([cluster.binary, "dev", "add-node", "east", "--dir", cluster.directory], check=True, capture_output=True)
    assert wait_until(lambda: cluster.call_api("west-1", "POST", f"cluster/nodes/{NODE}/drain")[0] == 200, 30), "no drain"
    assert wait_until(has_no_group, 60), "the drain has not ended after 60 s"
    new_oid = create_commit(cluster, "west-1", "refs/heads/other", None, "other")
    body = {"updates": [{"name": MAIN, "old_oid": oid, "new_oid": new_oid}]}
    assert cluster.call_api("west-1", "POST", f"repos/{REPOSITORY}/ref-transactions", body)[0] == 200
    erase_garbage()
    assert not has_secret(), "the erasure has left the secret"

    cluster.kill_nodes([NODE])
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    cluster.run_dev("start", NODE, "--reboot")
    assert wait_until(has_no_group, 60), "the restored node has not removed the group after 60 s"
    if IS_CONTROL:
        erase_garbage()
    is_erased = wait_until(lambda: not has_secret(), 30)
    return is_erased, f"{NODE} has {'no' if is_erased else 'the'} secret in its files"


run_test(test_restoration, *THREAD_OPTIONS, "--set", "group_count=1")
