"""A token whose key was removed from every node still writes and reads through requests that were already open.

Trigger: a client sends the headers of a ref transaction and of `POST /tokens`, and opens a long poll. The operator then
rotates the token key by the manual's three steps. New requests with the old token get 401. The client sends the bodies.
Expected: 401 for all three requests.
Actual: the transaction commits, the long poll returns a commit that was made after the rotation, and `POST /tokens` returns
a token that the new key has signed and that is valid for ten years.
With --control the client opens its requests after the rotation.
"""

import http.client
import json
import os
import re
import signal
import time
from typing import Any

from operator_support import IS_CONTROL, check_program
from support import NODES, Cluster, Verdict, run_test, wait_until

REPOSITORY = "acme/app"


def test_removed_key(cluster: Cluster) -> Verdict:
    key_file, old_token = cluster.directory / "keys/token-keys.toml", cluster.admin_token
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")

    def run_keys_command(*arguments: str) -> str:
        output = check_program(cluster.binary, "keys", *arguments, "--file", key_file)
        for pid in cluster.get_pids().values():
            os.kill(pid, signal.SIGHUP)
        time.sleep(0.5)
        return output

    def rotate_key() -> None:
        old_id = re.findall('id = "(.*)"', key_file.read_text())[0]
        run_keys_command("promote-token-key", run_keys_command("add-token-key"))
        cluster.admin_token = run_keys_command("admin-token")
        run_keys_command("remove-token-key", old_id)
        path = f"repos/{REPOSITORY}/refs"
        assert wait_until(lambda: all(cluster.call_api(node, "GET", path, token=old_token)[0] == 401 for node in NODES), 10)

    def send_headers(method: str, path: str, body: Any) -> tuple[http.client.HTTPConnection, bytes]:
        encoded_body = b"" if body is None else json.dumps(body).encode()
        connection = http.client.HTTPConnection(cluster.addresses["west-1"], timeout=40)
        connection.putrequest(method, f"/api/v1/{path}")
        connection.putheader("Authorization", f"Bearer {old_token}")
        connection.putheader("Content-Length", str(len(encoded_body)))
        connection.endheaders()
        return connection, encoded_body

    if IS_CONTROL:
        rotate_key()
    update = {"name": "refs/heads/late", "old_oid": None, "new_oid": oid}
    token_request = {"repository": REPOSITORY, "write": ["refs/*"], "ttl_seconds": 10 * 365 * 86400}
    requests = {
        "transaction": send_headers("POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": [update]}),
        "token": send_headers("POST", "tokens", token_request),
        "long_poll": send_headers("GET", f"repos/{REPOSITORY}/refs/heads/main?known_oid={oid}&wait_seconds=30", None),
    }
    if not IS_CONTROL:
        rotate_key()
    cluster.commit_file("east-1", REPOSITORY, oid, "file", "2")
    statuses = {}
    for name, (connection, body) in requests.items():
        connection.send(body)
        response = connection.getresponse()
        statuses[name] = response.status
        if token := json.loads(response.read()).get("token"):
            statuses["read_with_issued_token"] = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/refs", token=token)[0]
    return set(statuses.values()) == {401}, f"statuses={statuses}"


run_test(test_removed_key, "--set", "worker_threads=2")
