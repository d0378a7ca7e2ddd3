"""After a successful purge, no file of any node holds an object of the repository.

Trigger: a repository is purged while a push to it, such as an import, is being validated. No fault is injected.
Control: the purge follows the push.

Expected: once the purge has answered 204 and the push has ended, no file contains the pushed secret.
Actual: the push fails, but stores its pack in the purged repository and copies it to other replicas. The bytes
stay in their files, and a further purge answers 404.
"""

import http.client
import os
import time

from catalog_support import IS_CONTROL, MAIN, build_slow_pack, call_expecting, find_files_containing
from support import Cluster, Verdict, encode_push, run_test, wait_until

REPOSITORY = "acme/app"


def test_purge(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    # Deflate stores random bytes unchanged.
    secret = os.urandom(2000)
    oid, pack = build_slow_pack(secret)
    connection = http.client.HTTPConnection(cluster.addresses["east-1"], timeout=120)
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    connection.request("POST", f"/{REPOSITORY}.git/git-receive-pack", encode_push(MAIN, None, oid, pack), headers)
    response = connection.getresponse()
    report = response.read() if IS_CONTROL else b""
    time.sleep(0.2)
    call_expecting(cluster, 204, "west-1", "DELETE", f"repos/{REPOSITORY}?purge=true")
    report += response.read()
    find_secret = lambda: find_files_containing(cluster.directory / "nodes", secret[1000:1032])
    files = find_secret()
    status = cluster.call_api("west-1", "DELETE", f"repos/{REPOSITORY}?purge=true")[0]
    wait_until(lambda: not find_secret(), 30)
    return not files, f"report={report!r}; files with the secret={files}; second purge: status={status}; 30 s later={find_secret()}"


run_test(test_purge)
