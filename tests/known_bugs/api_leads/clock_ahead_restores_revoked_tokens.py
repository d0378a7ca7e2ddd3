"""Once a revocation has got 204, no node accepts the token, under any number of clock jumps.

Trigger: a token with the default lifetime of one hour is revoked while all clocks are right. Later the clock of far-1 is
three hours ahead for the duration of one request, the revocation of an unrelated token. Needs libfaketime.
Control: the clock of far-1 stays right.

Expected: the four nodes whose clocks were always right keep answering 401 to the first token.
Actual: far-1 drops the first revocation from the replicated list, and the token reads and overwrites main on all nodes.
"""

import time

from api_leads_support import IS_CONTROL, MAIN, SMALL_CLUSTER, call_expecting, control_clock
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_revocation(cluster: Cluster) -> Verdict:
    def read_statuses(token: str) -> list[int]:
        return [cluster.call_api(node, "GET", f"repos/{REPOSITORY}/{MAIN}", token=token)[0] for node in NODES]

    with control_clock(cluster, "far-1") as set_offset:
        cluster.create_repository(REPOSITORY)
        first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
        second_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")
        leaked_token, other_token = cluster.issue_token(REPOSITORY, [MAIN]), cluster.issue_token(REPOSITORY, [])
        call_expecting(cluster, 204, "east-1", "POST", "tokens/revoke", {"token": leaked_token})
        assert read_statuses(leaked_token) == [401] * len(NODES)

        set_offset(0 if IS_CONTROL else 3 * 3600)
        other_status = cluster.call_api("far-1", "POST", "tokens/revoke", {"token": other_token})[0]
        set_offset(0)
        time.sleep(3)

        statuses, other_statuses = read_statuses(leaked_token), read_statuses(other_token)
        request = {"updates": [{"name": MAIN, "old_oid": second_oid, "new_oid": first_oid}]}
        write_status = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request, leaked_token)[0]
    is_other_revoked = other_status != 204 or set(other_statuses) == {401}
    return set(statuses) == {401} and write_status == 401 and is_other_revoked, (
        f"first revoked token: read statuses by node={statuses}, status of a forced update={write_status}, expected 401; "
        f"second token: revocation status={other_status}, read statuses by node={other_statuses}"
    )


run_test(test_revocation, *SMALL_CLUSTER)
