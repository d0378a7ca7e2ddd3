"""One commit that changes 400 lines of a file gets 422 if 2,000 commits have changed other lines of that file since its base.

An edit with over 1,024 line hashes is searched by its path, so it is merged with each commit of the branch. Release 0.7.0 lands it.
With --control, the commit changes 100 lines.
"""

import subprocess
import sys
import time

from branch_support import Project
from landing_support import IS_CONTROL
from support import Cluster, Verdict, run_test

LINE_COUNT, COMMIT_COUNT, EDIT_COUNT = 6000, 2000, 100 if IS_CONTROL else 400


def run_scenario(cluster: Cluster) -> Verdict:
    lines = [f"package-{index} = 1\n" for index in range(LINE_COUNT)]
    project = Project(cluster, {"lock": "".join(lines)})
    source_lines = [line.replace("= 1", "= 2") if index % 5 == 0 and index < 5 * EDIT_COUNT else line for index, line in enumerate(lines)]
    source_oid = project.commit_files("Update the packages", {"lock": "".join(source_lines)})
    process = subprocess.Popen(["git", "-C", str(project.directory), "fast-import", "--quiet"], stdin=subprocess.PIPE, text=True)
    assert process.stdin
    for index in range(COMMIT_COUNT):
        lines[LINE_COUNT // 2 + index] = f"updated-{index} = 3\n"
        content, parent = "".join(lines), "" if index else f"from {project.base_oid}\n"
        process.stdin.write(f"commit refs/heads/busy\ncommitter A <a@example.com> {1_700_001_000 + index} +0000\ndata 2\nm\n{parent}")
        process.stdin.write(f"M 100644 inline lock\ndata {len(content)}\n{content}\n")
    process.stdin.close()
    assert process.wait() == 0, "git fast-import failed"
    project.checkout_commit("busy")
    project.push_main()
    for _ in range(5):
        start_time = time.monotonic()
        status, body = project.try_landing(source_oid)
        print(f"status={status}, seconds={time.monotonic() - start_time:.1f}, body={body}", file=sys.stderr)
        if status not in (503, 504):
            break
    return status in (200, 201), f"the landing without a conflict has status={status}, body={body}"


run_test(run_scenario, "--set", "worker_threads=2", "--set", "group_count=4")
