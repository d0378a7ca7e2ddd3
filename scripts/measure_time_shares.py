#!/usr/bin/env python3
"""Run `refquorum bench` against a dev cluster, and report how the nodes' threads spent its measured phase.

Usage: measure_time_shares.py BINARY CLUSTER_DIRECTORY [OPTION_OF_BENCH ...]

CPU time and the wait for a core are the kernel's counters. The wait for the disk is the share of samples
in which a thread was in uninterruptible sleep. The remaining time of a thread is a wait for a message or a timer.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.02
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
OPERATIONS = ("whole_push", "push_post", "ref_lookup", "shallow_clone", "blobless_clone")


def read_threads(pid: int, includes_counters: bool) -> dict[int, tuple[str, str, Counter[str]]]:
    """Return each thread's name, state, and microseconds by activity."""
    threads = {}
    for directory in Path(f"/proc/{pid}/task").iterdir():
        try:
            head, tail = (directory / "stat").read_text().rsplit(")", 1)
            queued = int((directory / "schedstat").read_text().split()[1]) // 1000 if includes_counters else 0
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
        fields = tail.split()
        user, kernel = (int(ticks) * 1_000_000 // TICKS_PER_SECOND for ticks in fields[11:13])
        name = head.split("(", 1)[1].rstrip("-0123456789")
        threads[int(directory.name)] = (name, fields[0], Counter(user=user, kernel=kernel, queued=queued))
    return threads


def read_machine_counters() -> Counter[str]:
    ticks = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    loopback = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    return Counter(
        idle_cores=(ticks[3] + ticks[4]) // TICKS_PER_SECOND,
        steal_cores=ticks[7] // TICKS_PER_SECOND,
        loopback_mb_per_second=int(loopback.split(":")[1].split()[0]) // 1_000_000,
    )


def sample_nodes(pids: dict[str, int], phase_end: threading.Event) -> None:
    start, machine_start = time.monotonic(), read_machine_counters()
    first_threads = {node: read_threads(pid, True) for node, pid in pids.items()}
    disk_samples: Counter[tuple[str, str]] = Counter()
    sample_count = 0
    while not phase_end.wait(SAMPLE_INTERVAL_SECONDS):
        sample_count += 1
        for node, pid in pids.items():
            disk_samples.update((node, name) for name, state, _ in read_threads(pid, False).values() if state == "D")
    seconds = time.monotonic() - start
    machine = read_machine_counters() - machine_start
    print(" ".join(f"{name}={value / seconds:.1f}" for name, value in machine.items()))

    rows: dict[str, Counter[str]] = defaultdict(Counter)
    for node, pid in pids.items():
        for thread_id, (name, _, counters) in read_threads(pid, True).items():
            if thread_id in first_threads[node]:
                counters -= first_threads[node][thread_id][2]
            for key in (node, name):
                rows[key].update(counters + Counter(threads=1))
    for keys, count in disk_samples.items():
        for key in keys:
            rows[key]["disk"] += int(count / sample_count * seconds * 1_000_000)
    print("node or thread: thread count; seconds per second of user, kernel, queued, disk")
    for key, row in rows.items():
        shares = [row[activity] / seconds / 1_000_000 for activity in ("user", "kernel", "queued", "disk")]
        if sum(shares) >= 0.05:
            print(key, row["threads"], *(f"{share:.2f}" for share in shares))


def main() -> int:
    binary, directory, *options = sys.argv[1:]
    nodes = json.loads((Path(directory) / "cluster.json").read_text())["nodes"]
    phase_end = threading.Event()
    sampler = threading.Thread(target=sample_nodes, args=({node["name"]: node["pid"] for node in nodes}, phase_end))
    with tempfile.NamedTemporaryFile() as report_file:
        command = [binary, "bench", "--dir", directory, "--output", report_file.name, *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr
            for line in bench.stderr:
                if line.endswith("] healthy\n"):
                    sampler.start()
                elif sampler.is_alive() and line.startswith("["):
                    phase_end.set()
                elif not line.startswith("["):
                    sys.stderr.write(line)
        phase_end.set()
        sampler.join()
        report = json.loads(Path(report_file.name).read_text())
    print("operation site: requests, misses; p50 p90 p99 max in ms")
    for row in report["phases"][0]["rows"]:
        if row["operation"] in OPERATIONS and row["site"] != "all":
            miss_count = row["refused_count"] + row["failed_count"] + row["wrong_count"]
            latencies = (row[f"{rank}_ms"] for rank in ("p50", "p90", "p99", "max"))
            values = ("miss" if latency is None else f"{latency:.1f}" for latency in latencies)
            print(row["operation"], row["site"], row["request_count"], miss_count, *values)
    print(f"generator_cores={report['phases'][0]['generator_cpu_cores']} wrong_answers={report['wrong_answer_count']}")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
