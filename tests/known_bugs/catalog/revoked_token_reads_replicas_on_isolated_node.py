"""Once a revocation gets 204, no node answers a read with the token, even one that is cut off. docs/api.md
exempts three routes, and `GET /REPO/replicas` is not among them.

Trigger: far-1 is cut off, a read token is revoked, and it calls `GET /REPO/replicas` on far-1.
Control: far-1 is not cut off.

Expected: 401 or 503.
Actual: 200 with the node names, sites and the digest of the refs.
"""

from catalog_support import IS_CONTROL, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_revocation(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    token = cluster.issue_token(REPOSITORY, [])
    assert cluster.read_main("far-1", REPOSITORY)[0] == 200
    if not IS_CONTROL:
        cluster.run_dev("partition", "far-1")
    call_expecting(cluster, 204, "east-1", "POST", "tokens/revoke", {"token": token})
    status, body = cluster.call_api("far-1", "GET", f"repos/{REPOSITORY}/replicas", token=token)
    return status in (401, 503), f"GET replicas with the revoked token: status={status}, body={str(body)[:120]}"


run_test(test_revocation)
