"""`refquorum repo export` must write a bundle of every repository that the server has accepted.

Trigger: a push creates two refs below `refs/replace/` that replace two commits with each other.
Expected: the export succeeds, as `git clone --mirror` does.
Actual: the export fails with "replace depth too high", because its `git bundle create` applies the replacements.
Control: only one of the two refs is pushed.
"""

import subprocess
import sys

from clients_support import GIT_ENVIRONMENT, create_bare_repository, create_commit, run_git
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_export(cluster: Cluster) -> Verdict:
    cluster.create_repository(REPOSITORY)
    source, address = create_bare_repository(cluster.root_directory / "source"), cluster.addresses["east-1"]
    url = f"http://git:{cluster.admin_token}@{address}/{REPOSITORY}.git"
    first_oid = create_commit(source, "main", [], {"file": "1"})
    second_oid = create_commit(source, "main", [first_oid], {"file": "2"})
    refspecs = [f"{first_oid}:refs/replace/{second_oid}", f"{second_oid}:refs/replace/{first_oid}"]
    run_git(source, "push", url, "main")
    if run_git(source, "push", url, *refspecs[: 1 if "--control" in sys.argv else 2], check=False).returncode:
        return True, "the server has rejected the replace refs"

    environment = {**GIT_ENVIRONMENT, "REFQUORUM_URL": f"http://{address}", "REFQUORUM_TOKEN": cluster.admin_token}
    command = [cluster.binary, "repo", "export", str(cluster.root_directory / "export"), REPOSITORY]
    export = subprocess.run(command, capture_output=True, text=True, env=environment, timeout=120)
    return export.returncode == 0, f"export exit code={export.returncode}, output={export.stdout.strip()[-130:]!r}"


run_test(test_export)
