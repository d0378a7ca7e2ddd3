"""An export writes a repository's bundle and settings atomically.

Trigger: a repository is exported, and is then replaced by one with another object format. The next export is killed as
soon as it has replaced the bundle, before it writes the JSON file.
Control: the export is not killed.

Expected: a restore gives the earlier or the later repository.
Actual: the earlier bundle is gone, and the later one has the earlier settings, so neither can be restored.
"""

import subprocess
import time

from api_leads_support import ENVIRONMENT, IS_CONTROL, SMALL_CLUSTER, build_admin_command, call_expecting, describe_result
from api_leads_support import list_refs, run_program
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_killed_export(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    export_command = build_admin_command(cluster, "repo", "export", export_directory)
    cluster.create_repository(REPOSITORY)
    cluster.commit_file("east-1", REPOSITORY, None, "file", "earlier")
    valid_refs = [list_refs(cluster, REPOSITORY)]
    run_program(*export_command)
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
    call_expecting(cluster, 201, "east-1", "PUT", f"repos/{REPOSITORY}", {"object_format": "sha256"})
    cluster.commit_file("east-1", REPOSITORY, None, "file", "later")
    valid_refs.append(list_refs(cluster, REPOSITORY))

    bundle_file = export_directory / f"{REPOSITORY}.bundle"
    old_inode, deadline = bundle_file.stat().st_ino, time.monotonic() + 30
    process = subprocess.Popen(export_command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not IS_CONTROL and process.poll() is None and time.monotonic() < deadline:
        if bundle_file.exists() and bundle_file.stat().st_ino != old_inode:
            process.kill()
    export_exit_code = process.wait(30)
    call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{REPOSITORY}")
    result = run_program(*build_admin_command(cluster, "repo", "restore", export_directory, REPOSITORY), check=False)
    return list_refs(cluster, REPOSITORY) in valid_refs, f"export exit_code={export_exit_code}; restore: {describe_result(result)}"


run_test(test_killed_export, *SMALL_CLUSTER)
