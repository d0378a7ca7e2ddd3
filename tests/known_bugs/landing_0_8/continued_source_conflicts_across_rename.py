"""A source gets a false conflict if it removes a line that it has landed across a rename of the file.

The branch renames the file. A source with the former name adds a line and lands. Its next commit removes that line.
`git rebase` applies that commit. With --control, the branch changes another file instead of the rename.
"""

from branch_support import Project
from landing_support import IS_CONTROL, read_file
from support import Cluster, Verdict, run_test

TEXT = "".join(f"line {index}\n" for index in range(20))


def test_landing(cluster: Cluster) -> Verdict:
    project, path = Project(cluster, {"file": TEXT}), "file" if IS_CONTROL else "renamed"
    if not IS_CONTROL:
        project.run_git("mv", "file", path)
    project.commit_files("Change the branch", {"other": "text\n"})
    project.push_main()
    first_oid = project.commit_on(project.base_oid, "Add a line", {"file": f"debug\n{TEXT}"})
    project.land_commit(first_oid)
    second_oid = project.commit_on(first_oid, "Remove the line", {"file": TEXT})
    project.run_git("rebase", "--quiet", project.fetch_main())
    assert (project.directory / path).read_text() == TEXT, "git rebase has not removed the line"
    status, body = project.try_landing(second_oid)
    return status == 201 and read_file(cluster, path) == TEXT, f"second landing: status={status}, body={body}"


run_test(test_landing, "--set", "worker_threads=2")
