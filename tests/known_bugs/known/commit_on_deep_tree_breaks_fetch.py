"""A new commit on a too-deep tree of release 0.1.0 is acknowledged, and breaks `git fetch` in a repaired repository.

Needs REFQUORUM_TEST_OLD_BINARY.
Trigger: 0.1.0 accepts two pushes of 1,100 tree levels each. After the upgrade the operator deletes that branch, as
docs/operations.md says, and clones work again. An agent then commits a file with the deleted tip as `parent_oid`.
Expected: the commit is rejected, or stock Git can fetch it.
Actual: 201, and `git fetch` fails in every existing clone. `repo verify` succeeds, and no gauge reports the ref.
With --control each of the two pushes has 500 levels.
"""

import time

from known_support import (
    IS_CONTROL, REPOSITORY, THREAD_OPTIONS, build_commit_request, build_git_url, check_program, read_metric, run_admin,
    run_program, start_old_release, update_refs, upgrade_cluster,
)
from support import (
    NODES, Cluster, PackEncoder, Verdict, compute_oid, encode_commit, encode_push, encode_tree_entry, run_test, wait_until,
)

DEEP_REF = "refs/heads/deep"


def test_commit_on_deep_tree(cluster: Cluster) -> Verdict:
    start_old_release(cluster)
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "1")
    entry, tip_oid = encode_tree_entry("100644", "file", compute_oid("blob", b"1")), None
    for _ in range(2):
        encoder = PackEncoder()
        for _ in range(500 if IS_CONTROL else 1100):
            encoder.add_object("tree", entry)
            tree_oid = compute_oid("tree", entry)
            entry = encode_tree_entry("40000", "d", tree_oid)
        commit = encode_commit(tree_oid, [tip_oid] if tip_oid else [], "Nest the tree")
        encoder.add_object("commit", commit)
        request = encode_push(DEEP_REF, tip_oid, compute_oid("commit", commit), encoder.finish_pack())
        report = cluster.push_pack("east-1", REPOSITORY, "", request)
        assert f"ok {DEEP_REF}" in report, f"push to 0.1.0: report={report!r}"
        tip_oid = compute_oid("commit", commit)
    upgrade_cluster(cluster)
    time.sleep(5)
    update_refs(cluster, "east-1", [(DEEP_REF, tip_oid, None)])
    assert wait_until(lambda: run_admin(cluster, "repo", "verify", REPOSITORY).returncode == 0, 30), "verify still fails"
    clone_directory = cluster.root_directory / "first"
    check_program("git", "clone", "--quiet", build_git_url(cluster), clone_directory)
    wait_until(lambda: not any(read_metric(cluster, node, "refquorum_unclonable_repositories") for node in NODES), 70)

    request = build_commit_request("refs/heads/agent/work", None, "2", parent_oid=tip_oid)
    status = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/commits", request)[0]
    results = {
        "fetch": run_program("git", "-C", clone_directory, "fetch", "--quiet"),
        "clone": run_program("git", "clone", "--quiet", build_git_url(cluster), cluster.root_directory / "second"),
    }
    errors = {name: " ".join(result.stderr.split())[:90] for name, result in results.items() if result.returncode}
    if not errors:
        return True, f"commit status={status}, and a fetch and a clone succeed"
    time.sleep(20)
    gauges = [read_metric(cluster, node, "refquorum_unclonable_repositories") for node in NODES]
    exit_code = run_admin(cluster, "repo", "verify", REPOSITORY).returncode
    return False, f"commit status={status}, errors={errors}; after 20 s: gauges={gauges}, exit code of verify={exit_code}"


run_test(test_commit_on_deep_tree, *THREAD_OPTIONS)
