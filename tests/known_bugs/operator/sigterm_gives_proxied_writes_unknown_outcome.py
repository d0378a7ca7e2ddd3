"""During a rolling restart, administrative writes through a running node get 504 `outcome_unknown`.

Trigger: the cluster has six nodes. Twelve clients create repositories through east-1, which proxies a third of them.
east-2 and east-3 get SIGTERM in turn, and each is restarted and awaited as the manual describes, at most 40 times.
Expected: every creation gets 201.
Actual: the stopping node closes its peer connections with requests in transit, so east-1 answers 504.
With --control no node is restarted, and the clients run for 20 s.
"""

import collections
import itertools
import os
import signal
import threading
import time

from operator_support import IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test, wait_until

CLIENT_COUNT = 12
MAX_RESTART_COUNT = 40


def test_writes_during_restarts(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(list(cluster.addresses))
    stop_event, indexes, statuses, errors = threading.Event(), itertools.count(), [], []

    def create_repositories() -> None:
        while not stop_event.wait(0.005):
            status, body = cluster.call_api("east-1", "PUT", f"repos/acme/app-{next(indexes)}")
            statuses.append(status)
            if status != 201:
                errors.append(body)

    clients = [threading.Thread(target=create_repositories) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    restart_count = 0
    try:
        for node in ["east-2", "east-3"] * (MAX_RESTART_COUNT // 2):
            time.sleep(0.5)
            if errors:
                break
            if not IS_CONTROL:
                os.kill(cluster.get_pids()[node], signal.SIGTERM)
                assert wait_until(lambda: node not in cluster.get_pids(), 30), f"{node} has not exited"
                cluster.start_nodes([node])
                check_admin(cluster, "cluster", "wait", "--timeout", "1min")
                restart_count += 1
    finally:
        stop_event.set()
        for client in clients:
            client.join()
    return not errors, f"restart_count={restart_count}, statuses={dict(collections.Counter(statuses))}, errors={errors[:1]}"


run_test(test_writes_during_restarts, "--sites", "east=3,west=2,far=1", "--set", "worker_threads=2")
