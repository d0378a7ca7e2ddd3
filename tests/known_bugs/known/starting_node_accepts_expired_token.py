"""A node whose clock is behind accepts an expired token until it hears from its peers.

Trigger: west-1 starts during a partition with its clock 3 hours behind. With an expired admin token, it receives a status
request and the commands of a push. The pack follows the end of the partition.
Expected: both requests are rejected or refused.
Actual: the status gets 200, and the push commits.
With --control the clock of west-1 is correct.
"""

import http.client
import time

from clock_support import OFFSET_SECONDS, restart_with_clock_offset
from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, check_program, list_refs
from support import NODES, Cluster, PackEncoder, Verdict, encode_push, run_test, wait_until

REF_NAME = "refs/heads/expired"


def test_expired_token(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("west-1", REPOSITORY, None, "file", "first")
    key_path = cluster.directory / "keys/token-keys.toml"
    token = check_program(cluster.binary, "keys", "admin-token", "--file", key_path, "--ttl", "1s")
    assert wait_until(lambda: cluster.call_api("east-1", "GET", "cluster", token=token)[0] == 401, 30), "the token has not expired"
    cluster.run_dev("partition", "west-1")
    with restart_with_clock_offset(cluster, ["west-1"], 0 if IS_CONTROL else -OFFSET_SECONDS):
        assert wait_until(lambda: cluster.call_api("west-1", "GET", "cluster")[0] == 200, 60), "west-1 serves no status"
        status = cluster.call_api("west-1", "GET", "cluster", token=token)[0]
        body = encode_push(REF_NAME, None, oid, PackEncoder().finish_pack())
        headers = {"Authorization": f"Bearer {token}", "Content-Length": str(len(body))}
        connection = http.client.HTTPConnection(cluster.addresses["west-1"], timeout=30)
        connection.request("POST", f"/{REPOSITORY}.git/git-receive-pack", body[:-1], headers)
        time.sleep(0.2)
        cluster.run_dev("heal")
        assert cluster.wait_until_ready(NODES, 60), "the nodes are not ready"
        try:
            connection.send(body[-1:])
            report = repr(connection.getresponse().read()[:120])
        except (OSError, http.client.HTTPException) as error:
            report = repr(error)
        has_ref = REF_NAME in list_refs(cluster)
    return status != 200 and not has_ref, f"GET /cluster: status={status}; push: has_ref={has_ref}, report={report}"


run_test(test_expired_token, *THREAD_OPTIONS)
