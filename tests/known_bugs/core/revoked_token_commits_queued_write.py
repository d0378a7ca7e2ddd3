"""A write that has not been proposed when its token's revocation is acknowledged must not commit.

Trigger: no fault. A client sends REQUEST_COUNT ref transactions of more than 64 KiB at once. They commit one at a time,
so they wait in the node for up to 45 s. The token is revoked while they wait. With --control, it is revoked before.
Expected: at most the one transaction that was in progress commits after a listing that follows the 204.
Actual: all waiting transactions are proposed and acknowledged, for seconds after the 204.
"""

import time

from core_support import IS_CONTROL, THREAD_OPTIONS, BackgroundCall, build_transaction, create_root_commit
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
REQUEST_COUNT = 100
REFS_PER_REQUEST = 800


def test_revocation(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    oid = create_root_commit(cluster, "east-1", REPOSITORY, "refs/heads/main", "content")
    token = cluster.issue_token(REPOSITORY, ["refs/heads/*"])

    def revoke_token() -> None:
        assert cluster.call_api("east-1", "POST", "tokens/revoke", {"token": token})[0] == 204

    def count_transactions() -> int:
        status, body = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/refs?prefix=refs/heads/markers/")
        assert status == 200, f"listing: status={status}, body={body}"
        return len(body["refs"])

    def start_transaction(index: int) -> BackgroundCall:
        names = [f"refs/heads/markers/{index}"] + [f"refs/heads/batches/{index}/{ref}" for ref in range(REFS_PER_REQUEST)]
        body = build_transaction([(name, None, oid) for name in names])
        return BackgroundCall(lambda: cluster.call_api("far-1", "POST", f"repos/{REPOSITORY}/ref-transactions", body, token))

    if IS_CONTROL:
        revoke_token()
    calls = [start_transaction(index) for index in range(REQUEST_COUNT)]
    time.sleep(1)
    revoke_token()
    revoked_at, count_after_revocation = time.monotonic(), count_transactions()
    for call in calls:
        call.join()
    late_count = count_transactions() - count_after_revocation
    delay = max((call.end_time - revoked_at for call in calls if call.result[0] == 200), default=0)
    message = (
        f"{count_after_revocation} transactions were visible after the 204, and {late_count} more committed later; "
        f"the last was acknowledged {delay:.1f} s after the 204"
    )
    return late_count <= 1, message


run_test(test_revocation, *THREAD_OPTIONS)
