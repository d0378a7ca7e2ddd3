"""A slow download of a reachable blob must survive a compaction and a packing.

Trigger: a client reads a file of 24 MiB slowly. A collection moves its entry to another data file. The default branch then
reaches it, and the packing stores it as a delta against its previous version.
Expected: the client gets the whole file.
Actual: the response ends early, because neither the old location nor an equal entry exists. A retry succeeds.
With --control, no collection runs, so the packing keeps the old file open for the reader.
"""

import http.client
import os
import socket

from disk_leads_support import IS_CONTROL, push_commit
from support import Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_tree_entry, run_test, wait_until

REPOSITORY, NODE = "acme/app", "east-1"
BLOB_SIZE = 24 << 20


def test_download(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    encoder, blob, parent_oids = PackEncoder(), os.urandom(BLOB_SIZE), []
    # No ref reaches this blob, so its collection makes the data file a candidate for compaction.
    encoder.add_object("blob", os.urandom(BLOB_SIZE))
    for _ in range(2):
        blob += b"line\n"
        tree = encode_tree_entry("100644", "file", compute_oid("blob", blob))
        commit = encode_commit(compute_oid("tree", tree), parent_oids, "Change the file")
        for kind, data in [("blob", blob), ("tree", tree), ("commit", commit)]:
            encoder.add_object(kind, data)
        parent_oids = [compute_oid("commit", commit)]
    report = push_commit(cluster, NODE, REPOSITORY, "refs/heads/topic", None, parent_oids[0], encoder.finish_pack())
    assert "ok refs/heads/topic" in report, f"report={report!r}"

    connection = http.client.HTTPConnection(cluster.addresses[NODE], timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    path = f"/api/v1/repos/{REPOSITORY}/files/file?revision={parent_oids[0]}"
    connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.admin_token}"})
    response = connection.getresponse()
    assert response.status == 200, f"status={response.status}"
    content = bytearray(response.read(1))
    if not IS_CONTROL:
        status, result = cluster.call_api(NODE, "POST", f"repos/{REPOSITORY}/gc", {})
        assert status == 200, f"gc: status={status}, result={result}"
    report = push_commit(cluster, NODE, REPOSITORY, "refs/heads/main", None, parent_oids[0], PackEncoder().finish_pack())
    assert "ok refs/heads/main" in report, f"report={report!r}"

    def is_packed() -> bool:
        stored_bytes = cluster.call_api(NODE, "GET", f"repos/{REPOSITORY}")[1]["stored_bytes"]
        return stored_bytes < (2.5 if IS_CONTROL else 1.5) * BLOB_SIZE

    assert wait_until(is_packed, 50), "the blob is no delta after 50 s"
    while chunk := response.read(1 << 20):
        content += chunk
    return content == blob, f"received_size={len(content)}, expected_size={len(blob)}"


run_test(test_download, "--set", "worker_threads=2")
