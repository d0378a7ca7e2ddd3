"""`repo restore --overwrite` and `repo import --overwrite` delete refs before they know that the push is accepted.

Trigger: between two imports the source renames a branch, and gains a file above `limits.max_object_size`.
Expected: the second import fails, and the repository still has the branch under its old or its new name.
Actual: the import reports only the rejected push. It has deleted the old name and has not created the new one, so no
ref reaches commits that both the source and the repository had.
With --control the new file is small.
"""

import os

from operator_support import IS_CONTROL, check_admin, create_source, describe_result, list_refs, run_admin, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_failed_overwrite(cluster: Cluster) -> Verdict:
    source = create_source(cluster.root_directory / "source")
    oid = run_git(source, "commit-tree", "-p", "main", "-m", "Prepare a release", "main^{tree}")
    run_git(source, "branch", "release", oid)
    check_admin(cluster, "repo", "import", REPOSITORY, source)
    run_git(source, "branch", "--move", "release", "release-1")
    (source / "file").write_bytes(os.urandom(10 if IS_CONTROL else 2 << 20))
    run_git(source, "commit", "--all", "--message", "Replace the file")
    result = run_admin(cluster, "repo", "import", REPOSITORY, source, "--overwrite")
    refs = list_refs(cluster, REPOSITORY)
    return oid in refs.values(), f"import: {describe_result(result)}; refs={sorted(refs)}"


run_test(test_failed_overwrite, "--set", "worker_threads=2", "--set", "limits.max_object_size=1MiB")
