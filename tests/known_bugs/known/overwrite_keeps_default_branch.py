"""`repo import --overwrite` cannot follow a change of the source's default branch.

Trigger: after a first import, the source of acme/switched changes HEAD from master to a new branch main, and the source of
acme/renamed renames master to main. Both are imported again with --overwrite.
Expected: exit code 0, default branch main, and the branches of the source.
Actual: both fail with "delete it first", and no route changes a default branch.
With --control the sources only gain a commit.
"""

from known_support import IS_CONTROL, THREAD_OPTIONS, check_program, create_source, describe_result, run_admin
from support import Cluster, Verdict, run_test


def test_overwrite(cluster: Cluster) -> Verdict:
    outcomes, expected_branch = {}, "master" if IS_CONTROL else "main"
    for name, change in [("switched", ["switch", "--create", "main"]), ("renamed", ["branch", "--move", "main"])]:
        source = create_source(cluster.root_directory / name, "master")
        assert run_admin(cluster, "repo", "import", f"acme/{name}", source).returncode == 0
        if not IS_CONTROL:
            check_program("git", "-C", source, *change)
        check_program("git", "-C", source, "commit", "--allow-empty", "--message", "Second commit")
        result = run_admin(cluster, "repo", "import", f"acme/{name}", source, "--overwrite")
        print(f"{name}: {describe_result(result)}")
        default_branch = cluster.call_api("east-1", "GET", f"repos/acme/{name}")[1]["default_branch"]
        outcomes[name] = (result.returncode, default_branch.removeprefix("refs/heads/"))
    return set(outcomes.values()) == {(0, expected_branch)}, f"(exit code, default branch)={outcomes}"


run_test(test_overwrite, *THREAD_OPTIONS)
