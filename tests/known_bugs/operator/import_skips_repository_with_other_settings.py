"""A repeated `repo import` reports `unchanged` although the default branch or the object format differs.

Triggers: 1. The source's `HEAD` moves to another existing branch between the first import and the last one, which has
`--overwrite`. 2. An empty SHA-256 source is imported into a repository that `repo create` made with SHA-1.
Expected: the settings equal those of the source, or the import fails, as it does if a ref differs too.
Actual: both imports print `unchanged` and exit with 0.
With --control the settings are equal.
"""

from operator_support import IS_CONTROL, check_admin, create_source, get_settings, run_admin, run_git
from support import Cluster, Verdict, run_test


def test_changed_settings(cluster: Cluster) -> Verdict:
    source, empty_source = create_source(cluster.root_directory / "source"), cluster.root_directory / "empty.git"
    default_branch, object_format = ("main", "sha1") if IS_CONTROL else ("develop", "sha256")
    run_git(source, "branch", "develop", "main~1")
    check_admin(cluster, "repo", "import", "acme/app", source)
    run_git(source, "checkout", default_branch)
    run_git(source, "init", "--bare", "--initial-branch=main", f"--object-format={object_format}", empty_source)
    check_admin(cluster, "repo", "create", "acme/empty")
    failures = []
    for repository, path, key, expected in [
        ("acme/app", source, "default_branch", default_branch),
        ("acme/empty", empty_source, "object_format", object_format),
    ]:
        result = run_admin(cluster, "repo", "import", repository, path, "--overwrite")
        if result.returncode == 0 and (actual := get_settings(cluster, repository)[key]) != expected:
            failures.append(f"{' '.join(result.stdout.split())!r} with {key}={actual}, but the source has {expected}")
    return not failures, "; ".join(failures) or "no import reported success with other settings"


run_test(test_changed_settings, "--set", "worker_threads=2")
