"""B1163: after `retention`, a first `import --fast-forward` cannot resume if it has made a large push and must move a ref.

A push of the source's refs stands for the interrupted import. No ref was deleted or reset. The nodes have a `retention`
of 2 s. With --control, the push has 20 tags instead of 1,100, and so takes no lock.
"""

from __future__ import annotations

import time

from cluster_support import REPOSITORY
from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_program, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_import(cluster: Cluster) -> Verdict:
    source = cluster.root_directory / "source"
    check_program("git", "init", "--initial-branch=main", source)
    check_program("git", "-C", source, "commit", "--allow-empty", "--message=First")
    oid = check_program("git", "-C", source, "rev-parse", "HEAD")
    tag_count = 20 if IS_CONTROL else 1100
    (source / ".git" / "packed-refs").write_text("".join(f"{oid} refs/tags/{index:04}\n" for index in range(tag_count)))
    status, body = cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}", {"transfer_state": "importing"})
    assert status == 201, f"PUT: status={status}, body={body}"
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"
    check_program("git", "-C", source, "push", "--atomic", url, "main", "refs/tags/*:refs/tags/*")
    check_program("git", "-C", source, "commit", "--allow-empty", "--message=Second")
    time.sleep(4)
    result = run_admin(cluster, "repo", "import", REPOSITORY, source, "--fast-forward")
    return result.returncode == 0, describe_result(result)


run_test(test_import, *CLUSTER_OPTIONS, "--set", "group_count=4", "--set", "retention=2s")
