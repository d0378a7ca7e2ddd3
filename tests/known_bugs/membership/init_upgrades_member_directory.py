"""`refquorum init` must not change a member.

Trigger: in a cluster of release 0.1.0, one node is stopped, and `init` of the binary under test runs on it.
Expected: the data directory is unchanged, as `init` prints, so release 0.1.0 can start on it again.
Actual: `init` upgrades the disk format irreversibly. Release 0.1.0 then refuses the directory, and the new release has
no protocol in common with the other four nodes.
Control: `init` of release 0.1.0 runs instead.

The binary of release 0.1.0 is $REFQUORUM_TEST_OLD_BINARY, or else the first argument with the suffix `-177bcd3`.
"""

import os
import subprocess

from membership_support import IS_CONTROL, DeployedCluster, run_deployed_test
from support import NODES, Verdict


def test_init(cluster: DeployedCluster) -> Verdict:
    new_binary = cluster.binary
    cluster.binary = os.environ.get("REFQUORUM_TEST_OLD_BINARY", f"{new_binary}-177bcd3")
    cluster.settings.remove('witness_file = "witness"')
    cluster.found_cluster(NODES)
    cluster.create_repository("acme/app")
    cluster.kill_nodes(["west-1"])
    directory = cluster.get_node_directory("west-1")
    old_format = (directory / "data" / "FORMAT").read_bytes()
    command = [cluster.binary if IS_CONTROL else new_binary, "init", "--config", str(directory / "node.toml")]
    result = subprocess.run(command, capture_output=True, text=True)
    is_unchanged = (directory / "data" / "FORMAT").read_bytes() == old_format
    cluster.start_nodes(["west-1"])
    is_ready = cluster.wait_until_ready(["west-1"], 15)
    return is_unchanged and is_ready, (
        f"init: exit code={result.returncode}, stdout={result.stdout.strip()!r}; FORMAT is_unchanged={is_unchanged}; "
        f"release 0.1.0 is_ready={is_ready}, last log line={cluster.read_log('west-1').strip().splitlines()[-1]!r}"
    )


run_deployed_test(test_init)
