"""A first `init` that fails must be repeatable.

Trigger: the first `init` of one founder gets ENOSPC when it creates its log. The operator frees space, repeats `init`,
which exits with 0, and starts all nodes. After the cluster does not form, the operator repeats `init` and the start
once more. The test needs `cc`.
Expected: the cluster is founded.
Actual: the partial directory counts as damaged data of a cluster, so each further `init` changes nothing and exits with
0. The cluster is never founded, until the operator erases the directory.
Control: the same without the error.
"""

import errno
import subprocess
import tempfile
from pathlib import Path

from disk_leads_support import IS_CONTROL, OPEN, DeployedCluster, FaultInjector, run_deployed_test
from support import NODES, Verdict

NODE = "west-1"


def test_failed_init(cluster: DeployedCluster) -> Verdict:
    cluster.settings.append('founding_delay = "1s"')
    cluster.install_cluster(NODES)
    directory = cluster.get_node_directory(NODE).resolve()
    command = [cluster.binary, "init", "--config", str(directory / "node.toml")]
    if not IS_CONTROL:
        rule = injector.add_rule(OPEN, directory / "data" / "log" / "*", error_number=errno.ENOSPC)
        assert subprocess.run(command, capture_output=True).returncode == 1, "the first init did not fail"
        injector.remove_rule(rule)
    results = []
    for _ in range(2):
        result = subprocess.run(command, capture_output=True, text=True)
        results.append((result.returncode, (result.stdout or result.stderr).strip()))
        for node in set(NODES) - {NODE}:
            cluster.initialize_node(node)
        cluster.start_nodes(NODES)
        if cluster.wait_until_ready(NODES, 20):
            return True, "the cluster was founded"
        cluster.kill_nodes(NODES)
    return False, f"no cluster after two attempts; (exit code, output) of the repeated init={results}"


with tempfile.TemporaryDirectory(prefix="injector-") as injector_directory:
    injector = FaultInjector(Path(injector_directory))
    run_deployed_test(test_failed_init)
