"""A JSON commit changes only the paths that it names.

Trigger: `repo import` copies a tree with two entries `config`, and with two directories `src`, which docs/git-compatibility.md
permits. `POST /commits` then writes `README`.
Control: the tree has no duplicate entries.

Expected: `config` and `src/first` read as before, or the commit is rejected.
Actual: the commit gets 201. Reads return the first duplicate and the builder keeps the last one, so `config` has other content
and `src/first` is gone.
"""

from api_leads_support import IS_CONTROL, MAIN, SMALL_CLUSTER, build_admin_command, run_program
from support import Cluster, Verdict, encode_commit, encode_tree_entry, run_test

REPOSITORY = "acme/app"


def test_commit(cluster: Cluster) -> Verdict:
    source = cluster.root_directory / "source"
    run_program("git", "init", "--quiet", "--bare", "--initial-branch=main", source)

    def write_object(kind: str, data: bytes) -> str:
        arguments = ["hash-object", "-w", "--literally", "-t", kind, "--stdin"]
        return run_program("git", "-C", source, *arguments, input_bytes=data).stdout

    def read_files() -> list[tuple[int, bytes]]:
        responses = [cluster.send_request("east-1", "GET", f"/api/v1/repos/{REPOSITORY}/files/{path}") for path in ("config", "src/first")]
        return [(status, content if status == 200 else b"") for status, content in responses]

    names = ["first"] if IS_CONTROL else ["first", "second"]
    blob_oids = [write_object("blob", name.encode()) for name in names]
    tree_oids = [write_object("tree", encode_tree_entry("100644", name, oid)) for name, oid in zip(names, blob_oids)]
    entries = [encode_tree_entry("100644", "config", oid) for oid in blob_oids]
    entries += [encode_tree_entry("40000", "src", oid) for oid in tree_oids]
    commit_oid = write_object("commit", encode_commit(write_object("tree", b"".join(entries)), [], "Add files"))
    run_program("git", "-C", source, "update-ref", MAIN, commit_oid)
    run_program(*build_admin_command(cluster, "repo", "import", REPOSITORY, source))

    expected_files = read_files()
    status = cluster.try_commit("east-1", REPOSITORY, commit_oid, "README", "text")[0]
    actual_files = read_files()
    return actual_files == expected_files, (
        f"commit of README: status={status}; config and src/first before={expected_files}, after={actual_files}"
    )


run_test(test_commit, *SMALL_CLUSTER)
