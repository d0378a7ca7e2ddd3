"""In protocol version 0, a new `git fetch --deepen` of `main` gets 503 for 10 minutes after another branch is collected.

Trigger: a shallow clone has `main` and `feature`. `feature` is deleted, and the client deepens, which succeeds. Then a
collection removes `feature`, and the client deepens again. No fetch runs during the collection.
Expected: the second fetch succeeds.
With --control, no collection runs.
"""

import os
import subprocess
import sys

from support import Cluster, Verdict, run_test


def test_deepen(cluster: Cluster) -> Verdict:
    def run_git(directory: str, *arguments: str) -> str:
        options = ["-c", "user.name=A", "-c", "user.email=a@example.com"]
        result = cluster.run_git("-C", str(cluster.root_directory / directory), *options, *arguments)
        assert result.returncode == 0, f"arguments={arguments}, stderr={result.stderr}"
        return result.stdout.strip()

    cluster.create_repository("acme/app")
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/acme/app.git"
    run_git(".", "init", "-b", "main", "source")
    for branch, commit_count in [("main", 20), ("feature", 10)]:
        run_git("source", "checkout", "-B", branch)
        for index in range(commit_count):
            run_git("source", "commit", "--allow-empty", "-m", f"{branch} {index}")
    run_git("source", "push", url, "main", "feature")
    run_git(".", "clone", "--depth=1", "--no-single-branch", url, "clone")
    run_git("source", "push", url, ":feature")
    arguments = ["-c", "protocol.version=0", "fetch", "--deepen=2", "origin", "main"]
    run_git("clone", *arguments)
    if "--control" not in sys.argv[2:]:
        command = [cluster.binary, "repo", "gc", "acme/app", "--retention", "0s", "--url", f"http://{cluster.addresses['east-1']}"]
        subprocess.run(command, check=True, capture_output=True, env={**os.environ, "REFQUORUM_TOKEN": cluster.admin_token})
    results = [cluster.run_git("-C", str(cluster.root_directory / "clone"), *arguments) for _ in range(2)]
    exit_codes = [result.returncode for result in results]
    return not any(exit_codes), f"exit_codes={exit_codes}, stderr={results[-1].stderr!r}"


run_test(test_deepen, "--set", "worker_threads=2")
