"""A drain without any fault must not leave the outcome of a catalog write unknown.

Trigger: four clients create, rename and delete repositories through a node while it is drained and activated, for up
to 90 s. No node fails. Only answers that arrive within 1 s count, so that timeouts on a busy machine do not.
Expected: every write is acknowledged.
Actual: a write that the node coordinates when it loses its seat gets 504 `outcome_unknown` within milliseconds.
Others get 503 `no_quorum`, as do some repository listings. The script counts those too, but fails only for a 504.
Control: the same load without the drains.
"""

import itertools
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from membership_support import IS_CONTROL, call_until_answered, wait_until_settled
from support import Cluster, Verdict, run_test

DRAINED_NODE = "far-1"
NODE_COUNT = 8
CLIENT_COUNT = 4


def test_drain(cluster: Cluster) -> Verdict:
    deadline = time.monotonic() + (30 if IS_CONTROL else 90)
    results: list[tuple[str, int]] = []

    def count_unknown_outcomes() -> int:
        return sum(status == 504 for _, status in list(results))

    def is_running() -> bool:
        return time.monotonic() < deadline and count_unknown_outcomes() == 0

    def run_client(client_index: int) -> None:
        for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
            old_name, new_name = f"old/{client_index}-{index}", f"new/{client_index}-{index}"
            for operation, method, path, body in [
                ("create", "PUT", f"repos/{old_name}", None),
                ("rename", "POST", f"repos/{old_name}/rename", {"name": new_name}),
                ("delete", "DELETE", f"repos/{new_name}", None),
                ("list", "GET", "repos/absent", None),
            ]:
                start_time = time.monotonic()
                status = cluster.call_api(DRAINED_NODE, method, path, body)[0]
                if time.monotonic() - start_time < 1:
                    results.append((operation, status))
                if status >= 300:
                    break

    change_count = 0
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
        while is_running() and not IS_CONTROL:
            for command in ("drain", "activate"):
                status, body = call_until_answered(cluster, "east-1", "POST", f"cluster/nodes/{DRAINED_NODE}/{command}")
                assert status == 200, f"{command}: status={status}, body={body}"
                wait_until_settled(cluster, "east-1", NODE_COUNT)
                change_count += 1
        for client in clients:
            client.result()
    failures = Counter(result for result in results if result[1] >= 300)
    message = f"{change_count} membership changes, {len(results)} requests, failures={dict(failures)}"
    return count_unknown_outcomes() == 0, message


run_test(test_drain, "--sites", "east=3,west=3,far=2", "--set", "group_count=8", "--set", "worker_threads=2")
