"""A commit request that gets 200 or 201 must have moved its ref.

Trigger: no fault. One POST /commits with an idempotency_key, to a branch whose name the server does not allow:
refs/heads/HEAD (what a script gets from `git rev-parse --abbrev-ref HEAD` on a detached HEAD), or a name with a
component of 300 bytes. With --control, the requests have no idempotency_key.
Expected: 422, as without the key.
Actual: the very first request gets 200 and a commit oid. The ref does not exist, and the next collection deletes the
commit. Each retry gets 200 again.
"""

from core_support import IS_CONTROL, THREAD_OPTIONS
from support import NODES, Cluster, Verdict, run_test

REPOSITORY = "acme/app"
REF_NAMES = ["refs/heads/HEAD", "refs/heads/agents/42/" + "fix-the-parser-" * 20]


def test_keyed_commit(cluster: Cluster) -> Verdict:
    assert cluster.wait_until_ready(NODES)
    cluster.create_repository(REPOSITORY)
    parent_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "0")
    is_correct, results = True, []
    for index, ref_name in enumerate(REF_NAMES):
        request = {
            "ref": ref_name,
            "old_oid": None,
            "parent_oid": parent_oid,
            "message": "Fix the parser",
            "author": {"name": "A", "email": "a@example.com"},
            "changes": [{"path": "file", "content": f"work {index}"}],
            **({} if IS_CONTROL else {"idempotency_key": f"task-{index}"}),
        }
        status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request)
        assert status < 500, f"commit: status={status}, body={body}"
        result = {"ref": ref_name[:32], "commit_status": status}
        if status in (200, 201):
            result["ref_status"], ref = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/{ref_name}")
            is_correct &= ref.get("oid") == body["oid"]
            for node in NODES:
                assert cluster.call_api(node, "POST", f"repos/{REPOSITORY}/gc")[0] == 200
            result["object_status_after_gc"] = cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/{body['oid']}")[0]
        results.append(result)
    return is_correct, str(results)


run_test(test_keyed_commit, *THREAD_OPTIONS)
