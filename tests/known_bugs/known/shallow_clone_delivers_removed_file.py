"""A depth-1 clone contains a file that an earlier commit has removed.

Trigger: a tree of 4,200 files with `credentials` is cloned with --depth 1. A commit deletes that file, 20 more commits
follow, and the repository is cloned again with --depth 1 through the same node.
Expected: the second clone has no object of the deleted file.
Actual: `git cat-file` prints its content, and `git fsck` lists dangling objects.
With --control the first clone is omitted.
"""

from known_support import (
    IS_CONTROL, MAIN, REPOSITORY, THREAD_OPTIONS, build_commit_request, build_git_url, check_program, push_root_commit,
    run_program,
)
from support import Cluster, Verdict, compute_oid, run_test

SECRET = b"password=3f9c1a7be2d04c55\n"


def test_shallow_clone_after_removal(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    oid = push_root_commit(cluster, {"credentials": SECRET, **{f"f{index}": b"%d\n" % index for index in range(4200)}})
    url, output_directory = build_git_url(cluster, token=cluster.issue_token(REPOSITORY, [])), cluster.root_directory / "second"
    if not IS_CONTROL:
        check_program("git", "clone", "--quiet", "--bare", "--depth=1", url, cluster.root_directory / "first")
    request = build_commit_request(MAIN, oid, "", changes=[{"path": "credentials", "delete": True}])
    oid = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request)[1]["oid"]
    for index in range(20):
        oid = cluster.commit_file("east-1", REPOSITORY, oid, "file", f"version {index}")
    check_program("git", "clone", "--quiet", "--bare", "--depth=1", url, output_directory)
    content = run_program("git", "-C", output_directory, "cat-file", "blob", compute_oid("blob", SECRET)).stdout
    unreachable_count = check_program("git", "-C", output_directory, "fsck", "--unreachable").count("unreachable")
    return not content, f"content of the file removed 21 commits earlier={content!r}, unreachable objects={unreachable_count}"


run_test(test_shallow_clone_after_removal, *THREAD_OPTIONS)
