"""B1047: an import without `--overwrite` creates 2,500 deleted branches again, although no setting or name has changed.

The repository has no checkpoint. A client deletes all of its branches, the vacuum of the tombstones writes the root, and
the deletions leave the ref history. The nodes have a `retention` of 5 s. With --control, there are 20 branches, and so no vacuum.
"""

from __future__ import annotations

import subprocess
import sys

from support import Cluster, Verdict, run_test, wait_until

IS_CONTROL = "--control" in sys.argv


def create_source(cluster: Cluster, branch_count: int) -> str:
    source = cluster.root_directory / "source"
    cluster.run_git("init", "--initial-branch=main", str(source))
    add_commit(cluster, str(source))
    oid = cluster.run_git("-C", str(source), "rev-parse", "HEAD").stdout.strip()
    (source / ".git" / "packed-refs").write_text("".join(f"{oid} refs/heads/topic-{index:05}\n" for index in range(branch_count)))
    return str(source)


def add_commit(cluster: Cluster, source: str) -> None:
    cluster.run_git("-C", source, "-c", "user.name=A", "-c", "user.email=a@example.com", "commit", "--allow-empty", "--message=Change")


def build_command(cluster: Cluster, *arguments: str) -> list[str]:
    return [cluster.binary, "repo", *arguments, "--dir", str(cluster.directory)]


def run_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(build_command(cluster, *arguments), capture_output=True, text=True)


def test_import(cluster: Cluster) -> Verdict:
    source = create_source(cluster, 20 if IS_CONTROL else 2500)
    cluster.create_repository("acme/app")
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/acme/app.git"
    assert cluster.run_git("-C", source, "push", url, "refs/heads/topic-*:refs/heads/topic-*").returncode == 0, "the push has failed"
    list_refs = lambda: cluster.call_api("east-1", "GET", "repos/acme/app/refs")[1]["refs"]
    updates = [{"name": ref["name"], "old_oid": ref["oid"], "new_oid": None} for ref in list_refs()]
    assert cluster.call_api("east-1", "POST", "repos/acme/app/ref-transactions", {"updates": updates})[0] == 200, "the deletion has failed"

    read_versions = lambda: cluster.call_api("east-1", "GET", "repos/acme/app?write_versions=true")[1].get("write_versions")
    wait_until(lambda: IS_CONTROL or (read_versions() or {"root": 1})["root"], 40)

    def collect_history() -> bool:
        run_command(cluster, "gc", "acme/app")
        return not any(run_command(cluster, "history", "acme/app", update["name"]).stdout for update in [updates[0], updates[-1]])

    assert wait_until(collect_history, 40), "the ref history is not empty after 40 s"
    versions = read_versions()
    result = run_command(cluster, "import", "acme/app", source)
    return not list_refs(), f"write_versions={versions}, output={result.stdout.strip()!r}"


run_test(test_import, "--set", "retention=5s")
