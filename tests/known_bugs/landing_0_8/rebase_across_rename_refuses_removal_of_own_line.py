"""A rebase is a conflict if one commit adds a line, the next removes it, and the branch has only renamed the file.

`check_renamed_edits` takes the rename, which creates the new path without that line, for an earlier removal. Git and release 0.7.0
land the source. With --control, there is no rename.
"""

from branch_support import Project
from landing_support import IS_CONTROL
from support import Cluster, Verdict, run_test

CONTENT = "".join(f"line {index}\n" for index in range(20))


def run_scenario(cluster: Cluster) -> Verdict:
    project = Project(cluster, {"parser.py": CONTENT})
    if not IS_CONTROL:
        project.run_git("mv", "parser.py", "reader.py")
    project.commit_files("Reorganize", {"other": "1\n"})
    project.push_main()
    project.commit_on(project.base_oid, "Fix the parser", {"parser.py": f"print('debug')\n{CONTENT}", "notes": "1\n"})
    source_oid = project.commit_files("Remove the debug output", {"parser.py": CONTENT})
    project.run_git("rebase", "--quiet", project.fetch_main())
    status, body = project.try_landing(source_oid)
    return status == 201, f"Git rebases the source, and the landing has status={status}, body={body}"


run_test(run_scenario, "--set", "worker_threads=2", "--set", "group_count=4")
