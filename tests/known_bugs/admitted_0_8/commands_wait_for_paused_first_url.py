"""`repo gc --retention`, `repo purge` and `cluster recover` wait without a timeout for a paused first URL (P109).

Trigger: the node of the first of two URLs is paused. It has a listening socket, so the connection succeeds.
Expected: each command ends, or continues on the second URL, as other commands do after their timeout of 60 s.
Actual: all three still run after 65 s, without any output.
With --control, no URL is that of the paused node.
"""

import subprocess

from cluster_support import ENVIRONMENT, IS_CONTROL
from release_support import CLUSTER_OPTIONS
from support import Cluster, Verdict, run_test, wait_until

PAUSED_NODE = "west-2"
TIMEOUT_SECONDS = 65
COMMANDS = ["repo gc acme/collected --retention 0s", "repo purge acme/purged", "cluster recover"]
# This command has the usual timeout, which shows that TIMEOUT_SECONDS suffices.
REFERENCE_COMMAND = "repo show acme/collected"


def test_commands(cluster: Cluster) -> Verdict:
    for repository in ("acme/collected", "acme/purged"):
        cluster.create_repository(repository)
    nodes = ["east-2" if IS_CONTROL else PAUSED_NODE, "east-1"]
    urls = ",".join(f"http://{cluster.addresses[node]}" for node in nodes)
    environment = {**ENVIRONMENT, "REFQUORUM_URL": urls, "REFQUORUM_TOKEN": cluster.admin_token}
    cluster.run_dev("pause", PAUSED_NODE)
    processes = {
        command: subprocess.Popen([cluster.binary, *command.split()], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for command in [*COMMANDS, REFERENCE_COMMAND]
    }
    list_running_commands = lambda: [command for command, process in processes.items() if process.poll() is None]
    try:
        wait_until(lambda: not list_running_commands(), TIMEOUT_SECONDS)
        running_commands = list_running_commands()
    finally:
        for process in processes.values():
            process.kill()
        cluster.run_dev("resume", PAUSED_NODE)
    return not set(running_commands) & set(COMMANDS), f"commands that run after {TIMEOUT_SECONDS} s={running_commands}"


run_test(test_commands, *CLUSTER_OPTIONS)
