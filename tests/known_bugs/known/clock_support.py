"""Runs nodes with a wrong time of day. This module is not a test."""

import os
import struct
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from known_support import check_program
from support import Cluster

PRELOAD_SOURCE = Path(__file__).resolve().parents[2] / "integration/harness/preload.c"
OFFSET_SECONDS = 3 * 3600
OffsetSetter = Callable[[int], object]


@contextmanager
def restart_with_clock_offset(cluster: Cluster, nodes: list[str], offset_seconds: int) -> Iterator[OffsetSetter]:
    """Yields a function that changes `offset_seconds` for all of `nodes`."""
    library_path, fault_path = cluster.root_directory / "preload.so", cluster.root_directory / "faults"
    check_program("cc", "-shared", "-fPIC", PRELOAD_SOURCE, "-o", library_path)
    fault_path.write_bytes(struct.pack("4q", offset_seconds, 0, 0, 0))
    environment = {**os.environ, "LD_PRELOAD": str(library_path), "FAULT_FILE": str(fault_path)}
    processes = []
    try:
        for node in nodes:
            cluster.kill_nodes([node])
            command = [cluster.binary, "node", "--config", cluster.get_node_directory(node) / "node.toml"]
            processes.append(subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        with fault_path.open("r+b") as fault_file:
            yield lambda seconds: os.pwrite(fault_file.fileno(), struct.pack("q", seconds), 0)
    finally:
        for process in processes:
            process.kill()
            process.wait()
