"""Requests stay within `memory_budget`, and one that needs more than 3/4 of it is rejected.

Trigger: one `POST /commits` of 3 MB with a ref-scoped token. It has 6,000 changes, whose paths have 256 components,
which is the limit. The node has memory_budget=256MiB.
Expected: the resident size of the node grows by less than twice the budget, whatever the response is.
Actual: it grows by about 1.5 GB, which is 500 times the body. A body of max_request_size (32 MiB) would take 16 GB.
Control: the same number of changes and the same body size, with paths of one component.
"""

import json

from stress_support import IS_CONTROL, MemoryWatchdog
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
BUDGET_MIB = 256
CHANGE_COUNT = 6000


def test_commit_memory(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    token = cluster.issue_token(REPOSITORY, ["refs/heads/agents/1/*"])
    suffix = ("-a" if IS_CONTROL else "/a") * 255
    request = {
        "ref": "refs/heads/agents/1/work",
        "old_oid": None,
        "message": "Add files",
        "author": {"name": "A", "email": "a@example.com"},
        "changes": [{"path": f"{index}{suffix}", "content": ""} for index in range(CHANGE_COUNT)],
    }
    body = json.dumps(request).encode()
    watchdog = MemoryWatchdog(cluster.get_pids(), max_resident_mib=3072)
    status, content = cluster.send_request("east-1", "POST", f"/api/v1/repos/{REPOSITORY}/commits", body, token, 120)
    growth_mib = watchdog.get_growth_mib("east-1")
    message = (
        f"body_size={len(body)}, memory_budget={BUDGET_MIB} MiB, resident growth={growth_mib} MiB, "
        f"status={status}, response={content[:120]!r}"
    )
    return growth_mib < 2 * BUDGET_MIB, message


run_test(test_commit_memory, "--set", f"limits.memory_budget={BUDGET_MIB}MiB")
