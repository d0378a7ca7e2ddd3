"""A repository token reads only its own repository, and after a purge no node holds its objects.

Trigger: through east-1, acme/app is renamed and a new acme/app is created. Right after the acknowledgement, an
admin token commits a secret to the new acme/app through far-1 (201). The new acme/app is then purged (204).
No fault is injected. A partition or pause of far-1 widens the time window.
Control: the commit is sent one second later.

Expected: the renamed repository has none of the commit's objects.
Actual: a read token of the renamed repository gets the secret by oid through every node, also after the purge.
"""

import time

from catalog_support import IS_CONTROL, KeepAliveClient, build_commit_request, call_expecting
from support import NODES, Cluster, Verdict, run_test

ATTEMPT_COUNT = 10


def run_attempt(cluster: Cluster, name: str, other_name: str) -> list[int]:
    cluster.create_repository(name)
    cluster.commit_file("east-1", name, None, "file", "1")
    near_client, far_client = KeepAliveClient(cluster, "east-1"), KeepAliveClient(cluster, "far-1")
    assert near_client.call_api("GET", f"repos/{name}")[0] == far_client.call_api("GET", f"repos/{name}")[0] == 200
    assert near_client.call_api("POST", f"repos/{name}/rename", {"name": other_name})[0] == 200
    assert near_client.call_api("PUT", f"repos/{name}")[0] == 201
    time.sleep(1 if IS_CONTROL else 0)
    request = build_commit_request("refs/heads/work", None, "secret", "password")
    status, body = far_client.call_api("POST", f"repos/{name}/commits", request)
    assert status == 201, f"commit: status={status}, body={body}"
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{name}?purge=true")
    token = cluster.issue_token(other_name, [])
    path = f"/api/v1/repos/{other_name}/files/secret?revision={body['tree']}"
    return [cluster.send_request(node, "GET", path, token=token)[0] for node in NODES]


def test_commit(cluster: Cluster) -> Verdict:
    for index in range(ATTEMPT_COUNT):
        statuses = run_attempt(cluster, f"acme/app-{index}", f"public/archive-{index}")
        if 200 in statuses:
            return False, f"attempt {index + 1}: reads of the purged secret in the other repository by node={statuses}"
    return True, f"the other repository had no object of the commit in {ATTEMPT_COUNT} attempts"


run_test(test_commit)
