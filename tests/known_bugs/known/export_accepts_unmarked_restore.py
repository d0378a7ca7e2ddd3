"""An export succeeds for a repository whose restore is unfinished, and moves its backup to `@replaced/`.

Trigger: the restore, without `--overwrite`, fails in an existing repository whose size limit differs from the export's.
With `--control`, the limits are equal.
"""

import os
import shutil
import subprocess
import sys

from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_export(cluster: Cluster) -> Verdict:
    def run_command(*arguments: str, search_path: str = os.environ["PATH"]) -> int:
        command = [cluster.binary, "repo", *arguments, "--dir", str(cluster.directory)]
        return subprocess.run(command, capture_output=True, env={**os.environ, "PATH": search_path}).returncode

    export_directory, wrapper = str(cluster.root_directory / "backup"), cluster.root_directory / "bin/git"
    wrapper.parent.mkdir()
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = pack-objects ] && exit 1\nexec {shutil.which("git")} "$@"\n')
    wrapper.chmod(0o755)
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    assert run_command("export", export_directory) == 0
    assert run_command("delete", REPOSITORY) == 0
    cluster.create_repository(REPOSITORY)
    if "--control" not in sys.argv:
        assert run_command("update", REPOSITORY, "--max-stored-size", "1GiB") == 0
    assert run_command("restore", export_directory, search_path=f"{wrapper.parent}:{os.environ['PATH']}") != 0
    exit_code = run_command("export", export_directory)
    return exit_code != 0, f"export after the failed restore: {exit_code=}"


run_test(test_export, "--set", "worker_threads=2")
