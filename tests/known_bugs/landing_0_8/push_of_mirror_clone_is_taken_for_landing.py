"""B1282: beside a stored ref under refs/land/, `git push --mirror` from a `git clone --mirror` updates no ref.

Trigger: an admin token stores refs/land/main. A token with `write` for refs/* and `land` for main clones with --mirror,
creates a branch, and pushes with --mirror.
Expected: the branch is created, as on release 0.7.0.
Actual: every ref gets "a push to refs/land/BRANCH cannot update other refs; try --no-follow-tags".
Control: the clone deletes its refs/land/main before the push.
"""

from cluster_support import (
    IS_CONTROL,
    MAIN,
    REPOSITORY,
    THREAD_OPTIONS,
    build_git_url,
    check_program,
    create_source,
    describe_result,
    list_refs,
    run_program,
)
from support import Cluster, Verdict, run_test


def test_mirror_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, mirror = create_source(cluster.root_directory / "source"), cluster.root_directory / "mirror"
    check_program("git", "-C", source, "push", build_git_url(cluster), "main", "main:refs/land/main")
    request = {"repository": REPOSITORY, "ttl_seconds": 600, "write": ["refs/*"], "land": [MAIN]}
    token = cluster.call_api("east-1", "POST", "tokens", request)[1]["token"]
    check_program("git", "clone", "--mirror", build_git_url(cluster, token=token), mirror)
    check_program("git", "-C", mirror, "branch", "topic", "main")
    if IS_CONTROL:
        check_program("git", "-C", mirror, "update-ref", "-d", "refs/land/main")
    result = run_program("git", "-C", mirror, "push", "--mirror")
    refs = list_refs(cluster)
    return "refs/heads/topic" in refs, f"refs={list(refs)}; {describe_result(result)}"


run_test(test_mirror_push, *THREAD_OPTIONS)
