"""A repository whose refs the server has accepted must be clonable and exportable with default settings.

Trigger: 460,000 branches in a SHA-256 repository, or 680,000 with `--sha1`. Both are below a third of the default
`max_refs_size`. Git sends one `want` line per ref, of 74 or 50 bytes, also if the refs have equal values.
Expected: the server answers the pack request of `git clone`.
Actual: `git clone` and `refquorum repo export` fail with "the request exceeds the limit max_request_size=33554432".
Control: 20,000 fewer branches, so that the `want` lines have less than 32 MiB.
"""

import subprocess
import sys

from clients_support import GIT_ENVIRONMENT, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/monorepo"
BATCH_SIZE = 20_000


def test_clone(cluster: Cluster) -> Verdict:
    object_format, ref_count = ("sha1", 680_000) if "--sha1" in sys.argv else ("sha256", 460_000)
    ref_count -= BATCH_SIZE if "--control" in sys.argv else 0
    status, body = cluster.call_api("east-1", "PUT", f"repos/{REPOSITORY}", {"object_format": object_format})
    assert status == 201, f"repository creation: status={status}, body={body}"
    oid = cluster.commit_file("east-1", REPOSITORY, None, "README", "text")
    for batch_index in range(ref_count // BATCH_SIZE):
        names = [f"refs/heads/agents/{batch_index}/{index}" for index in range(BATCH_SIZE)]
        request = {"updates": [{"name": name, "old_oid": None, "new_oid": oid} for name in names]}
        status, body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/ref-transactions", request)
        assert status == 200, f"transaction {batch_index}: status={status}, body={body}"

    address = cluster.addresses["east-1"]
    url = f"http://git:{cluster.admin_token}@{address}/{REPOSITORY}.git"
    clone = run_git(cluster.root_directory, "clone", "--quiet", "--mirror", "--ref-format=reftable", url, "clone", check=False)
    message = f"ref_count={ref_count}, clone exit code={clone.returncode}, stderr={clone.stderr.strip()!r}"
    if clone.returncode:
        environment = {**GIT_ENVIRONMENT, "REFQUORUM_URL": f"http://{address}", "REFQUORUM_TOKEN": cluster.admin_token}
        command = [cluster.binary, "repo", "export", str(cluster.root_directory / "export"), REPOSITORY]
        export = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=120)
        message += f", export exit code={export.returncode}, output={(export.stdout + export.stderr).strip()[-300:]!r}"
    return clone.returncode == 0, message


run_test(test_clone)
