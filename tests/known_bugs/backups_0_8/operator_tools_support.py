"""Shared code of the reproductions for the operator's tools. This module is not a test."""

from __future__ import annotations

import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from support import Cluster, wait_until

IS_CONTROL = "--control" in sys.argv
CLUSTER_OPTIONS = ("--far-rtt", "2ms", "--set", "worker_threads=2")
ENVIRONMENT = {
    **{name: value for name, value in os.environ.items() if not name.startswith("REFQUORUM_")},
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_CONFIG_NOSYSTEM": "1",
    "GIT_TERMINAL_PROMPT": "0",
    "GIT_AUTHOR_NAME": "A",
    "GIT_AUTHOR_EMAIL": "a@example.com",
    "GIT_COMMITTER_NAME": "A",
    "GIT_COMMITTER_EMAIL": "a@example.com",
    "no_proxy": "*",
}
SFTP_SERVER = "/usr/lib/openssh/sftp-server"
Result = subprocess.CompletedProcess


def get_released_binary() -> str:
    path = os.environ.get("REFQUORUM_TEST_RELEASED_BINARY")
    assert path, "set REFQUORUM_TEST_RELEASED_BINARY to the binary of release 0.6.0"
    return os.path.abspath(path)


def run_program(*arguments: Any, input_text: str = "", environment: dict[str, str] | None = None) -> Result:
    return subprocess.run(
        [str(argument) for argument in arguments],
        input=input_text,
        capture_output=True,
        text=True,
        errors="replace",
        env={**ENVIRONMENT, **(environment or {})},
        timeout=150,
    )


def describe_result(result: Result) -> str:
    return f"exit_code={result.returncode}, output={' '.join((result.stdout + result.stderr).split())[:400]!r}"


def check_program(*arguments: Any, input_text: str = "") -> str:
    result = run_program(*arguments, input_text=input_text)
    assert result.returncode == 0, f"{arguments[1:5]}: {describe_result(result)}"
    return result.stdout.strip()


def build_admin_command(cluster: Cluster, *arguments: Any, node: str | None = None, binary: str = "") -> list[str]:
    token_file = cluster.root_directory / "admin.token"
    if not token_file.exists() or token_file.read_text() != cluster.admin_token:
        token_file.write_text(cluster.admin_token)
    urls = ",".join(f"http://{address}" for name, address in cluster.addresses.items() if node in (None, name))
    return [str(item) for item in (binary or cluster.binary, *arguments, "--url", urls, "--token-file", token_file)]


def run_admin(cluster: Cluster, *arguments: Any, node: str | None = None, binary: str = "") -> Result:
    """Runs a `cluster`, `repo` or `token` command against `node`, or against all nodes."""
    return run_program(*build_admin_command(cluster, *arguments, node=node, binary=binary))


def check_admin(cluster: Cluster, *arguments: Any, node: str | None = None, binary: str = "") -> str:
    result = run_admin(cluster, *arguments, node=node, binary=binary)
    assert result.returncode == 0, f"{arguments[:2]}: {describe_result(result)}"
    return result.stdout.strip()


def format_current_time() -> str:
    return datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


@contextmanager
def mount_network_disk(server_directory: Path, mount_point: Path, *server_options: str) -> Iterator[None]:
    """Mounts a tmpfs on `server_directory`, and serves it on `mount_point` through sshfs, without a network."""
    server_directory.mkdir()
    mount_point.mkdir()
    check_program("mount", "-t", "tmpfs", "-o", "size=4M", "tmpfs", server_directory)
    processes = []
    try:
        commands = [[SFTP_SERVER, *server_options], ["sshfs", "-f", "-o", "passive", f":{server_directory}", str(mount_point)]]
        for command, connection in zip(commands, socket.socketpair()):
            with connection:
                processes.append(subprocess.Popen(command, stdin=connection, stdout=connection))
        assert wait_until(mount_point.is_mount, 10), "sshfs has not mounted the directory after 10 s"
        try:
            yield
        finally:
            check_program("umount", mount_point)
    finally:
        for process in processes:
            process.kill()
            process.wait()
        check_program("umount", server_directory)


def fill_disk(path: Path, free_block_count: int) -> None:
    """Writes a file that leaves `free_block_count` blocks of its file system."""
    path.write_bytes(bytes(shutil.disk_usage(path.parent).free - free_block_count * os.statvfs(path.parent).f_bsize))
