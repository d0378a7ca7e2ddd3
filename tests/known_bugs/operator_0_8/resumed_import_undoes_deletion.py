"""A repeated import creates a deleted branch again if the repository is marked `importing`.

A complete import is followed by one that fails for a blob above `max_object_size`, which leaves the mark. A client then
deletes a branch of the first import. The next import succeeds, because the source has dropped the large blob, and
creates the branch. With --erase, an erasure follows the deletion, and the test passes.
With --control, no import fails.
"""

import sys

from cluster_support import (
    IS_CONTROL,
    REPOSITORY,
    THREAD_OPTIONS,
    build_git_url,
    check_program,
    create_source,
    describe_result,
    list_refs,
    run_admin,
)
from support import Cluster, Verdict, run_test


def test_import(cluster: Cluster) -> Verdict:
    source = create_source(cluster.root_directory / "source")

    def create_branch(name: str, content: str) -> None:
        check_program("git", "-C", source, "checkout", "--quiet", "-b", name)
        (source / name).write_text(content)
        check_program("git", "-C", source, "add", name)
        check_program("git", "-C", source, "commit", "--quiet", "--message", name)
        check_program("git", "-C", source, "checkout", "--quiet", "main")

    create_branch("leak", "secret")
    result = run_admin(cluster, "repo", "import", REPOSITORY, source)
    assert result.returncode == 0, f"first import: {describe_result(result)}"
    if not IS_CONTROL:
        create_branch("large", "x" * (2 << 20))
        result = run_admin(cluster, "repo", "import", REPOSITORY, source)
        assert "max_object_size" in result.stdout + result.stderr, f"second import: {describe_result(result)}"
        check_program("git", "-C", source, "branch", "--delete", "--force", "large")
    check_program("git", "-C", source, "push", build_git_url(cluster), ":refs/heads/leak")
    if "--erase" in sys.argv:
        result = run_admin(cluster, "repo", "gc", REPOSITORY, "--retention", "0s")
        assert result.returncode == 0, f"erasure: {describe_result(result)}"
    result = run_admin(cluster, "repo", "import", REPOSITORY, source)
    names = list(list_refs(cluster))
    return "refs/heads/leak" not in names, f"refs={names} after the last import: {describe_result(result)}"


run_test(test_import, *THREAD_OPTIONS, "--set", "limits.max_object_size=1MiB")
