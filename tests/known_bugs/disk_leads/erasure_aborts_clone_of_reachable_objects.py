"""A collection with retention 0 must not abort a clone of reachable objects.

Trigger: a slow clone of a packed `main` is in progress. A fast-forward push adds a segment, which the node merges with
the first. `repo gc --retention 0s` then runs, and removes no object.
Expected: the clone gets a complete pack.
Actual: the erasure closes the replaced pack file, and the clone ends with an error.
Control: the same without `repo gc`.
"""

import contextlib
import hashlib
import http.client
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from disk_leads_support import IS_CONTROL, MIB, get_data_directory, push_blobs, run_command
from support import Cluster, Verdict, encode_packet, run_test, wait_until

REPOSITORY = "acme/app"


def list_large_files(cluster: Cluster, min_size_mib: int) -> set[str]:
    names = set()
    for path in (get_data_directory(cluster, "east-1") / "data").iterdir():
        with contextlib.suppress(FileNotFoundError):
            names.update([path.name] if path.stat().st_size >= min_size_mib * MIB else [])
    return names


def fetch_pack(cluster: Cluster, oid: str, is_unthrottled: threading.Event) -> tuple[bytes, str]:
    """Reads at most 320 KiB/s until `is_unthrottled` is set. Returns the pack and the error output."""
    request = encode_packet(f"want {oid} side-band-64k ofs-delta no-progress\n") + b"0000" + encode_packet("done\n")
    connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=60)
    connection.request(
        "POST", f"/{REPOSITORY}.git/git-upload-pack", request, {"Authorization": f"Bearer {cluster.admin_token}"}
    )
    response, pack, errors = connection.getresponse(), bytearray(), ""
    try:
        while length := int(response.read(4) or b"0", 16):
            payload = response.read(length - 4)
            pack += payload[1:] if payload[0] == 1 else b""
            errors += payload[1:].decode() if payload[0] == 3 else ""
            is_unthrottled.wait(0.2)
    except (OSError, http.client.HTTPException) as error:
        errors += repr(error)
    return bytes(pack), errors


def test_slow_clone(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = push_blobs(cluster, "east-1", REPOSITORY, "refs/heads/main", None, [os.urandom(MIB) for _ in range(40)])
    pushed_files = list_large_files(cluster, 40)
    assert wait_until(lambda: list_large_files(cluster, 40) - pushed_files, 60), "main is not packed after 60 s"
    time.sleep(2)
    is_unthrottled = threading.Event()
    with ThreadPoolExecutor() as executor:
        clone = executor.submit(fetch_pack, cluster, oid, is_unthrottled)
        try:
            time.sleep(1)
            push_blobs(cluster, "east-1", REPOSITORY, "refs/heads/main", oid, [os.urandom(MIB) for _ in range(42)])
            assert wait_until(lambda: list_large_files(cluster, 80), 60), "the segments are not merged after 60 s"
            time.sleep(2)
            assert not clone.done(), "the clone ended before the collection"
            if not IS_CONTROL:
                run_command(cluster, "east-1", "repo", "gc", REPOSITORY, "--retention", "0s")
        finally:
            is_unthrottled.set()
        pack, errors = clone.result()
    is_complete = hashlib.sha1(pack[:-20]).digest() == pack[-20:]
    return is_complete, f"received MiB={len(pack) / MIB:.1f} of 40, is_complete={is_complete}, errors={errors!r}"


run_test(test_slow_clone, "--set", "group_count=8", "--set", "worker_threads=2")
