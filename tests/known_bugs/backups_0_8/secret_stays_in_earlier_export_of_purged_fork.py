"""B958: the search in step 5 of "Remove a leaked secret" misses a purged fork that only release 0.7.0 has exported.

REFQUORUM_TEST_0_7_BINARY is the path of that release. With --control, the tested binary exports the fork.
"""

from __future__ import annotations

import json
import os

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, run_program
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
FORK = "acme/task"


def test_search(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "secret", "password")
    check_admin(cluster, "repo", "fork", REPOSITORY, FORK)
    check_admin(cluster, "repo", "export", export_directory, binary="" if IS_CONTROL else os.environ["REFQUORUM_TEST_0_7_BINARY"])
    check_admin(cluster, "repo", "purge", FORK)
    output = check_admin(cluster, "repo", "gc", REPOSITORY, "--retention", "0s", "--json")
    origin_id = json.loads(check_admin(cluster, "repo", "show", REPOSITORY, "--json"))["origin_id"]
    for repository_id in [origin_id, *json.loads(output).get("purged_relative_ids", [])]:
        output += run_program("grep", "-RlF", "--include=*.json", "-e", repository_id, export_directory).stdout
    return FORK in output, f"the erasure and the search {'name' if FORK in output else 'omit'} {FORK}"


run_test(test_search, *CLUSTER_OPTIONS, "--set", "group_count=4")
