"""After a successful purge, no data file or log holds an object of any repository of the name, also
not one that an earlier collection removed.

Trigger: a repository with a secret is deleted and its `retention` (5 s here) ends. A new repository has the name.
`DELETE /REPO?purge=true` follows.
Control: the purge comes before the end of the retention.

Expected: after 204, no file of any node contains the secret.
Actual: 204, and the files of all five nodes contain it. No request can erase it any more.
"""

import base64
import os
import time

from catalog_support import IS_CONTROL, MAIN, build_commit_request, call_expecting, find_files_containing
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_purge(cluster: Cluster) -> Verdict:
    # Deflate stores random bytes unchanged. The other repository keeps most of each data file in use.
    secret = os.urandom(2000)
    for repository, content in [("acme/other", os.urandom(100_000)), (REPOSITORY, secret)]:
        cluster.create_repository(repository)
        request = build_commit_request(MAIN, None, "file", "")
        request["changes"] = [{"path": "file", "content_base64": base64.b64encode(content).decode()}]
        call_expecting(cluster, 201, "east-1", "POST", f"repos/{repository}/commits", request)
    find_secret = lambda: find_files_containing(cluster.directory / "nodes", secret[1000:1032])
    time.sleep(1)
    assert find_secret(), "no file contains the secret before the deletion"
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
    cluster.create_repository(REPOSITORY)
    time.sleep(0 if IS_CONTROL else 30)
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}?purge=true")
    files = find_secret()
    return not files, f"after a purge with status 204, {len(files)} files contain the secret: {files[:3]}"


run_test(test_purge, "--set", "retention=5s")
