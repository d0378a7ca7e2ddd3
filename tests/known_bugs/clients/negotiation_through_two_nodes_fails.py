"""A plain fetch must succeed if its requests reach different nodes.

Trigger: east-2 is down while `topic` gets 20 commits, is cloned with `--single-branch` and is squashed with a forced
push, and `main` advances. east-2 returns and catches up, so it lacks the replaced commits. The clone then runs
`git -c protocol.version=0 fetch`. The first round of the negotiation reaches east-1, which acknowledges 16 commits. The
request with `done` reaches east-2.
Expected: the fetch gets the new value of `topic`.
Actual: east-2 has none of the acknowledged commits and answers NAK. Git fails with "expected ACK/NAK, got '?PACK'".
Control: east-2 does not stop. The requests take the same routes.
"""

import sys
import time

from clients_support import RoutingProxy, create_bare_repository, create_commit, run_git
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
START_TIME = 1_700_000_000


def test_negotiation(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"
    source, clone = create_bare_repository(cluster.root_directory / "source"), cluster.root_directory / "clone"
    base_oid = oid = create_commit(source, "main", [], {"README": "text"}, START_TIME)
    run_git(source, "push", url, "main")
    stopped_nodes = [] if "--control" in sys.argv else ["east-2"]
    cluster.kill_nodes(stopped_nodes)
    for index in range(20):
        oid = create_commit(source, "topic", [oid], {"file": f"draft {index}"}, START_TIME + 1 + index)
    run_git(source, "push", url, "topic")
    run_git(cluster.root_directory, "clone", "--single-branch", "--branch=topic", url, clone)
    expected_oid = create_commit(source, "topic", [base_oid], {"file": "squashed"}, START_TIME + 100)
    create_commit(source, "main", [base_oid], {"README": "new text"}, START_TIME + 100)
    run_git(source, "push", "--force", url, "topic", "main")
    time.sleep(3)
    cluster.start_nodes(stopped_nodes)
    assert cluster.wait_until_ready(NODES, 60), "a node is not ready after 60 s"
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas differ after 60 s"

    routes: list[str] = []

    def select_address(method: str, path: str) -> str:
        if method == "POST":
            routes.append("east-2" if routes else "east-1")
        return cluster.addresses[routes[-1] if routes else "east-1"]

    run_git(clone, "remote", "set-url", "origin", f"{RoutingProxy(select_address, cluster.admin_token).url}/{REPOSITORY}.git")
    fetch = run_git(clone, "-c", "protocol.version=0", "fetch", "--quiet", check=False)
    actual_oid = run_git(clone, "rev-parse", "origin/topic").stdout.strip()
    message = f"fetch through {routes}: exit code={fetch.returncode}, stderr={fetch.stderr.strip()!r}"
    return fetch.returncode == 0 and actual_oid == expected_oid, message


run_test(test_negotiation)
