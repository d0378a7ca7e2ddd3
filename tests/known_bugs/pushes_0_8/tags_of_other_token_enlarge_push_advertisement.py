"""The tags of one scoped token make each push of every other agent download them all.

Trigger: a token for `refs/tags/ci/*` creates 100,000 tags, which its scope limit allows.
Expected: the push advertisement of a token for `refs/heads/agents/1/*` stays small, as on release 0.7.0. Actual: 7 MB before gzip.
With --control, the refs are under `refs/heads/ci/`.
"""

import sys

from support import Cluster, Verdict, run_test

IS_CONTROL = "--control" in sys.argv
REPOSITORY = "acme/app"
PREFIX = "refs/heads/ci/" if IS_CONTROL else "refs/tags/ci/"
MAX_ADVERTISEMENT_SIZE = 256 << 10


def test_advertisement(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "text")
    ci_token, agent_token = (cluster.issue_token(REPOSITORY, [pattern]) for pattern in (f"{PREFIX}*", "refs/heads/agents/1/*"))
    for batch_index in range(10):
        updates = [{"name": f"{PREFIX}{batch_index}/build-{index}", "old_oid": None, "new_oid": oid} for index in range(10_000)]
        status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", {"updates": updates}, ci_token)
        assert status == 200, f"ref transaction: status={status}, body={body}"
    status, content = cluster.send_request("east-1", "GET", f"/{REPOSITORY}.git/info/refs?service=git-receive-pack", token=agent_token)
    assert status == 200, f"advertisement: status={status}"
    return len(content) <= MAX_ADVERTISEMENT_SIZE, f"advertisement_size={len(content)}"


run_test(test_advertisement, "--set", "worker_threads=2")
