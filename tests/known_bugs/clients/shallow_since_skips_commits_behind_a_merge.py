"""`git fetch --shallow-since` and `--shallow-exclude` must set the same boundary as with stock Git's server.

Trigger: a client has a depth-1 clone of `main`. Then a branch with an older commit is merged into `main`, and the client
runs `git fetch --shallow-since=DATE` (with `--exclude`: `--shallow-exclude=TAG`). The merge becomes a shallow commit.
Expected: the client's own `main` gets the 10 commits since DATE, as from stock Git's server.
Actual: Git exits with 0, and `main` still has 1 commit, because the server searches for the boundary only up to the merge.
Control: the new commit of `main` is no merge.
"""

import sys

from clients_support import StockServer, create_bare_repository, create_commit, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
START_TIME = 1_700_000_000


def test_boundary(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source = create_bare_repository(cluster.root_directory / "stock" / "source.git")
    urls = {
        "refquorum": f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git",
        "stock": f"{StockServer(source.parent).url}/source.git",
    }
    oid = root_oid = create_commit(source, "main", [], {"file": "root"}, START_TIME)
    old_oid = create_commit(source, "maintenance", [root_oid], {"fix": "text"}, START_TIME + 1)
    run_git(source, "tag", "v1", old_oid)
    for index in range(10):
        oid = create_commit(source, "main", [oid], {"file": str(index)}, START_TIME + 1000 + index)
    run_git(source, "push", "--mirror", urls["refquorum"])
    for name, url in urls.items():
        run_git(cluster.root_directory, "clone", "--depth=1", url, f"clone-{name}")
    parent_oids = [oid] if "--control" in sys.argv else [oid, old_oid]
    create_commit(source, "main", parent_oids, {"fix": "text"}, START_TIME + 2000)
    run_git(source, "push", urls["refquorum"], "main")

    option = "--shallow-exclude=v1" if "--exclude" in sys.argv else f"--shallow-since={START_TIME + 500}"
    commit_counts = {}
    for name in urls:
        clone = cluster.root_directory / f"clone-{name}"
        run_git(clone, "fetch", option)
        commit_counts[name] = int(run_git(clone, "rev-list", "--count", "main").stdout)
    return commit_counts["refquorum"] == commit_counts["stock"], f"commits of main after fetch {option}: {commit_counts}"


run_test(test_boundary)
