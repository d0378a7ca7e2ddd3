"""A squash of two commits gets a false conflict in a file of similar tests.

The branch deletes the first test. The source edits the last test, and then adds one test and edits another.
Expected: the result of `git merge`. With --control, the source has the same edits in one commit.
"""

from branch_support import Project
from landing_support import IS_CONTROL, read_file
from support import Cluster, Verdict, run_test


def encode_test(number: int, first_line: str = "    init();", suffix: str = "") -> str:
    return f"#[test]\nfn t{number}() {{\n{first_line}\n    run();\n{suffix}}}\n\n"


def test_landing(cluster: Cluster) -> Verdict:
    tests = [encode_test(number) for number in range(6)]
    project = Project(cluster, {"file": "".join(tests)})
    tip_oid, source_oid = project.push_commit("Delete a test", {"file": "".join(tests[1:])}), project.base_oid
    tests[5] = encode_test(5, "    prepare();", "\n")
    if not IS_CONTROL:
        source_oid = project.commit_on(source_oid, "Edit a test", {"file": "".join(tests)})
    tests[1] += encode_test(6)
    tests[3] = encode_test(3, "    prepare();")
    source_oid = project.commit_on(source_oid, "Add a test and edit another", {"file": "".join(tests)})
    project.run_git("merge", "--quiet", "--no-edit", tip_oid)
    expected_text = "".join(tests[1:])
    assert (project.directory / "file").read_text() == expected_text, "git merge has another result"
    status, body = project.try_landing(source_oid, "squash")
    return status == 201 and read_file(cluster, "file") == expected_text, f"status={status}, body={body}"


run_test(test_landing, "--set", "worker_threads=2")
