"""A drain or an activation refuses repository listings with `no quorum`, although all nodes are up.

Trigger: eight nodes with 2,500 repositories, limited to 2 cores. Three clients list pages of 1,000 names while
east-2 is drained and activated twice. The failure is a race: about 1 in 40 listings.
Expected: every listing is answered.
With --control the map does not change.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from known_support import IS_CONTROL, THREAD_OPTIONS
from support import Cluster, Verdict, run_test, wait_until

NAMES = sorted(f"a/r{index}" for index in range(2500))


def test_listing(cluster: Cluster) -> Verdict:
    def create_repository(name: str) -> None:
        assert wait_until(lambda: cluster.call_api("east-1", "PUT", f"repos/{name}")[0] in (201, 409), 10), f"cannot create {name}"

    def repeat_listing(node: str) -> None:
        while not stop_event.wait(0.03):
            start_time = time.monotonic()
            status, body = cluster.call_api(node, "GET", "repos/a?limit=1000")
            durations.append(time.monotonic() - start_time)
            if body.get("repositories") != NAMES[:1000]:
                errors.append(f"{node}: status={status} after {durations[-1]:.1f} s, error={body.get('error')}")

    assert cluster.wait_until_ready(list(cluster.addresses), 60), "the nodes are not ready"
    errors, durations, stop_event = [], [], Event()
    with ThreadPoolExecutor(48) as executor:
        list(executor.map(create_repository, NAMES))
        futures = [executor.submit(repeat_listing, node) for node in ("east-1", "west-1", "east-2")]
        for action in ("drain", "activate") * 2:
            if not IS_CONTROL:
                cluster.call_api("east-1", "POST", f"cluster/nodes/east-2/{action}")
            time.sleep(8 if IS_CONTROL else 1)
            wait_until(lambda: cluster.call_api("east-1", "GET", "cluster")[1].get("is_settled"), 18)
        stop_event.set()
        [future.result() for future in futures]
    return not errors, f"listing_count={len(durations)}, max_duration={max(durations):.1f} s, error_count={len(errors)} {errors[:2]}"


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
run_test(test_listing, "--sites", "east=3,west=3,far=2", *THREAD_OPTIONS)
