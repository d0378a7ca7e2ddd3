"""B1071: an archive gets 422 `max_traversal_cost` if its patterns have a bracket before their distinguishing literal.

Trigger: 100,000 files whose paths have 131 bytes, and 20 patterns such as `**/[Ss]rc/main/java/**/generated07/*.java`.
Expected: the archive has all files, as on release 0.7.0. With --control, the patterns start with a literal directory.
"""

import io
import subprocess
import sys
import tarfile
import time

from support import Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv
REPOSITORY = "acme/app"
FILE_COUNT = 100_000
PATTERN_COUNT = 20


def build_path(index: int) -> str:
    package = f"src/main/java/com/example/platform/service{index // 500:02}/internal/handlers{index // 25 % 20:02}"
    return f"services/backend-service-{index // 500:02}/{package}/AccountRequestHandlerFactory{index:05}.java"


def test_archive(cluster: Cluster) -> Verdict:
    directory, prefix = str(cluster.root_directory / "client"), "tools" if IS_CONTROL else "**"
    attributes = "".join(f"{prefix}/[Ss]rc/main/java/**/generated{index:02}/*.java export-ignore\n" for index in range(PATTERN_COUNT))
    commands = ["commit refs/heads/main\ncommitter A <a@example.com> 1700000000 +0000\ndata 0\n"]
    commands.append(f"M 100644 inline .gitattributes\ndata <<END\n{attributes}END\n")
    commands.extend(f"M 100644 inline {build_path(index)}\ndata <<END\n{index}\nEND\n" for index in range(FILE_COUNT))
    cluster.run_git("init", "--quiet", "--bare", directory).check_returncode()
    subprocess.run(["git", "-C", directory, "fast-import", "--quiet"], input="".join(commands), text=True, check=True)
    cluster.create_repository(REPOSITORY)
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"
    cluster.run_git("-C", directory, "push", url, "main").check_returncode()
    start_time = time.monotonic()
    status, content = cluster.send_request("east-1", "GET", f"/api/v1/repos/{REPOSITORY}/archive?format=tar")
    summary = f"path_length={len(build_path(0))}, status={status} after {time.monotonic() - start_time:.1f} s"
    if status != 200:
        return False, f"{summary}, body={content.decode()}"
    file_count = sum(member.isfile() for member in tarfile.open(fileobj=io.BytesIO(content)))
    return file_count == FILE_COUNT + 1, f"{summary}, file_count={file_count}"


run_test(test_archive, "--set", "worker_threads=2")
