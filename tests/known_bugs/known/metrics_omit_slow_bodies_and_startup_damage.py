"""No metric shows the time of a response body, or index damage that is found at a start.

Trigger 1: a client reads a fetch response of 32 MiB in 6 s. Trigger 2: a node starts with a damaged index.
Expected: a duration metric of `upload_pack` rises by most of the 6 s. A metric of corruption or damage is above 0.
Actual: the duration rises by milliseconds. `refquorum_corruptions_total` is 0 although the node has discarded its data.
With --control the request body takes the 6 s instead, and a running node finds a damaged object instead.
"""

import http.client
import os
import re
import time

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, invert_byte, push_root_commit
from support import NODES, Cluster, Verdict, encode_packet, run_test, wait_until


def read_maximum(cluster: Cluster, name_pattern: str) -> float:
    text = cluster.send_request("east-1", "GET", "/metrics")[1].decode()
    return max(map(float, re.findall(rf"^refquorum_{name_pattern} (\S+)$", text, re.MULTILINE)), default=0)


def test_metrics(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = push_root_commit(cluster, {"file": os.urandom(32 << 20)})
    connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=30)
    request = encode_packet(f"want {oid} side-band-64k ofs-delta\n") + b"0000" + encode_packet("done\n")
    headers = {"Authorization": f"Bearer {cluster.admin_token}", "Content-Length": str(len(request))}
    start_time = time.monotonic()
    connection.request("POST", f"/{REPOSITORY}.git/git-upload-pack", request[:-1], headers)
    time.sleep(6 if IS_CONTROL else 0)
    connection.send(request[-1:])
    response = connection.getresponse()
    while response.read(1 << 20):
        time.sleep(0 if IS_CONTROL else 6 / 32)
    client_seconds = time.monotonic() - start_time
    time.sleep(0.5)
    metric_seconds = read_maximum(cluster, r'\w+_seconds_sum\{.*"upload_pack".*\}')

    data_directory = cluster.get_node_directory("east-1") / "data"
    if IS_CONTROL:
        for path in (data_directory / "data").iterdir():
            if path.stat().st_size > 16 << 20:
                invert_byte(path, 8 << 20)
        cluster.send_request("east-1", "GET", f"/api/v1/repos/{REPOSITORY}/files/file")
    else:
        cluster.kill_nodes(["east-1"])
        for path in (data_directory / "index").rglob("*"):
            if path.is_file() and path.stat().st_size:
                path.write_bytes(os.urandom(path.stat().st_size))
        cluster.start_nodes(["east-1"])
        assert wait_until(lambda: "damaged" in cluster.read_log("east-1"), 20), "the node has logged no damage"
    assert cluster.wait_until_ready(NODES, 60), "east-1 is not ready after 60 s"
    has_damage_metric = wait_until(lambda: read_maximum(cluster, r"\w*(?:corrupt|damage)\S*") > 0, 10)
    return metric_seconds > client_seconds / 2 and has_damage_metric, (
        f"fetch took {client_seconds:.1f} s, metric={metric_seconds:.3f} s; a metric shows the damage={has_damage_metric}"
    )


run_test(test_metrics, *THREAD_OPTIONS)
