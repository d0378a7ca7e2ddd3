"""Once a revocation gets 204, only a write that was already proposed may commit.

Trigger: a token sends a forced push whose pack takes seconds to validate (10 MB that inflate to 2.4 GB). The token
is revoked during the validation, before any proposal. No fault is injected.
Control: the token is revoked before the last byte of the pack is sent.

Expected: the push fails, or main has its new value by the time of the 204.
Actual: after the 204, all five nodes still return the old value. Seconds later the push overwrites main.
"""

import http.client
import time

from catalog_support import IS_CONTROL, MAIN, build_slow_pack, call_expecting
from support import NODES, Cluster, Verdict, encode_push, run_test

REPOSITORY = "acme/app"


def test_revocation(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    old_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    token = cluster.issue_token(REPOSITORY, [MAIN])
    new_oid, pack = build_slow_pack(b"content")
    body = encode_push(MAIN, old_oid, new_oid, pack)
    revoke_token = lambda: call_expecting(cluster, 204, "west-1", "POST", "tokens/revoke", {"token": token})

    connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=120)
    headers = {"Authorization": f"Bearer {token}", "Content-Length": str(len(body))}
    connection.request("POST", f"/{REPOSITORY}.git/git-receive-pack", body[:-1], headers)
    if IS_CONTROL:
        time.sleep(0.5)
        revoke_token()
    connection.send(body[-1:])
    response = connection.getresponse()
    if not IS_CONTROL:
        time.sleep(0.2)
        revoke_token()
    revoked_at = time.monotonic()
    # A read settles any proposal of the ref that a replica has voted for.
    oids_after_revocation = {cluster.read_main(node, REPOSITORY)[1] for node in NODES}
    assert oids_after_revocation == {old_oid}, "the validation ended before the revocation"
    report = response.read().decode(errors="replace")
    delay_seconds = time.monotonic() - revoked_at
    is_overwritten = cluster.read_main("east-1", REPOSITORY)[1] == new_oid
    return not is_overwritten, f"{delay_seconds:.1f} s after the 204: report={report!r}, is_overwritten={is_overwritten}"


run_test(test_revocation)
