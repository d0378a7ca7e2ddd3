"""B1300: an export hides, and a pruning deletes, the only backup of a restored and renamed repository, if an older copy of it exists.

Trigger: generations 1 and 2 of a repository are restored into a new cluster, and renamed to acme/copy-N and archive/app-N. An
unrelated repository takes the name, and only the owner acme is exported.
Expected: generation 2 stays, and a restore creates archive/app-N from it.
Actual: the export selects one of the two restored repositories at random. If that is the older copy, generation 2 becomes obsolete.
The script uses REPOSITORY_COUNT repositories, so it passes by chance with a probability of 2^-REPOSITORY_COUNT.
Control: generation 1 is not restored.
"""

from __future__ import annotations

from operator_tools_support import CLUSTER_OPTIONS, IS_CONTROL, check_admin
from support import Cluster, Verdict, run_test

OPTIONS = (*CLUSTER_OPTIONS, "--set", "group_count=4")
REPOSITORY_COUNT = 20


def replace_cluster(cluster: Cluster, directory_name: str) -> None:
    cluster.stop_cluster()
    cluster.directory = cluster.root_directory / directory_name
    cluster.start_cluster(OPTIONS)


def test_export(cluster: Cluster) -> Verdict:
    export_directory = cluster.root_directory / "backup"
    oids: dict[str, str] = {}
    for index in range(REPOSITORY_COUNT):
        cluster.create_repository(f"acme/app-{index}")
    for generation in (1, 2):
        for index in range(REPOSITORY_COUNT):
            name = f"app-{index}"
            oids[name] = cluster.commit_file("east-1", f"acme/{name}", oids.get(name), "file", f"{name}, generation {generation}")
        check_admin(cluster, "repo", "export", export_directory, "acme")

    replace_cluster(cluster, "second")
    for index in range(0 if IS_CONTROL else REPOSITORY_COUNT):
        check_admin(cluster, "repo", "restore", export_directory, f"acme/app-{index}", "--generation", "1")
        check_admin(cluster, "repo", "rename", f"acme/app-{index}", f"acme/copy-{index}")
    check_admin(cluster, "repo", "restore", export_directory)
    for name in oids:
        check_admin(cluster, "repo", "rename", f"acme/{name}", f"archive/{name}")
        cluster.create_repository(f"acme/{name}")
    check_admin(cluster, "repo", "export", export_directory, "acme")
    check_admin(cluster, "repo", "prune-exports", export_directory, "--keep", "0s")
    exported_refs = "".join(path.read_text() for path in export_directory.glob("acme/*/*/refs"))
    deleted_count = sum(oid not in exported_refs for oid in oids.values())

    replace_cluster(cluster, "third")
    check_admin(cluster, "repo", "restore", export_directory)
    omitted_count = sum(cluster.read_main("east-1", f"archive/{name}")[1] != oid for name, oid in oids.items())
    return deleted_count == omitted_count == 0, f"of {REPOSITORY_COUNT} backups: deleted_count={deleted_count}, omitted_count={omitted_count}"


run_test(test_export, *OPTIONS)
