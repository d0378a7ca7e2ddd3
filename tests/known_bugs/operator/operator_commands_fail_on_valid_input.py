"""Four small deviations of the operator's commands from docs/operations.md.

1. `--skip-invalid-refs` does not omit a ref of more than 32 components, so the import fails.
2. `repo restore --overwrite` of an empty repository's export fails, because it deletes the default branch.
3. with `limits.max_refs_per_push` below 5,000, no repository with more refs than the limit can be restored.
4. `token revoke` with two tokens on standard input exits with 0, and leaves the second one valid.
Expected: the commands of cases 1 to 3 succeed. In case 4 both tokens are revoked, or the command fails.
With --control the ref has 31 components, the repository has no default branch, there are 900 refs and one token.
"""

from operator_support import (
    IS_CONTROL, check_admin, create_source, describe_result, get_git_url, run_admin, run_git, run_program,
)
from support import Cluster, Verdict, run_test


def test_valid_input(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source"), cluster.root_directory / "backup"
    run_git(source, "branch", "/".join("d" * (29 if IS_CONTROL else 33)))
    results = {1: run_admin(cluster, "repo", "import", "acme/deep", source, "--skip-invalid-refs")}

    cluster.create_repository("acme/empty")
    check_admin(cluster, "repo", "export", export_directory, "acme/empty")
    run_git(source, "push", get_git_url(cluster, "acme/empty"), "main:topic" if IS_CONTROL else "main")
    results[2] = run_admin(cluster, "repo", "restore", export_directory, "acme/empty", "--overwrite")

    cluster.create_repository("acme/refs")
    oid = cluster.commit_file("east-1", "acme/refs", None, "file", "1")
    for batch in range(1 if IS_CONTROL else 2):
        updates = [{"name": f"refs/tags/{batch}-{index}", "old_oid": None, "new_oid": oid} for index in range(900)]
        assert cluster.call_api("east-1", "POST", "repos/acme/refs/ref-transactions", {"updates": updates})[0] == 200
    check_admin(cluster, "repo", "export", export_directory, "acme/refs")
    check_admin(cluster, "repo", "delete", "acme/refs")
    results[3] = run_admin(cluster, "repo", "restore", export_directory, "acme/refs")
    failures = [f"case {number}: {describe_result(result)}" for number, result in results.items() if result.returncode]

    tokens = [cluster.issue_token("acme/empty", []) for _ in range(1 if IS_CONTROL else 2)]
    result = run_program(cluster.binary, "token", "revoke", "--dir", cluster.directory, input_text="\n".join(tokens))
    statuses = [cluster.call_api("east-1", "GET", "repos/acme/empty/refs", token=token)[0] for token in tokens]
    if result.returncode == 0 and 200 in statuses:
        failures.append(f"case 4: {describe_result(result)}, statuses of the tokens={statuses}")
    return not failures, "; ".join(failures) or "all four cases passed"


run_test(test_valid_input, "--set", "worker_threads=2", "--set", "limits.max_refs_per_push=1000")
