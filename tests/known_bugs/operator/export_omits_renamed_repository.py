"""An export of every repository exits with 0 although it has no copy of one that was renamed during the run.

Trigger: a repository is renamed after the export has listed the names, and before its turn.
Expected: the directory has the repository under one of its names, or the export exits with 1.
Actual: the line of the old name has the undocumented status `absent` and `is_failure: false`. The new name is never
exported, although the repository existed during the whole run.
With --control the repository is renamed before the export.
"""

import subprocess

from operator_support import ENVIRONMENT, IS_CONTROL, check_admin, create_source
from support import Cluster, Verdict, run_test


def test_rename_during_export(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source"), cluster.root_directory / "backup"
    list_file = cluster.root_directory / "sources.txt"
    list_file.write_text("".join(f"acme/{name} {source}\n" for name in [*range(40), "widgets"]))
    check_admin(cluster, "repo", "import", "--list", list_file)

    def rename_repository() -> None:
        assert cluster.call_api("east-1", "POST", "repos/acme/widgets/rename", {"name": "acme/gadgets"})[0] == 200

    if IS_CONTROL:
        rename_repository()
    command = [cluster.binary, "repo", "export", export_directory, "--jobs", "1", "--dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=ENVIRONMENT) as process:
        assert process.stdout and process.stdout.readline(), "the export has printed no result"
        if not IS_CONTROL:
            rename_repository()
        summary = process.communicate(timeout=120)[1].strip()
    bundle_names = [path.name for path in (export_directory / "acme").glob("*dgets.bundle")]
    return process.returncode != 0 or bool(bundle_names), (
        f"exit_code={process.returncode}, summary={summary!r}, bundles of the renamed repository={bundle_names}"
    )


run_test(test_rename_during_export, "--set", "worker_threads=2")
