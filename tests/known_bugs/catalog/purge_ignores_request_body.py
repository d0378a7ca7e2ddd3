"""Unknown fields in a body are an error, so that a misplaced option cannot be ignored.

Trigger: `DELETE /REPO?purge=true` with the body {"deleted_only": true}, as the gc route takes its options.
Control: `deleted_only=true` is a query parameter.

Expected: a 4xx answer without any effect, or a purge of the deleted repository only.
Actual: 204, and the live repository is purged for good.
"""

from catalog_support import IS_CONTROL, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_purge(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    query, body = ("purge=true&deleted_only=true", None) if IS_CONTROL else ("purge=true", {"deleted_only": True})
    status = cluster.call_api("east-1", "DELETE", f"repos/{REPOSITORY}?{query}", body)[0]
    result = cluster.read_main("east-1", REPOSITORY)
    return result == (200, oid), f"purge: status={status}; read of the live repository={result}"


run_test(test_purge)
