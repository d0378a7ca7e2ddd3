"""Every rejection is a linearizable read, and a node without a majority refuses instead of answering wrongly.

Trigger: while far-1 is cut off, a SHA-1 repository is deleted and created again with SHA-256. far-1 then gets a long poll
with an admin token and the acknowledged value of main as `known_oid`.
Control: the new repository has SHA-1 too.

Expected: 200 or 503.
Actual: far-1 parses the oid in the format of the deleted repository, and answers 422 without a barrier.
"""

from api_leads_support import IS_CONTROL, MAIN, SMALL_CLUSTER, call_expecting
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_long_poll(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    call_expecting(cluster, 200, "far-1", "GET", f"repos/{REPOSITORY}")
    cluster.run_dev("partition", "far-1")
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
    call_expecting(cluster, 201, "east-1", "PUT", f"repos/{REPOSITORY}", {"object_format": "sha1" if IS_CONTROL else "sha256"})
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "text")
    status, body = cluster.call_api("far-1", "GET", f"repos/{REPOSITORY}/{MAIN}?wait_seconds=1&known_oid={oid}")
    return status in (200, 503), f"long poll through far-1: status={status}, body={body}"


run_test(test_long_poll, *SMALL_CLUSTER)
