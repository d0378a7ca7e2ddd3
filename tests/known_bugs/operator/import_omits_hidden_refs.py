"""`repo import` of a path omits the refs that the source's `transfer.hideRefs` names, and reports success.

Trigger: the source is the bare repository of a Git host, which hides its review refs from clients.
Expected: the import copies those refs, or fails, or lists them as skipped.
Actual: it prints `imported 1 refs` and exits with 0. The hidden ref and the commit that only it reaches are missing.
With --control the source hides no ref.
"""

from operator_support import IS_CONTROL, create_source, describe_result, list_refs, run_admin, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"
HIDDEN_REF = "refs/pull/1/head"


def test_hidden_refs(cluster: Cluster) -> Verdict:
    work_tree, source = create_source(cluster.root_directory / "work"), cluster.root_directory / "app.git"
    run_git(work_tree, "init", "--bare", "--initial-branch=main", source)
    run_git(work_tree, "push", source, "main~1:refs/heads/main", f"main:{HIDDEN_REF}")
    if not IS_CONTROL:
        run_git(source, "config", "transfer.hideRefs", "refs/pull")
    result = run_admin(cluster, "repo", "import", REPOSITORY, source)
    refs = list_refs(cluster, REPOSITORY)
    is_passed = HIDDEN_REF in refs or result.returncode != 0 or "refs/pull" in result.stdout + result.stderr
    return is_passed, f"import: {describe_result(result)}; refs={sorted(refs)}"


run_test(test_hidden_refs, "--set", "worker_threads=2")
