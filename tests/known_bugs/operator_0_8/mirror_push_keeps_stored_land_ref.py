"""`git push --mirror` exits with 0 and keeps a stored ref under `refs/land/`, so an erasure keeps the secret that it reaches.

Trigger: an admin token has pushed the leaked commit to `refs/land/main` without `-o method`, which stores an ordinary ref. For
step 2 of "Remove a leaked secret", the operator pushes a clean repository with `git push --mirror`.
Expected: the push deletes the ref, or is rejected.
Actual: the advertisement hides the ref, so Git sends no command and exits with 0. `repo gc --retention 0s` succeeds, and every
node still serves the secret.
Control: the stored ref is `refs/review/main`.
"""

import os
import subprocess
import sys

from support import Cluster, Verdict, compute_oid, run_test

IS_CONTROL = "--control" in sys.argv
REPOSITORY = "acme/app"
SECRET = "password=correct-horse"
SECRET_OID = compute_oid("blob", SECRET.encode())
STORED_REF = "refs/review/main" if IS_CONTROL else "refs/land/main"


def run_program(cluster: Cluster, *arguments: object) -> str:
    """Requires exit status 0, and returns the standard output."""
    environment = {
        **{name: value for name, value in os.environ.items() if not name.startswith(("REFQUORUM_", "GIT_"))},
        "REFQUORUM_URL": f"http://{cluster.addresses['east-1']}",
        "REFQUORUM_TOKEN": cluster.admin_token,
        "XDG_STATE_HOME": str(cluster.root_directory / "state"),
        "GIT_CONFIG_GLOBAL": os.devnull,
        "no_proxy": "*",
    }
    result = subprocess.run(list(map(str, arguments)), env=environment, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, f"arguments={arguments[1:4]}, exit_status={result.returncode}, stderr={result.stderr!r}"
    return result.stdout


def run_repository_command(cluster: Cluster, *arguments: object) -> str:
    return run_program(cluster, cluster.binary, "repo", *arguments)


def test_mirror_push(cluster: Cluster) -> Verdict:
    clone_directory = cluster.root_directory / "clone"
    url = f"http://git:{cluster.admin_token}@{cluster.addresses['east-1']}/{REPOSITORY}.git"
    cluster.create_repository(REPOSITORY)
    clean_oid = cluster.commit_file("east-1", REPOSITORY, None, "file", "content")
    cluster.commit_file("east-1", REPOSITORY, clean_oid, "secret", SECRET)
    run_program(cluster, "git", "clone", "--bare", url, clone_directory)
    run_program(cluster, "git", "-C", clone_directory, "push", url, f"main:{STORED_REF}")

    run_program(cluster, "git", "-C", clone_directory, "update-ref", "refs/heads/main", clean_oid)
    result = cluster.run_git("-C", str(clone_directory), "push", "--mirror", url)
    if result.returncode and STORED_REF in result.stderr:
        return True, f"the push was rejected for {STORED_REF}"
    assert result.returncode == 0, f"mirror push: stderr={result.stderr!r}"
    run_repository_command(cluster, "gc", REPOSITORY, "--retention", "0s")
    status = cluster.send_request("east-1", "GET", f"/api/v1/repos/{REPOSITORY}/blobs/{SECRET_OID}")[0]
    return status == 404, f"after a mirror push and an erasure, the secret's blob has status={status}, expected 404"


run_test(test_mirror_push, "--set", "worker_threads=2", "--set", "group_count=4")
