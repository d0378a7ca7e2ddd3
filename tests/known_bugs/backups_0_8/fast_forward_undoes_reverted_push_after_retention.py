"""B801: a repeated `repo import --fast-forward` fails for `retention`, and then undoes a reset and a deletion.

After the import, a client pushes `main` and a new branch to the source and to the repository. It then resets and deletes
them only in the repository, whose refs thus equal the checkpoint again. The nodes have a `retention` of 5 s.
With --control, the import does not wait for its end.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin, check_program, describe_result, run_admin
from support import Cluster, Verdict, run_test, wait_until


def list_refs(cluster: Cluster) -> dict[str, str]:
    return {entry["name"]: entry["oid"] for entry in cluster.call_api("east-1", "GET", "repos/acme/app/refs")[1]["refs"]}


def test_import(cluster: Cluster) -> Verdict:
    source = cluster.root_directory / "source"
    check_program("git", "init", "--quiet", "--initial-branch=main", source)
    check_program("git", "-C", source, "commit", "--allow-empty", "--message=First")
    check_admin(cluster, "repo", "import", "acme/app", source)
    check_program("git", "-C", source, "commit", "--allow-empty", "--message=Second")
    check_program("git", "-C", source, "branch", "topic")
    url = f"http://x:{cluster.issue_token('acme/app', ['refs/heads/*'])}@{cluster.addresses['east-1']}/acme/app.git"
    check_program("git", "-C", source, "push", "--quiet", url, "main", "topic")
    check_program("git", "-C", source, "push", "--quiet", url, "+main~:refs/heads/main", ":refs/heads/topic")
    expected = list_refs(cluster)

    def collect_history() -> bool:
        run_admin(cluster, "repo", "gc", "acme/app")
        return not any(check_admin(cluster, "repo", "history", "acme/app", f"refs/heads/{name}") for name in ("main", "topic"))

    assert IS_CONTROL or wait_until(collect_history, 90), "the ref history is not empty after 90 s"
    result = run_admin(cluster, "repo", "import", "acme/app", source, "--fast-forward")
    actual = list_refs(cluster)
    names = sorted(name for name in {*expected, *actual} if expected.get(name) != actual.get(name))
    return not names, f"undone_refs={names}, {describe_result(result)}"


run_test(test_import, *CLUSTER_OPTIONS, "--set", "retention=5s")
