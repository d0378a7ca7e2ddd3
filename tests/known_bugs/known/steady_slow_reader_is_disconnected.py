"""A client that steadily reads a pack at 16 KiB/s is disconnected after `slow_client_timeout`.

Trigger: with default settings, a fetch of 32 MiB reads 4 KiB every 250 ms for 80 s, and then the rest at full speed.
Expected: the response is complete.
Actual: it ends after the bytes that were in the socket buffers.
With --control the client reads 256 KiB/s.
"""

import http.client
import os
import time

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, push_root_commit
from support import Cluster, Verdict, encode_packet, run_test

FILE_SIZE = 32 << 20


def test_slow_reader(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = push_root_commit(cluster, {"file": os.urandom(FILE_SIZE)})
    connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=30)
    request = encode_packet(f"want {oid} side-band-64k ofs-delta\n") + b"0000" + encode_packet("done\n")
    connection.request("POST", f"/{REPOSITORY}.git/git-upload-pack", request, {"Authorization": f"Bearer {cluster.admin_token}"})
    response, received_size, deadline = connection.getresponse(), 0, time.monotonic() + 80
    assert response.status == 200, f"fetch: status={response.status}"
    try:
        while chunk := response.read(65536 if IS_CONTROL else 4096):
            received_size += len(chunk)
            if time.monotonic() < deadline:
                time.sleep(0.25)
    except (OSError, http.client.HTTPException) as error:
        return False, f"the response ended after {received_size} of more than {FILE_SIZE} bytes: {type(error).__name__}"
    return received_size > FILE_SIZE, f"received {received_size} of more than {FILE_SIZE} bytes"


run_test(test_slow_reader, *THREAD_OPTIONS)
