"""B1061: a `PATCH` with an `Idempotency-Key` that changes no setting makes every later `import --fast-forward` fail.

Only imports write to the refs. The history has had a purge, so the age of the checkpoint does not matter.
With --control, the request has no key.
"""

from __future__ import annotations

import json
import urllib.request
import uuid

from cluster_support import REPOSITORY
from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_mirror(cluster: Cluster) -> Verdict:
    source = str(cluster.root_directory / "source")
    cluster.run_git("init", "--initial-branch=main", source)
    cluster.run_git("-C", source, "-c", "user.name=A", "-c", "user.email=a@example.com", "commit", "--allow-empty", "--message=Change")
    check_admin(cluster, "repo", "import", REPOSITORY, source)
    status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/gc", {"retention_seconds": 0})
    assert status == 200, f"collection: status={status}, body={body}"
    headers = {"Authorization": f"Bearer {cluster.admin_token}", "Content-Type": "application/json"}
    if not IS_CONTROL:
        headers["Idempotency-Key"] = uuid.uuid4().hex
    url = f"http://{cluster.addresses['east-1']}/api/v1/repos/{REPOSITORY}"
    request = urllib.request.Request(url, json.dumps({"read_only": False}).encode(), headers, method="PATCH")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).close()
    cluster.run_git("-C", source, "branch", "topic")
    result = run_admin(cluster, "repo", "import", REPOSITORY, source, "--fast-forward")
    return result.returncode == 0, describe_result(result)


run_test(test_mirror, *CLUSTER_OPTIONS)
