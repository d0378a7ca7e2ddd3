"""Tokens stop at a rename.

Trigger: a repository is renamed, which ends its tokens, and later gets its first name back.
Control: it is deleted and undeleted instead.

Expected: a token from before the first rename gets 401 or 403.
Actual: it reads and writes again.
"""

from catalog_support import IS_CONTROL, MAIN, build_commit_request, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_token(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    token = cluster.issue_token(REPOSITORY, ["refs/heads/*"])
    read_main = lambda: cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/{MAIN}", token=token)[0]
    if IS_CONTROL:
        call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
        assert read_main() == 404
        call_expecting(cluster, 200, "east-1", "POST", f"repos/{REPOSITORY}/undelete")
    else:
        call_expecting(cluster, 200, "east-1", "POST", f"repos/{REPOSITORY}/rename", {"name": "acme/quarantine"})
        assert read_main() == 404
        call_expecting(cluster, 200, "east-1", "POST", "repos/acme/quarantine/rename", {"name": REPOSITORY})
    request = build_commit_request(MAIN, oid, "file", "2")
    statuses = [read_main(), cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request, token)[0]]
    return set(statuses) <= {401, 403}, f"statuses of a read and a commit with the earlier token={statuses}"


run_test(test_token)
