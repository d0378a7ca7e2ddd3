"""One token for `refs/heads/*` uses all of `max_refs_size`, which stops the other agents.

Trigger: with `max_refs_size` at 8 MiB, a token for `refs/heads/*` creates refs until it is rejected.
Expected: another agent can still create a branch and send a keyed commit to its existing branch.
Actual: both get 422 `limit_exceeded`.
With --control the token's pattern is `refs/heads/agents/1/*`.
"""

import itertools

from known_support import IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_commit_request, create_commit, try_update_refs
from support import Cluster, Verdict, run_test

BRANCH = "refs/heads/agents/2/work"


def test_namespace_token(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = create_commit(cluster, "east-1", BRANCH, None, "1")
    token = cluster.issue_token(REPOSITORY, ["refs/heads/agents/1/*" if IS_CONTROL else "refs/heads/*"])
    indexes, ref_count = itertools.count(), 0
    for batch_size in (5000, 500, 50, 5, 1):
        for _ in range(200):
            updates = [(f"refs/heads/agents/1/{next(indexes)}", None, oid) for _ in range(batch_size)]
            if try_update_refs(cluster, "east-1", updates, token)[0] != 200:
                break
            ref_count += batch_size
    other_token = cluster.issue_token(REPOSITORY, ["refs/heads/agents/2/*"])
    creation_status = try_update_refs(cluster, "east-1", [("refs/heads/agents/2/second-branch", None, oid)], other_token)[0]
    request = build_commit_request(BRANCH, oid, "2", idempotency_key="task-1")
    commit_status = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request, other_token)[0]
    return (creation_status, commit_status) == (200, 201), (
        f"the token created {ref_count} refs; another agent's creation={creation_status}, keyed commit={commit_status}"
    )


run_test(test_namespace_token, *THREAD_OPTIONS, "--set", "limits.max_refs_size=8MiB")
