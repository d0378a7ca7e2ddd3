"""A rebase restores a reverted test if the source has deleted the adjacent one before.

The branch adds a test before the last one, and reverts that. The source deletes the last test, and then adds the same test.
Expected: a conflict. With --control, the source deletes the first test instead.
"""

from branch_support import Project
from landing_support import IS_CONTROL, read_file
from support import Cluster, Verdict, run_test


def encode_tests(numbers: list[int]) -> dict[str, str]:
    return {"file": "".join(f"#[test]\nfn t{number}() {{\n    init();\n    run();\n}}\n\n" for number in numbers)}


def test_landing(cluster: Cluster) -> Verdict:
    project = Project(cluster, encode_tests([1, 2, 3, 4]))
    project.push_commit("Add a test", encode_tests([1, 2, 3, 9, 4]))
    project.push_commit("Revert", encode_tests([1, 2, 3, 4]))
    first_oid = project.commit_on(project.base_oid, "Delete a test", encode_tests([2, 3, 4] if IS_CONTROL else [1, 2, 3]))
    second_oid = project.commit_on(first_oid, "Add a test", encode_tests([2, 3, 9, 4] if IS_CONTROL else [1, 2, 3, 9]))
    status, body = project.try_landing(second_oid)
    is_restored = "fn t9" in (read_file(cluster, "file") or "")
    return status in (201, 409) and not is_restored, f"status={status}, body={body}, is_restored={is_restored}"


run_test(test_landing, "--set", "worker_threads=2")
