"""After a successful export, every repository can be restored with its own refs.

Trigger: the repositories `Acme/app` and `acme/app` are exported to a directory in which `Acme` and `acme` are one entry, as on
an SMB share, APFS or exFAT. A symbolic link emulates that, so the script needs no mount.
Control: the directory has no such link.

Expected: both are restored, or the export or the creation of the second name fails.
Actual: the export exits with 0, and the second bundle has replaced the first.
"""

from api_leads_support import IS_CONTROL, SMALL_CLUSTER, build_admin_command, call_expecting, describe_result, list_refs
from api_leads_support import run_program
from support import Cluster, Verdict, run_test

NAMES = ["Acme/app", "acme/app"]


def test_export(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    (export_directory / "acme").mkdir(parents=True)
    if not IS_CONTROL:
        (export_directory / "Acme").symlink_to("acme")
    for name in NAMES:
        if cluster.call_api("east-1", "PUT", f"repos/{name}")[0] in (409, 422):
            return True, f"the creation of {name} is rejected"
        cluster.commit_file("east-1", name, None, "file", name)
    expected_refs = {name: list_refs(cluster, name) for name in NAMES}
    result = run_program(*build_admin_command(cluster, "repo", "export", export_directory, "--jobs", "1"), check=False)
    for name in NAMES:
        call_expecting(cluster, 204, "east-1", "DELETE", f"repos/{name}")
    run_program(*build_admin_command(cluster, "repo", "restore", export_directory), check=False)
    wrong_names = [name for name in NAMES if list_refs(cluster, name) != expected_refs[name]]
    return result.returncode != 0 or not wrong_names, f"export: {describe_result(result)}; not restored with their refs: {wrong_names}"


run_test(test_export, *SMALL_CLUSTER)
