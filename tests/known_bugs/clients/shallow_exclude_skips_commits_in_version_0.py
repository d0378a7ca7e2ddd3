#!/usr/bin/env python3
"""In protocol version 0, `git fetch --shallow-exclude` must deepen the commits behind a boundary merge.

Trigger: a client has a depth-1 clone of `main`. Then a commit of the tag `v1` is merged into `main`, and the client runs
`git -c protocol.version=0 fetch --shallow-exclude=v1`. The merge becomes a shallow commit.
Expected: the client's own `main` gets its 10 commits that `v1` does not reach, as from stock Git's server.
Actual: Git exits with 0, and `main` still has 1 commit. The server does not move the boundary behind the merge, because
the excluded ref could move before the pack request, which would corrupt the clone.
Control: the same fetch in protocol version 2.
"""

import sys

from clients_support import create_bare_repository, create_commit, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
START_TIME = 1_700_000_000
EXPECTED_COMMIT_COUNT = 10


def test_boundary(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"
    source, clone = create_bare_repository(cluster.root_directory / "source"), cluster.root_directory / "clone"
    oid = create_commit(source, "main", [], {"file": "root"}, START_TIME)
    excluded_oid = create_commit(source, "maintenance", [oid], {"fix": "text"}, START_TIME + 1)
    run_git(source, "tag", "v1", excluded_oid)
    for index in range(EXPECTED_COMMIT_COUNT):
        oid = create_commit(source, "main", [oid], {"file": str(index)}, START_TIME + 1000 + index)
    run_git(source, "push", "--mirror", url)
    run_git(cluster.root_directory, "clone", "--depth=1", url, clone)
    create_commit(source, "main", [oid, excluded_oid], {"fix": "text"}, START_TIME + 2000)
    run_git(source, "push", url, "main")

    version = 2 if "--control" in sys.argv else 0
    run_git(clone, "-c", f"protocol.version={version}", "fetch", "--shallow-exclude=v1")
    commit_count = int(run_git(clone, "rev-list", "--count", "main").stdout)
    message = f"commits of main in version {version}: expected={EXPECTED_COMMIT_COUNT}, actual={commit_count}"
    return commit_count == EXPECTED_COMMIT_COUNT, message


run_test(test_boundary)
