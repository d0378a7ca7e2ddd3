"""`git fetch --unshallow` must complete the history through every node.

Trigger: east-2 is down while `topic` is pushed, cloned with `--depth=1`, and force-pushed. It returns and catches up,
so it lacks the replaced commit. The clone then runs `git fetch --unshallow` through east-2, with Git's default settings.
Expected: the clone is complete, as it is through east-1 and with stock Git's server.
Actual: Git exits with 0, the clone is still shallow, and its branch has 1 of 6 commits.
Control: east-2 does not stop.
"""

import shutil
import sys
import time

from clients_support import create_bare_repository, create_commit, run_git
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"
EXPECTED_RESULT = (0, "false", "6")


def test_unshallow(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    urls = {node: f"http://git:{cluster.admin_token}@{cluster.addresses[node]}/{REPOSITORY}.git" for node in NODES}
    source, clone = create_bare_repository(cluster.root_directory / "source"), cluster.root_directory / "clone"
    base_oid = oid = create_commit(source, "main", [], {"README": "text"})
    run_git(source, "push", urls["east-1"], "main")
    stopped_nodes = [] if "--control" in sys.argv else ["east-2"]
    cluster.kill_nodes(stopped_nodes)
    for index in range(5):
        oid = create_commit(source, "topic", [oid], {"file": f"draft {index}"})
    run_git(source, "push", urls["east-1"], "topic")
    run_git(cluster.root_directory, "clone", "--depth=1", "--branch=topic", urls["east-1"], clone)
    create_commit(source, "topic", [base_oid], {"file": "squashed"})
    run_git(source, "push", "--force", urls["east-1"], "topic")
    time.sleep(3)
    cluster.start_nodes(stopped_nodes)
    assert cluster.wait_until_ready(NODES, 60), "a node is not ready after 60 s"
    assert wait_until(lambda: cluster.is_converged(REPOSITORY), 60), "the replicas differ after 60 s"

    results = {}
    for node in ["east-1", "east-2"]:
        copy = shutil.copytree(clone, cluster.root_directory / f"clone-{node}")
        run_git(copy, "remote", "set-url", "origin", urls[node])
        results[node] = (
            run_git(copy, "fetch", "--unshallow", check=False).returncode,
            run_git(copy, "rev-parse", "--is-shallow-repository").stdout.strip(),
            run_git(copy, "rev-list", "--count", "topic").stdout.strip(),
        )
    message = f"(exit code, is shallow, commit count): expected={EXPECTED_RESULT}, actual={results}"
    return all(result == EXPECTED_RESULT for result in results.values()), message


run_test(test_unshallow)
