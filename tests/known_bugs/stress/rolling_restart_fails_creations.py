"""The other nodes serve without error in a rolling restart.

Trigger: in a cluster of eight nodes, each node in turn gets SIGTERM, exits, starts and becomes ready, up to three
rounds. Meanwhile 16 clients create repositories through the other nodes.
Expected: every creation gets 201.
Actual: some get 504 `outcome_unknown`. A stopping node closes its peer connections as soon as it has no request in
progress, without telling its peers first, so a creation that is on its way to it has no known outcome.
Control: the same load, without restarts.
"""

import collections
import os
import random
import signal
import threading
import time

from stress_support import IS_CONTROL
from support import Cluster, Verdict, run_test, wait_until

CLIENT_COUNT = 16


def test_rolling_restart(cluster: Cluster) -> Verdict:
    nodes, restart_counts = list(cluster.addresses), collections.Counter[str]()
    stopped_nodes: set[str] = set()
    statuses, failures, is_finished = [], [], threading.Event()

    def create_repositories(client_index: int) -> None:
        while not is_finished.wait(0.01):
            node = random.choice(nodes)
            restart_count = restart_counts[node]
            if node not in stopped_nodes:
                status, body = cluster.call_api(node, "PUT", f"repos/owner-{client_index}/app-{random.getrandbits(64)}")
                if node not in stopped_nodes and restart_count == restart_counts[node]:
                    statuses.append(status)
                    failures.extend([] if status == 201 else [(node, status, body)])

    for index in range(CLIENT_COUNT):
        threading.Thread(target=create_repositories, args=(index,), daemon=True).start()
    for node in nodes * 3:
        time.sleep(1)
        if failures:
            break
        if not IS_CONTROL:
            stopped_nodes.add(node)
            os.kill(cluster.get_pids()[node], signal.SIGTERM)
            assert wait_until(lambda: node not in cluster.get_pids(), 30), f"{node} runs 30 s after SIGTERM"
            cluster.start_nodes([node])
            assert cluster.wait_until_ready([node], 60), f"{node} is not ready after 60 s"
            time.sleep(1)
            restart_counts[node] += 1
            stopped_nodes.remove(node)
    is_finished.set()
    return not failures, f"{len(failures)} of {len(statuses)} creations failed in {restart_counts.total()} restarts: {failures[:1]}"


run_test(test_rolling_restart, "--sites", "east=3,west=3,far=2")
