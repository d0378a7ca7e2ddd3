"""With one node down, two nodes whose clocks are ahead issue tokens that outlast their TTL.

Trigger: far-1 is down, and the clocks of both eastern nodes are 3 hours ahead. east-1 issues a token with ttl_seconds=60.
Then both clocks are 3 hours behind, and east-1 receives an expired token.
Expected: the new token expires in 60 s and the expired one gets 401, or the requests are refused.
Actual: the new token expires 3 hours later, and the expired one gets 200.
With --control far-1 runs.
"""

import time

from clock_support import OFFSET_SECONDS, restart_with_clock_offset
from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS
from support import NODES, Cluster, Verdict, run_test, wait_until


def test_token_expiry(cluster: Cluster) -> Verdict:
    def has_late_expiry() -> bool:
        body = cluster.call_api("east-1", "POST", "tokens", {"repository": REPOSITORY, "ttl_seconds": 60})[1]
        return body.get("expires_at", 0) > time.time() + OFFSET_SECONDS / 2

    cluster.create_repository(REPOSITORY)
    token = cluster.issue_token(REPOSITORY, [], 1)

    def has_status(expected_status: int) -> bool:
        return cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}", token=token)[0] == expected_status

    assert wait_until(lambda: has_status(401), 30), "the token has not expired"
    with restart_with_clock_offset(cluster, NODES[:2], 0) as write_offset:
        assert cluster.wait_until_ready(NODES, 90), "the nodes are not ready"
        assert wait_until(lambda: cluster.is_converged(REPOSITORY), 30), "the replicas have not converged"
        if not IS_CONTROL:
            cluster.kill_nodes(["far-1"])
        write_offset(OFFSET_SECONDS)
        is_late = wait_until(has_late_expiry, 20)
        write_offset(-OFFSET_SECONDS)
        is_accepted = wait_until(lambda: has_status(200), 30)
    return not (is_late or is_accepted), f"new token: is_late={is_late}; expired token: is_accepted={is_accepted}"


run_test(test_token_expiry, *THREAD_OPTIONS)
