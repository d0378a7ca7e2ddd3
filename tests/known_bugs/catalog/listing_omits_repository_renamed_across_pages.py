"""A listing of several pages omits a repository that is renamed from a later page into an earlier one.

Trigger: a client reads the first page of three repositories, the last repository is renamed to the first name, and the client continues.
Expected: the pages together have the ids of all three repositories.
Actual: they lack the renamed one. `repo export` lists twice, so it omits a repository only after two renames during one export.
With --control the new name stays on the last page.
"""

import sys

from support import Cluster, Verdict, run_test


def test_pages(cluster: Cluster) -> Verdict:
    for name in ["acme/b", "acme/c", "acme/d"]:
        cluster.create_repository(name)
    expected_ids = set(cluster.call_api("east-1", "GET", "repos/acme")[1]["ids"])
    page = cluster.call_api("east-1", "GET", "repos/acme?limit=2")[1]
    new_name = "acme/e" if "--control" in sys.argv else "acme/a"
    assert cluster.call_api("east-1", "POST", "repos/acme/d/rename", {"name": new_name})[0] == 200
    listed_ids = set(page["ids"])
    while page["next_start_after"]:
        page = cluster.call_api("east-1", "GET", f"repos/acme?limit=2&start_after={page['next_start_after']}")[1]
        listed_ids.update(page["ids"])
    return listed_ids == expected_ids, f"listed_count={len(listed_ids)}, expected_count={len(expected_ids)}"


run_test(test_pages, "--set", "worker_threads=2")
