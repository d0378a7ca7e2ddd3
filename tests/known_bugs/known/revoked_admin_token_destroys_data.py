"""A revoked admin token runs `cluster recover`, which deletes an acknowledged commit and the revocation itself.

Trigger: west-2 and far-1 are cut off while an admin token is revoked and a commit is acknowledged. The disk of east-1 is
then replaced, and east-2 and west-1 are cut off. Only one disk is lost. The revoked token calls `POST /cluster/recover`.
Expected: the call is rejected or refused, and after the partition the commit is readable and the token gets 401.
Actual: 200. After the partition `main` has its earlier value on all nodes, and the revoked token works again.
With --control west-2 and far-1 are cut off only after the revocation.
"""

import time

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, call_until_answered, check_program
from support import NODES, Cluster, Verdict, run_test


def test_recovery_with_revoked_token(cluster: Cluster) -> Verdict:
    key_file = cluster.directory / "keys" / "token-keys.toml"
    revoked_token = check_program(cluster.binary, "keys", "admin-token", "--file", key_file, "--ttl", "1day")
    cluster.create_repository(REPOSITORY)
    first_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_dev("partition", "west-2,far-1")
    assert call_until_answered(cluster, "east-1", "POST", "tokens/revoke", {"token": revoked_token})[0] == 204
    time.sleep(1.5)
    cluster.run_dev("partition", "west-2,far-1")
    acknowledged_oid = cluster.commit_file("east-1", REPOSITORY, first_oid, "file", "2")

    # A stop of the isolated nodes discards the peer messages that the partition has only delayed.
    cluster.kill_nodes(["east-1", "west-2", "far-1"])
    cluster.erase_disk("east-1")
    cluster.run_dev("partition", "east-2,west-1")
    cluster.start_nodes(["east-1", "west-2", "far-1"])
    time.sleep(6)
    status_code = cluster.call_api("west-2", "GET", "cluster", token=revoked_token)[0]
    request = {"lost_nodes": ["east-2", "west-1"], "accept_data_loss": True}
    recovery_status = cluster.call_api("west-2", "POST", "cluster/recover", request, revoked_token)[0]
    time.sleep(6)
    cluster.run_dev("heal")
    cluster.wait_until_ready(NODES, 30)
    time.sleep(5)

    path = f"repos/{REPOSITORY}/refs/heads/main"
    oids = [call_until_answered(cluster, node, "GET", path)[1].get("oid") for node in NODES]
    commit_status = call_until_answered(cluster, "east-2", "GET", f"repos/{REPOSITORY}/commits/{acknowledged_oid}")[0]
    creation_statuses = [
        call_until_answered(cluster, node, "PUT", f"repos/acme/{node}", token=revoked_token)[0] for node in NODES
    ]
    is_passed = recovery_status != 200 and set(oids) == {acknowledged_oid} and set(creation_statuses) == {401}
    return is_passed, (
        f"revoked token: cluster status={status_code}, recovery={recovery_status}; after the partition: "
        f"nodes with the acknowledged main={oids.count(acknowledged_oid)}, with the earlier main={oids.count(first_oid)}, "
        f"read of the commit by oid={commit_status}, creations with the revoked token={creation_statuses}"
    )


run_test(test_recovery_with_revoked_token, *THREAD_OPTIONS)
