"""Shared code of the reproductions of the review of the object fixes. This module is not a test."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from support import NODES, Cluster, PackEncoder, encode_push, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
CLUSTER_OPTIONS = ("--set", "worker_threads=2", "--set", "group_count=4")
REPOSITORY = "acme/app"
MAIN = "refs/heads/main"
ENVIRONMENT = {
    **{name: value for name, value in os.environ.items() if not name.startswith("REFQUORUM_")},
    **{f"GIT_{role}_NAME": "Agent" for role in ("AUTHOR", "COMMITTER")},
    **{f"GIT_{role}_EMAIL": "agent@example.com" for role in ("AUTHOR", "COMMITTER")},
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_CONFIG_NOSYSTEM": "1",
    "GIT_TERMINAL_PROMPT": "0",
    "LC_ALL": "C",
    "no_proxy": "*",
}
Result = subprocess.CompletedProcess[str]
Update = tuple[str, str | None, str | None]


def run_program(*arguments: object, input_bytes: bytes = b"", **variables: str) -> Result:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, input=input_bytes, capture_output=True, env=ENVIRONMENT | variables, timeout=120)
    stdout, stderr = (output.decode(errors="replace").strip() for output in (result.stdout, result.stderr))
    return subprocess.CompletedProcess(command, result.returncode, stdout, stderr)


def describe_result(result: Result) -> str:
    return f"exit_code={result.returncode}, output={' '.join((result.stdout + ' ' + result.stderr).split())[:300]!r}"


def run_git(directory: Path, *arguments: object, input_bytes: bytes = b"", **variables: str) -> str:
    result = run_program("git", "-C", directory, *arguments, input_bytes=input_bytes, **variables)
    assert result.returncode == 0, f"git {arguments[0]}: {describe_result(result)}"
    return result.stdout


def run_command(cluster: Cluster, *arguments: object) -> Result:
    return run_program(cluster.binary, *arguments, "--dir", cluster.directory)


def create_work_tree(directory: Path) -> Path:
    directory.mkdir()
    run_git(directory, "init", "--quiet", "--initial-branch=main")
    run_git(directory, "config", "gc.auto", "0")
    return directory


def commit_files(directory: Path, message: str, contents_by_path: dict[str, bytes], **variables: str) -> str:
    for path, content in contents_by_path.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_bytes(content)
    run_git(directory, "add", "--all")
    run_git(directory, "commit", "--quiet", "--message", message, **variables)
    return run_git(directory, "rev-parse", "HEAD")


def build_url(cluster: Cluster, node: str = "east-1", token: str = "", repository: str = REPOSITORY) -> str:
    return f"http://git:{token or cluster.admin_token}@{cluster.addresses[node]}/{repository}.git"


def call_until_answered(cluster: Cluster, node: str, method: str, path: str, body: Any = None, token: str = "") -> Any:
    """Repeats a refused request for up to 30 s, and returns its status and body."""
    deadline = time.monotonic() + 30
    while True:
        status, response = cluster.call_api(node, method, path, body, token)
        if status not in (0, 503) or time.monotonic() > deadline:
            return status, response
        time.sleep(0.2)


def call_expecting(cluster: Cluster, expected_status: int, node: str, method: str, path: str, body: Any = None) -> Any:
    status, response = call_until_answered(cluster, node, method, path, body)
    assert status == expected_status, f"{method} {path} through {node}: status={status}, body={response}"
    return response


def build_transaction(updates: list[Update]) -> Any:
    return {"updates": [{"name": name, "old_oid": old_oid, "new_oid": new_oid} for name, old_oid, new_oid in updates]}


def update_refs(cluster: Cluster, updates: list[Update], node: str = "east-1") -> None:
    call_expecting(cluster, 200, node, "POST", f"repos/{REPOSITORY}/ref-transactions", build_transaction(updates))


def push_pack(cluster: Cluster, node: str, update: Update, encoder: PackEncoder) -> str:
    """Repeats a refused push for up to 20 s, and returns the last report."""
    request = encode_push(*update, encoder.finish_pack())
    for _ in range(40):
        report = cluster.push_pack(node, REPOSITORY, cluster.admin_token, request)
        if "overloaded" not in report and "no quorum" not in report:
            break
        time.sleep(0.5)
    return report


def wait_until_converged(cluster: Cluster) -> None:
    assert cluster.wait_until_ready(list(cluster.addresses), 60), "the nodes are not ready after 60 s"
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), f"{REPOSITORY} has not converged after 60 s"


def find_pattern(cluster: Cluster, node: str, pattern: bytes, path_glob: str = "data/*") -> list[tuple[Path, int]]:
    """Returns each file of the data directory that matches `path_glob` and contains `pattern`, with its offset."""
    matches = []
    for path in (cluster.get_node_directory(node) / "data").glob(path_glob):
        try:
            if path.is_file() and (offset := path.read_bytes().find(pattern)) >= 0:
                matches.append((path, offset))
        except FileNotFoundError:
            continue
    return matches


def damage_data_files(cluster: Cluster, node: str, pattern: bytes) -> None:
    """Inverts the first byte of `pattern` in each data file of `node`."""
    assert wait_until(lambda: find_pattern(cluster, node, pattern), 20), f"no data file of {node} has the pattern"
    for path, offset in find_pattern(cluster, node, pattern):
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([pattern[0] ^ 0xFF]), offset)


def replace_disks(cluster: Cluster, nodes: list[str]) -> None:
    cluster.kill_nodes(nodes)
    for node in nodes:
        cluster.erase_disk(node)
    cluster.start_nodes(nodes)


def start_released_cluster(cluster: Cluster, *options: str, variable: str = "REFQUORUM_TEST_RELEASED_BINARY") -> None:
    """Replaces the cluster by a new one of the release whose binary the environment `variable` names."""
    assert variable in os.environ, f"set {variable} to the binary of the earlier release"
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory)
    cluster.binary = os.path.abspath(os.environ[variable])
    cluster.start_cluster(options)


def replace_binaries(cluster: Cluster) -> None:
    """Restarts all nodes with the binary under test. The cluster version stays."""
    cluster.stop_cluster()
    cluster.binary = os.path.abspath(sys.argv[1])
    cluster.start_cluster(())
    assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready 60 s after the replacement of the binaries"


def compile_library(cluster: Cluster, source: str) -> str:
    path = cluster.root_directory / "preload.so"
    result = run_program("cc", "-O1", "-shared", "-fPIC", "-x", "c", "-", "-o", path, "-ldl", input_bytes=source.encode())
    assert result.returncode == 0, f"cc: {describe_result(result)}"
    return str(path)


class NodeProcess:
    """Restarts a node of the cluster as a child process with additional environment variables."""

    def __init__(self, cluster: Cluster, name: str, **variables: str) -> None:
        self.cluster, self.name, self.variables = cluster, name, variables
        if name in cluster.get_pids():
            cluster.kill_nodes([name])
        self.start_process()

    def start_process(self) -> None:
        directory = self.cluster.get_node_directory(self.name)
        command = [self.cluster.binary, "node", "--config", str(directory / "node.toml")]
        with (directory / "node.log").open("ab") as log_file:
            self.process = subprocess.Popen(command, env=ENVIRONMENT | self.variables, stdout=log_file, stderr=log_file)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def pause_process(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)
