"""In protocol version 0, `git fetch --shallow-exclude` in a shallow clone gets 503 after a rolling restart.

Trigger: three replicas restart one after the other, before the fetch starts. No ref moves, and nothing is collected.
Expected: the fetch succeeds, as on 0.7.0.
With --control, two replicas restart.
"""

import sys

from support import NODES, Cluster, Verdict, run_test

RESTART_COUNT = 2 if "--control" in sys.argv[2:] else 3


def test_shallow_exclude(cluster: Cluster) -> Verdict:
    def run_git(*arguments: str) -> None:
        result = cluster.run_git(*arguments)
        assert result.returncode == 0, f"arguments={arguments}, stderr={result.stderr}"

    cluster.create_repository("acme/app")
    oid = None
    for index in range(5):
        oid = cluster.commit_file("east-1", "acme/app", oid, "file", str(index))
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/acme/app.git"
    source, clone = (str(cluster.root_directory / name) for name in ["source", "clone"])
    run_git("clone", url, source)
    run_git("-C", source, "push", url, "main~4:refs/tags/v1")
    run_git("clone", "--depth=1", url, clone)
    for node in NODES[-RESTART_COUNT:]:
        cluster.kill_nodes([node])
        cluster.start_nodes([node])
        assert cluster.wait_until_ready(NODES), f"the cluster is not ready after the restart of {node}"
    result = cluster.run_git("-C", clone, "-c", "protocol.version=0", "fetch", "--quiet", "--shallow-exclude=v1")
    return result.returncode == 0, f"restart_count={RESTART_COUNT}, exit_code={result.returncode}, stderr={result.stderr!r}"


run_test(test_shallow_exclude, "--set", "worker_threads=2")
