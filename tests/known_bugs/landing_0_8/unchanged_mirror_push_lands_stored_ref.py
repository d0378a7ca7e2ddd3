"""B1281: `git push --mirror` from an unchanged `git clone --mirror` lands a stored ref on its branch.

Trigger: an admin token stores refs/land/main. A token with `write` for refs/heads/* clones with --mirror, and pushes back.
With --wildcard, the token has `write` for refs/* and `land` for main, and pushes the refspec refs/*:refs/*.
Expected: refs/heads/main is unchanged, because the clone equals the repository.
Actual: the push exits with 0, and has landed the stored commit on refs/heads/main.
Control: the stored ref is refs/review/main. The push may fail.
"""

import sys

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

IS_WILDCARD = "--wildcard" in sys.argv


def test_mirror_push(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, mirror = create_source(cluster.root_directory / "source"), cluster.root_directory / "mirror"
    check_program("git", "-C", source, "push", build_git_url(cluster), "main")
    (source / "file").write_text("text")
    check_program("git", "-C", source, "add", "file")
    check_program("git", "-C", source, "commit", "--message", "Add a file")
    check_program("git", "-C", source, "push", build_git_url(cluster), f"HEAD:refs/{'review' if IS_CONTROL else 'land'}/main")
    scope = {"write": ["refs/*"], "land": [MAIN]} if IS_WILDCARD else {"write": ["refs/heads/*"]}
    token = cluster.call_api("east-1", "POST", "tokens", {"repository": REPOSITORY, "ttl_seconds": 600, **scope})[1]["token"]
    url, expected_oid = build_git_url(cluster, token=token), list_refs(cluster)[MAIN]
    check_program("git", "clone", "--mirror", url, mirror)
    result = run_program("git", "-C", mirror, "push", url, "refs/*:refs/*" if IS_WILDCARD else "--mirror")
    oid = list_refs(cluster)[MAIN]
    return oid == expected_oid, f"main={oid}, expected {expected_oid}; {describe_result(result).replace(token, 'TOKEN')}"


run_test(test_mirror_push, *THREAD_OPTIONS)
