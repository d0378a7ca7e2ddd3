"""A fetch refspec in the operator's ~/.gitconfig makes `repo import` and `repo export` add refs that do not exist.

Trigger: the widespread global setting `remote.origin.fetch = +refs/pull/*/head:refs/remotes/origin/pr/*`.
Expected: the imported repository and the bundle have exactly the refs of their source.
Actual: both have `refs/remotes/origin/pr/1` too, and both commands exit with 0. They compare with their own temporary
clone instead of the source. No later run reports `unchanged`, so each one copies the whole repository again.
With --control the global configuration is empty.
"""

from operator_support import ENVIRONMENT, IS_CONTROL, check_admin, create_source, list_refs, run_git
from support import Cluster, Verdict, run_test


def test_global_refspec(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source"), cluster.root_directory / "backup"
    run_git(source, "update-ref", "refs/pull/1/head", "main~1")
    check_admin(cluster, "repo", "import", "acme/exported", source)
    config_file = cluster.root_directory / "gitconfig"
    config_file.write_text("" if IS_CONTROL else '[remote "origin"]\nfetch = +refs/pull/*/head:refs/remotes/origin/pr/*\n')
    ENVIRONMENT["GIT_CONFIG_GLOBAL"] = str(config_file)
    check_admin(cluster, "repo", "import", "acme/imported", source)
    check_admin(cluster, "repo", "export", export_directory, "acme/exported")
    imported_names = sorted(list_refs(cluster, "acme/imported"))
    exported_names = sorted(run_git(source, "ls-remote", "--refs", export_directory / "acme/exported.bundle").split()[1::2])
    expected_names = ["refs/heads/main", "refs/pull/1/head"]
    return imported_names == exported_names == expected_names, f"imported={imported_names}, exported={exported_names}"


run_test(test_global_refspec, "--set", "worker_threads=2")
