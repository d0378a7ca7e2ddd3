"""In protocol version 2, `git fetch --deepen=3` exits with 0 and cuts `origin/main` from 20 commits to 13.

Trigger: the clone has all of `main`, `feature` at depth 1, and 600 newer branches of the repository with unrelated commits.
`feature` moves, and `main` does not, so Git wants only `feature`. Git ends the negotiation with its first request of 256 new
haves, before it has sent the tip of `main`. Stock Git's server shortens `main` too.
Expected: no branch gets shorter.
With --control, the repository has 6 such branches.
"""

import subprocess
import sys

from support import Cluster, Verdict, run_test

BRANCH_COUNT = 6 if "--control" in sys.argv[2:] else 600


def test_deepen(cluster: Cluster) -> Verdict:
    def run_git(directory: str, *arguments: str) -> str:
        result = cluster.run_git("-C", str(cluster.root_directory / directory), *arguments)
        assert result.returncode == 0, f"arguments={arguments}, stderr={result.stderr}"
        return result.stdout.strip()

    def create_commits(directory: str, branch: str, parent: str | None, commit_count: int, start_time: int) -> None:
        commands = [
            f"commit refs/heads/{branch}\ncommitter A <a@example.com> {1700000000 + start_time + index} +0000\ndata 0\n"
            + (f"from {run_git(directory, 'rev-parse', parent)}\n" if parent and index == 0 else "")
            for index in range(commit_count)
        ]
        command = ["git", "-C", str(cluster.root_directory / directory), "fast-import", "--quiet"]
        subprocess.run(command, input="\n".join(commands), text=True, check=True)

    cluster.create_repository("acme/app")
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/acme/app.git"
    run_git(".", "init", "--bare", "source")
    create_commits("source", "main", None, 20, 0)
    create_commits("source", "feature", "main~10", 1, 9000)
    run_git("source", "push", url, "main", "feature")
    run_git(".", "clone", "--single-branch", url, "clone")
    run_git("clone", "remote", "set-branches", "origin", "*")
    run_git("clone", "fetch", "--depth=1", "origin", "feature")
    template = "commit refs/heads/topic-%d\ncommitter A <a@example.com> %d +0000\ndata 0\n\n"
    commands = "".join(template % (index, 1700001000 + index) for index in range(BRANCH_COUNT))
    subprocess.run(["git", "-C", str(cluster.root_directory / "source"), "fast-import", "--quiet"], input=commands, text=True, check=True)
    run_git("source", "push", "--all", url)
    run_git("clone", "fetch")
    create_commits("source", "feature", "feature", 1, 9100)
    run_git("source", "push", url, "feature")
    previous_count = run_git("clone", "rev-list", "--count", "origin/main")
    run_git("clone", "-c", "protocol.version=2", "fetch", "--deepen=3")
    actual_count = run_git("clone", "rev-list", "--count", "origin/main")
    return actual_count == previous_count, f"commits of origin/main: before={previous_count}, after={actual_count}"


run_test(test_deepen, "--set", "worker_threads=2")
