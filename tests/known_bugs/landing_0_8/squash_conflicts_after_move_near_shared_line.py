"""B1301: a squash or a merge gets 409 if both sides have added one line, and the source has moved the line that preceded it.

Trigger: the source adds `temporary();`, then `shared();` after it, and then moves `temporary();` to the end of the file. The branch
adds `shared();` at the same position. Nobody reverts it.
Expected: the tree of `git merge-tree`, which is that of the source.
Actual: 409.
Control: the source deletes `temporary();` instead.
"""

from __future__ import annotations

import sys

from support import (
    Cluster,
    PackEncoder,
    Verdict,
    compute_oid,
    encode_commit,
    encode_push,
    encode_tree_entry,
    run_test,
)

IS_CONTROL = "--control" in sys.argv
REPOSITORY = "acme/app"


def test_landing(cluster: Cluster) -> Verdict:
    encoder, oids = PackEncoder(), set()

    def add_object(kind: str, data: bytes) -> str:
        oid = compute_oid(kind, data)
        if oid not in oids:
            oids.add(oid)
            encoder.add_object(kind, data)
        return oid

    def add_commit(parent_oids: list[str], inserted_text: str, appended_text: str = "") -> tuple[str, str]:
        lines = [f"line {index}\n" for index in range(20)]
        text = "".join([*lines[:5], inserted_text, *lines[5:], appended_text])
        tree_oid = add_object("tree", encode_tree_entry("100644", "file", add_object("blob", text.encode())))
        return add_object("commit", encode_commit(tree_oid, parent_oids, f"Commit {len(oids)}")), tree_oid

    base_oid, _ = add_commit([], "")
    tip_oid, _ = add_commit([base_oid], "shared();\n")
    source_oid, _ = add_commit([base_oid], "temporary();\n")
    source_oid, _ = add_commit([source_oid], "temporary();\nshared();\n")
    source_oid, expected_tree = add_commit([source_oid], "shared();\n", "" if IS_CONTROL else "temporary();\n")
    pack = encoder.finish_pack()
    cluster.create_repository(REPOSITORY)
    for name, oid in (("source", source_oid), ("squash", tip_oid), ("merge", tip_oid)):
        report = cluster.push_pack("east-1", REPOSITORY, "", encode_push(f"refs/heads/{name}", None, oid, pack))
        assert f"ok refs/heads/{name}" in report, f"report={report!r}"

    statuses, trees = {}, set()
    for method in ("squash", "merge"):
        request = {"target": f"refs/heads/{method}", "source_oid": source_oid, "method": method}
        statuses[method], body = cluster.call_api("east-1", "POST", f"repos/{REPOSITORY}/merges", request)
        if "oid" in body:
            trees.add(cluster.call_api("east-1", "GET", f"repos/{REPOSITORY}/commits/{body['oid']}")[1].get("tree"))
    return set(statuses.values()) <= {200, 201} and trees == {expected_tree}, f"statuses={statuses}, trees={trees}, expected_tree={expected_tree}"


run_test(test_landing, "--set", "worker_threads=2", "--set", "group_count=4")
