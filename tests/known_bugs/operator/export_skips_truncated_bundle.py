"""`repo export` reports a truncated bundle as `unchanged` on every run, and never writes it again.

Trigger: a bundle loses its second half, as after an interrupted copy of the backup to a new volume.
Expected: the next export writes the bundle again, or fails.
Actual: the export compares only the bundle's header, prints `unchanged` and exits with 0. The restore fails.
With --control the bundle stays complete.
"""

import os

from operator_support import IS_CONTROL, check_admin, create_source, describe_result, list_refs, run_admin
from support import Cluster, Verdict, run_test

REPOSITORY = "acme/app"


def test_truncated_bundle(cluster: Cluster) -> Verdict:
    source, export_directory = create_source(cluster.root_directory / "source", 10), cluster.root_directory / "backup"
    check_admin(cluster, "repo", "import", REPOSITORY, source)
    check_admin(cluster, "repo", "export", export_directory)
    expected_refs, bundle_file = list_refs(cluster, REPOSITORY), export_directory / f"{REPOSITORY}.bundle"
    if not IS_CONTROL:
        os.truncate(bundle_file, bundle_file.stat().st_size // 2)
    export_result = run_admin(cluster, "repo", "export", export_directory, REPOSITORY)
    check_admin(cluster, "repo", "delete", REPOSITORY)
    restore_result = run_admin(cluster, "repo", "restore", export_directory, REPOSITORY)
    return export_result.returncode != 0 or list_refs(cluster, REPOSITORY) == expected_refs, (
        f"export: {describe_result(export_result)}; restore: {describe_result(restore_result)}"
    )


run_test(test_truncated_bundle, "--set", "worker_threads=2")
