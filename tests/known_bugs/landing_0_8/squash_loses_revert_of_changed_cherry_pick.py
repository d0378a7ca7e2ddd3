"""A squash restores a reverted line if the source has changed another line of the same edit.

The branch cherry-picks a commit that adds two lines, and reverts it. The source's next commit changes one of those lines.
Expected: a conflict, as for a rebase. With --control, the next commit changes another file.
"""

from branch_support import Project
from landing_support import IS_CONTROL, read_file
from support import Cluster, Verdict, run_test

TEXT = "".join(f"line {index}\n" for index in range(20))


def test_landing(cluster: Cluster) -> Verdict:
    project, edit = Project(cluster, {"file": TEXT}), {"file": f"debug\n{TEXT}reverted\n"}
    project.push_commit("Add two lines", edit)
    project.push_commit("Revert", {"file": TEXT})
    first_oid = project.commit_on(project.base_oid, "Add two lines", edit)
    second_oid = project.commit_on(first_oid, "Continue", {"other": "text\n"} if IS_CONTROL else {"file": f"trace\n{TEXT}reverted\n"})
    status, body = project.try_landing(second_oid, "squash")
    is_restored = "reverted" in (read_file(cluster, "file") or "")
    return status in (201, 409) and not is_restored, f"status={status}, body={body}, is_restored={is_restored}"


run_test(test_landing, "--set", "worker_threads=2")
