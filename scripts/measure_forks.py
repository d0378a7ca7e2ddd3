#!/usr/bin/env python3
"""Measure the latency, the rate and the disk space of forks on a dev cluster with plain HTTP.

The load is open loop: a latency starts at the scheduled time, and a refusal counts as a failure.
Without --source, the script first pushes a template. The cluster keeps all repositories.
"""

import argparse
import http.client
import json
import os
import secrets
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FILE_SIZE = 16_000
THREAD_COUNT = 256
CLONE_COUNT = 3


class Cluster:
    def __init__(self, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        self.token: str = description["admin_token"]
        nodes = description["nodes"]
        self.addresses: list[str] = [node["url"].removeprefix("http://") for node in nodes]
        self.data_directories = [Path(node["data_directory"]) for node in nodes]
        self.pids: list[int] = [node["pid"] for node in nodes]
        self.connections = threading.local()

    def get_url(self, name: str) -> str:
        return f"http://git:{self.token}@{self.addresses[0]}/{name}.git"

    def create_repository(self, index: int, name: str, body: dict[str, object]) -> int:
        """Send the request to the node `index`, modulo the node count, and return the status."""
        address = self.addresses[index % len(self.addresses)]
        connection = vars(self.connections).setdefault(address, http.client.HTTPConnection(address))
        headers = {"Authorization": f"Bearer {self.token}"}
        connection.request("PUT", f"/api/v1/repos/{name}", json.dumps(body).encode(), headers)
        response = connection.getresponse()
        response.read()
        return int(response.status)

    def measure_data_bytes(self) -> int:
        """Return the allocated bytes of `data` and `index` on all nodes. Links count once."""
        paths = [directory / name for directory in self.data_directories for name in ("data", "index")]
        result = subprocess.run(["du", "-scB1", *paths], capture_output=True, check=False)
        return int(result.stdout.split()[-2])

    def measure_cpu_seconds(self) -> float:
        fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in self.pids]
        return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def run_git(directory: str, *arguments: str) -> str:
    identity = ["-c", "user.name=Tester", "-c", "user.email=tester@example.com"]
    return subprocess.check_output(["git", "-C", directory, *identity, *arguments], text=True)


def push_template(cluster: Cluster, name: str, size: int) -> None:
    cluster.create_repository(0, name, {})
    with tempfile.TemporaryDirectory() as directory:
        run_git(directory, "init", "-q", "-b", "main")
        for index in range(size // FILE_SIZE):
            Path(directory, f"file-{index}").write_bytes(os.urandom(FILE_SIZE))
        run_git(directory, "add", ".")
        run_git(directory, "commit", "-q", "-m", "Add the template")
        run_git(directory, "push", "-q", cluster.get_url(name), "main")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=Path(".refquorum"))
    parser.add_argument("--source", help="OWNER/NAME of an existing repository")
    parser.add_argument("--template-size", type=int, default=16_000_000)
    parser.add_argument("--rate", type=float, default=500, help="forks per second")
    parser.add_argument("--count", type=int, default=5000)
    arguments = parser.parse_args()
    cluster, owner = Cluster(arguments.dir), f"forks-{secrets.token_hex(4)}"
    source = arguments.source or f"{owner}/template"
    if not arguments.source:
        push_template(cluster, source, arguments.template_size)

    def create_fork(index: int, scheduled_at: float) -> tuple[int, float]:
        status = cluster.create_repository(index, f"{owner}/{index}", {"source": {"repository": source}})
        return status, time.monotonic() - scheduled_at

    first_status, first_seconds = create_fork(arguments.count, time.monotonic())
    time.sleep(3)
    data_bytes, cpu_seconds = cluster.measure_data_bytes(), cluster.measure_cpu_seconds()
    started_at, futures = time.monotonic(), []
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for index in range(arguments.count):
            scheduled_at = started_at + index / arguments.rate
            time.sleep(max(0, scheduled_at - time.monotonic()))
            futures.append(executor.submit(create_fork, index, scheduled_at))
    seconds, results = time.monotonic() - started_at, [future.result() for future in futures]
    cpu_seconds = cluster.measure_cpu_seconds() - cpu_seconds
    latencies = sorted(latency if status == 201 else float("inf") for status, latency in results)
    created = [index for index, (status, _) in enumerate(results) if status == 201]
    print(
        f"first fork: status {first_status} in {first_seconds * 1000:.0f} ms;",
        f"{len(created) / seconds:.0f} forks/s, {len(results) - len(created)} failed,",
        f"p50 {latencies[len(latencies) // 2] * 1000:.0f} ms,",
        f"p99 {latencies[len(latencies) * 99 // 100] * 1000:.0f} ms,",
        f"{cpu_seconds / len(results) * 1000:.1f} ms of CPU time on all nodes,",
        f"{(cluster.measure_data_bytes() - data_bytes) / len(results) / 5:.0f} bytes per fork and replica",
    )
    for index in created[-CLONE_COUNT:]:
        with tempfile.TemporaryDirectory() as directory:
            run_git(directory, "clone", "-q", "--bare", cluster.get_url(f"{owner}/{index}"), ".")


if __name__ == "__main__":
    main()
