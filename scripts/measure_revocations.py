#!/usr/bin/env python3
"""Measure the TCP bytes that the nodes of a dev cluster send per revocation.

The cluster keeps the revoked ids permanently. Needs `ss` from iproute2.
"""

import argparse
import json
import re
import secrets
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

BATCH_LENGTH = 1000
IDLE_SECONDS = 10
REVOCATION_COUNT = 200


def build_entry() -> dict[str, object]:
    return {"id": secrets.token_hex(16), "expires_at": int(time.time()) + 86400}


def post_revocation(url: str, token: str, body: dict[str, object]) -> float:
    """Return the duration of the request in seconds."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    data = json.dumps(body).encode()
    request = urllib.request.Request(f"{url}/api/v1/tokens/revoke", data, headers)
    start = time.monotonic()
    urllib.request.urlopen(request).close()
    return time.monotonic() - start


def read_sent_bytes(pids: set[int]) -> dict[str, int]:
    """Return the bytes that each open connection of `pids` has sent."""
    output = subprocess.check_output(["ss", "-tinpOH"], text=True)
    pattern = r"(\S+ +\S+) +users:.*?pid=(\d+).*bytes_sent:(\d+)"
    rows = re.findall(pattern, output)
    return {
        " ".join(key.split()): int(size) for key, pid, size in rows if int(pid) in pids
    }


def sum_increase(old: dict[str, int], new: dict[str, int]) -> int:
    return sum(size - old.get(key, 0) for key, size in new.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --dir of `dev up`")
    parser.add_argument("token_count", type=int, help="ids to revoke beforehand")
    arguments = parser.parse_args()
    cluster = json.loads((arguments.directory / "cluster.json").read_text())
    urls = [node["url"] for node in cluster["nodes"]]
    pids = {node["pid"] for node in cluster["nodes"]}
    token = cluster["admin_token"]
    for first_index in range(0, arguments.token_count, BATCH_LENGTH):
        length = min(BATCH_LENGTH, arguments.token_count - first_index)
        post_revocation(
            urls[0], token, {"revocations": [build_entry() for _ in range(length)]}
        )
    for url in urls:
        post_revocation(url, token, build_entry())
    time.sleep(IDLE_SECONDS)

    idle_start, idle_counts = time.monotonic(), read_sent_bytes(pids)
    time.sleep(IDLE_SECONDS)
    start, start_counts = time.monotonic(), read_sent_bytes(pids)
    durations = [
        post_revocation(urls[index % len(urls)], token, build_entry())
        for index in range(REVOCATION_COUNT)
    ]
    end, end_counts = time.monotonic(), read_sent_bytes(pids)
    idle_rate = sum_increase(idle_counts, start_counts) / (start - idle_start)
    excess = sum_increase(start_counts, end_counts) - idle_rate * (end - start)
    print(
        f"{len(urls)} nodes: {excess / REVOCATION_COUNT:.0f} bytes per revocation, "
        f"median {statistics.median(durations) * 1000:.0f} ms; idle {idle_rate:.0f} bytes/s"
    )


if __name__ == "__main__":
    main()
