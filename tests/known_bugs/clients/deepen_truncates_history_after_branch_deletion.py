"""`git fetch --deepen=N` must add N commits to the fetched branch, and must not remove any.

Trigger: a client has a depth-20 clone of `main`, and has fetched `topic` at depth 1. `topic` is then deleted on the server,
and the client runs `git fetch --deepen=3`.
Expected: `main` has 23 commits, as with stock Git's server, which ignores a shallow commit that no ref reaches.
Actual: Git exits with 0, and `main` has 3 commits. The server also counts from the retained commit of `topic`, and
reports a commit within the client's history of `main` as a new shallow commit.
Control: the client does not fetch `topic`.
"""

import sys

from clients_support import StockServer, create_bare_repository, create_commit, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
START_TIME = 1_700_000_000


def test_deepen(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source = create_bare_repository(cluster.root_directory / "stock" / "source.git")
    urls = {
        "refquorum": f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git",
        "stock": f"{StockServer(source.parent).url}/source.git",
    }
    parent_oids: list[str] = []
    for index in range(30):
        parent_oids = [create_commit(source, "main", parent_oids, {"file": str(index)}, START_TIME + index)]
    create_commit(source, "topic", parent_oids, {"file": "topic"}, START_TIME + 100)
    run_git(source, "push", "--mirror", urls["refquorum"])
    clones = {name: cluster.root_directory / f"clone-{name}" for name in urls}
    for name, clone in clones.items():
        run_git(cluster.root_directory, "clone", "--depth=20", urls[name], clone)
        if "--control" not in sys.argv:
            run_git(clone, "fetch", "--depth=1", "origin", "topic")
        assert run_git(clone, "rev-list", "--count", "main").stdout == "20\n", f"{name}: main has not 20 commits"
    run_git(source, "branch", "--delete", "--force", "topic")
    run_git(source, "push", "--mirror", urls["refquorum"])

    commit_counts = {}
    for name, clone in clones.items():
        run_git(clone, "fetch", "--deepen=3")
        commit_counts[name] = int(run_git(clone, "rev-list", "--count", "main").stdout)
    return commit_counts["refquorum"] == commit_counts["stock"], f"commits of main after --deepen=3 from 20: {commit_counts}"


run_test(test_deepen)
