"""A rebase exceeds `max_landing_cost` after 2,000 commits of the branch have each replaced 300 other lines of its file.

Those commits have no line hashes in the index, so the landing merges its edit with each of them.
With --control, each commit replaces 100 lines.
"""

import subprocess

from branch_support import Project
from landing_support import IS_CONTROL
from support import Cluster, Verdict, run_test

COMMIT_COUNT = 2000
REPLACED_LINE_COUNT = 100 if IS_CONTROL else 300


def test_landing(cluster: Cluster) -> Verdict:
    lines = [f"{index}\n" for index in range(6000)]
    project = Project(cluster, {"file": "".join(lines)})
    source_lines = [f"source {line}" if index < 2000 and index % 5 == 0 else line for index, line in enumerate(lines)]
    source_oid = project.commit_on(project.base_oid, "Edit 400 lines", {"file": "".join(source_lines)})
    commands = [f"reset refs/heads/busy\nfrom {project.base_oid}\n"]
    for number in range(COMMIT_COUNT):
        lines[3000 : 3000 + REPLACED_LINE_COUNT] = [f"{number}.{index}\n" for index in range(REPLACED_LINE_COUNT)]
        commands.append(f"commit refs/heads/busy\ncommitter A <a@example.com> {number} +0000\ndata <<END\n{number}\nEND\n")
        commands.append(f"M 100644 inline file\ndata <<END\n{''.join(lines)}END\n")
    subprocess.run(["git", "-C", project.directory, "fast-import", "--quiet"], input="".join(commands), text=True, check=True)
    project.checkout_commit("busy")
    project.push_main()
    for _ in range(4):
        status, body = project.try_landing(source_oid)
        if status == 201:
            break
    return status == 201, f"last of up to 4 landings: status={status}, body={body}"


run_test(test_landing, "--set", "worker_threads=2")
