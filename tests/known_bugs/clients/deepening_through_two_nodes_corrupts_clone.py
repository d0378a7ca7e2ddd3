"""A fetch whose requests reach different nodes must not leave a clone without objects.

Trigger: east-2 is down while `topic` is pushed, cloned with `--depth=1`, and force-pushed. It returns and catches up,
so it lacks the replaced commit. The clone then runs `git -c protocol.version=0 fetch --unshallow` (with `--deepen`:
`--deepen=2`). The request for the shallow list reaches east-1, and the request for the pack reaches east-2.
Expected: the fetch fails, or the clone has the parents of each commit that is no longer shallow.
Actual: east-1 answers `unshallow`, east-2 ignores the commit and omits its parents, and Git exits with 0 (with
`--deepen`: 128). The clone is corrupt: `git log` and `git fsck` fail, also after another fetch.
Control: east-2 does not stop. The requests take the same routes.
"""

import sys
import time

from clients_support import RoutingProxy, create_bare_repository, create_commit, run_git
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_deepening(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"
    source, clone = create_bare_repository(cluster.root_directory / "source"), cluster.root_directory / "clone"
    base_oid = oid = create_commit(source, "main", [], {"README": "text"})
    run_git(source, "push", url, "main")
    stopped_nodes = [] if "--control" in sys.argv else ["east-2"]
    cluster.kill_nodes(stopped_nodes)
    for index in range(5):
        oid = create_commit(source, "topic", [oid], {"file": f"draft {index}"})
    run_git(source, "push", url, "topic")
    run_git(cluster.root_directory, "clone", "--depth=1", "--branch=topic", url, clone)
    create_commit(source, "topic", [base_oid], {"file": "squashed"})
    run_git(source, "push", "--force", url, "topic")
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
    option = "--deepen=2" if "--deepen" in sys.argv else "--unshallow"
    fetch = run_git(clone, "-c", "protocol.version=0", "fetch", option, check=False)
    log = run_git(clone, "log", "--oneline", "topic", check=False)
    run_git(clone, "fetch", url, check=False)
    fsck = run_git(clone, "fsck", "--no-dangling", check=False)
    message = (
        f"fetch {option} through {routes}: exit code={fetch.returncode}, log exit code={log.returncode}, "
        f"log stderr={log.stderr.strip()!r}, fsck exit code after another fetch={fsck.returncode}"
    )
    return log.returncode == 0 and fsck.returncode == 0, message


run_test(test_deepening)
