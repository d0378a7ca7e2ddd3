"""In protocol version 2, `git fetch --deepen=3` exits with 0 and cuts `origin/main` in a clone that fetches all of its 62 branches.

Trigger: the clone has all of `main`, `feature` at depth 1, and 60 newer branches of 10 commits each, which fork from `main~18`.
`feature` moves, and `main` does not. Git ends its haves after about 500 commits, not refs, so it never sends the tip of `main`,
and the request names fewer than 256 branches.
Expected: no branch gets shorter.
With --control, each of the 60 branches has 2 commits. BRANCH_COUNT and COMMIT_COUNT in the environment override the sizes.
"""

import os
import subprocess
import sys

from support import Cluster, Verdict, run_test

BRANCH_COUNT = int(os.environ.get("BRANCH_COUNT", 60))
COMMIT_COUNT = int(os.environ.get("COMMIT_COUNT", 2 if "--control" in sys.argv[2:] else 10))


def test_deepen(cluster: Cluster) -> Verdict:
    def run_git(directory: str, *arguments: str) -> str:
        result = cluster.run_git("-C", str(cluster.root_directory / directory), *arguments)
        assert result.returncode == 0, f"arguments={arguments}, stderr={result.stderr}"
        return result.stdout.strip()

    def create_commits(branch: str, parent: str | None, commit_count: int, start_time: int) -> None:
        commands = [
            f"commit refs/heads/{branch}\ncommitter A <a@example.com> {1700000000 + start_time + index} +0000\ndata 0\n"
            + (f"from {run_git('source', 'rev-parse', parent)}\n" if parent and index == 0 else "")
            for index in range(commit_count)
        ]
        command = ["git", "-C", str(cluster.root_directory / "source"), "fast-import", "--quiet"]
        subprocess.run(command, input="\n".join(commands), text=True, check=True)

    cluster.create_repository("acme/app")
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/acme/app.git"
    run_git(".", "init", "--bare", "source")
    create_commits("main", None, 20, 0)
    create_commits("feature", "main~10", 1, 90000)
    run_git("source", "push", url, "main", "feature")
    run_git(".", "clone", "--single-branch", url, "clone")
    run_git("clone", "remote", "set-branches", "origin", "*")
    run_git("clone", "fetch", "--depth=1", "origin", "feature")
    for index in range(BRANCH_COUNT):
        create_commits(f"topic-{index}", "main~18", COMMIT_COUNT, 1000 + index * COMMIT_COUNT)
    run_git("source", "push", "--all", url)
    run_git("clone", "fetch")
    create_commits("feature", "feature", 1, 90100)
    run_git("source", "push", url, "feature")
    previous_count = run_git("clone", "rev-list", "--count", "origin/main")
    run_git("clone", "-c", "protocol.version=2", "fetch", "--deepen=3")
    actual_count = run_git("clone", "rev-list", "--count", "origin/main")
    return actual_count == previous_count, f"commits of origin/main: before={previous_count}, after={actual_count}"


run_test(test_deepen, "--set", "worker_threads=2")
