"""`repo import` selects a topic branch or an absent branch as the default branch, which cannot be changed later.

Triggers, each with a branch `main` in the source:
1. `HEAD` is detached at the tip of the branch `topic`.
2. A bundle of `--all`, from a repository on `main` whose branch `topic` has the same commit.
3. A bundle of `--branches --tags`, which has no `HEAD`.
Expected: the default branch is `main`.
Actual: it is `topic` in cases 1 and 2, and the absent `master` in case 3, so that clones check out nothing. The import
takes the guess of `git clone` for the source's `HEAD`, and exits with 0.
With --control `HEAD` is detached at a commit without a branch, and the bundles have a `HEAD` that only `main` equals.
"""

from operator_support import IS_CONTROL, check_admin, create_source, get_settings, run_git
from support import Cluster, Verdict, run_test


def test_default_branch(cluster: Cluster) -> Verdict:
    directory = cluster.root_directory
    detached, attached = create_source(directory / "detached"), create_source(directory / "attached")
    run_git(detached, "branch", "topic", "main~1")
    run_git(detached, "checkout", "--detach", "main~2" if IS_CONTROL else "topic")
    run_git(attached, "branch", "topic", "main~1" if IS_CONTROL else "main")
    run_git(attached, "bundle", "create", directory / "all.bundle", "--all")
    run_git(attached, "bundle", "create", directory / "branches.bundle", "--branches", "HEAD" if IS_CONTROL else "--tags")
    branches = {}
    for name in ["detached", "all.bundle", "branches.bundle"]:
        check_admin(cluster, "repo", "import", f"acme/{name}", directory / name)
        branches[name] = get_settings(cluster, f"acme/{name}")["default_branch"]
    return set(branches.values()) == {"main"}, f"default branches={branches}"


run_test(test_default_branch, "--set", "worker_threads=2")
